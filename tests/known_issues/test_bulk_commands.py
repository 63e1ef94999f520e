"""The bulk commands."""

from pathlib import Path

from outcomes import check_promise, mark_known_issue
from store import run_cli, start_store


@mark_known_issue("BP9")
def test_import_with_json_names_ignored_fields():
    _, node = start_store("--shards=1", profile="instant")
    Path("rows.jsonl").write_text('{"key": "a", "value": "b", "valid_until": 5}\n')
    command = run_cli(node.url, "import", "--json", "rows.jsonl")
    assert command.returncode == 0, command.stderr
    check_promise("valid_until" in command.stdout + command.stderr, "no output names valid_until")
