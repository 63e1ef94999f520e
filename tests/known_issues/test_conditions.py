"""Races between conditional writes."""

import time
from concurrent.futures import ThreadPoolExecutor

from outcomes import check_promise, mark_known_issue
from store import start_store


@mark_known_issue("P5")
def test_client_on_another_continent_wins_some_new_keys():
    """The draw spans at most 100 ms."""
    round_count, delay_s = 50, 0.12
    _, node = start_store("--shards=1")
    connections, win_count = [node.open_connection() for _ in range(2)], 0

    def create_key(client_index, key):
        time.sleep(client_index * delay_s)
        return connections[client_index].put_key("acme", key, headers={"If-None-Match": "*"})[0]

    with ThreadPoolExecutor(2) as executor:
        for index in range(round_count):
            statuses = list(executor.map(create_key, (0, 1), [f"job/{index}"] * 2))
            assert sorted(statuses) == [200, 412], f"the statuses are {statuses}"
            win_count += statuses[1] == 200
    message = f"the client with {delay_s} s more latency won {win_count} of {round_count} keys"
    check_promise(win_count >= round_count / 10, message)
