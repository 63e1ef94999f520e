"""tools/plot.py reads reports and CSV files, and writes an image."""

import json
import math
import runpy
from pathlib import Path

import pytest

PLOT = runpy.run_path(str(Path(__file__).parents[2] / "tools" / "plot.py"))
REPORT = {
    "duration_s": 2.0,
    "series": {"get": {"success_count": [5, 0], "p99_ms": [1.5, 0.0]}},
    "faults": [{"offset_us": 1_500_000, "action": "kill"}],
    "cluster": {
        "samples": [
            {"second": 0, "tail_record_count": None, "roles": {"compute": {"memory_bytes": 7}}},
            {"second": 1, "tail_record_count": 3, "roles": {}},
        ]
    },
}


def test_absent_values_of_a_report_are_nan(tmp_path):
    report_path = tmp_path / "report.json"
    report_path.write_text(json.dumps(REPORT))
    table = PLOT["read_report"](report_path)
    assert table.events == [(1.5, "kill")]
    for name, expected_values in [
        ("get.success_count", [5, 0]),
        ("get.p99_ms", [1.5, math.nan]),
        ("cluster.tail_record_count", [math.nan, 3]),
        ("cluster.roles.compute.memory_bytes", [7, math.nan]),
    ]:
        assert table.columns[name] == pytest.approx(expected_values, nan_ok=True)


def test_csv_file_is_plotted_and_unknown_column_is_named(tmp_path):
    csv_path, image_path = tmp_path / "curves.csv", tmp_path / "curves.png"
    csv_path.write_bytes(b"\xef\xbb\xbfnodes, rate\r\n\r\n4,100\r\n8,\r\n16,350\r\n")
    arguments = [str(csv_path), "--output", str(image_path), "--log-x", "--event", "8=limit"]
    PLOT["write_plot"]([*arguments, "--panel", "Gets/s", "rate", "--log-panel", "Gets/s", "rate=r"])
    assert image_path.read_bytes().startswith(b"\x89PNG")
    with pytest.raises(SystemExit, match="no column 'latency'; the columns are rate"):
        PLOT["write_plot"]([*arguments, "--panel", "ms", "latency"])
