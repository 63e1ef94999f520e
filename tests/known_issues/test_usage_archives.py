"""The archives of the usage in a copy."""

import time
from pathlib import Path

from fake_clock import FakeClock
from outcomes import check_promise, mark_known_issue
from store import start_store, wait_until

HOUR_S = 3600


@mark_known_issue("HG120")
def test_planned_move_notices_that_the_copy_lacks_the_archive_of_an_earlier_hour():
    clock = FakeClock()
    # The store's first hour ends after 20 s.
    clock.set_offset(2 * HOUR_S - int(time.time()) % HOUR_S - 20)
    options = {"profile": "instant", "root": "source", "bucket_variables": clock.variables}
    store, node = start_store("--shards=1", **options)

    def write_and_count_archives():
        assert clock.send_put(node)[0] == 200, "a put failed"
        return len(list(store.objects_directory.glob("source/snapshots/usage/*")))

    assert wait_until(write_and_count_archives, 90, 0.5), "the first hour has no archive"
    (path,) = store.objects_directory.glob("source/snapshots/usage/*")
    assert wait_until(lambda: write_and_count_archives() > 1, 180, 0.5), "no archive follows it"
    time.sleep(5)
    store.run_command("backup", "s3://logkv/standby")
    copied_path = store.objects_directory / "standby/snapshots/usage" / path.name
    store.bucket.stop_process()
    copied_path.unlink()
    store.bucket.start_process()
    verification = store.start_command("verify", LOGKV_BUCKET_URL="s3://logkv/standby")
    assert verification.wait() == 1, "verify does not require the archive"
    assert path.stem in Path("command.log").read_text(), "verify does not name the archive"
    is_promoted = store.start_command("promote", "s3://logkv/standby").wait() == 0
    last_line = Path("command.log").read_text().splitlines()[-1]
    assert is_promoted or path.stem in last_line, last_line
    check_promise(
        not is_promoted or copied_path.exists(),
        f"the source is fenced, and the promoted store lacks the archive {path.stem}",
    )
