"""Measure `logkv backup` between two `reference` stand-ins, and print the result as JSON."""

import argparse
import json
import resource
import tempfile
from pathlib import Path

from backups import measure_increments, measure_parts
from lag import measure_lag
from promotion import measure_promotion

PEAK_WORKLOAD = Path(__file__).resolve().parents[2] / "workloads/peak.toml"
MEASUREMENTS = {
    "lag": measure_lag,
    "increments": measure_increments,
    "parts": measure_parts,
    "promotion": measure_promotion,
}


def main() -> None:
    """Run the measurement that the command line names."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("logkv", type=lambda text: Path(text).resolve(), help="the binary")
    parser.add_argument("measurement", choices=MEASUREMENTS)
    parser.add_argument("--parent-dir", default="/dev/shm", help="holds both buckets meanwhile")
    parser.add_argument("--workload", default=PEAK_WORKLOAD, help="the data and the load")
    parser.add_argument("--keys", type=int, default=500_000, help="the keys of 1 KiB to load")
    parser.add_argument("--multiple", type=float, default=1, help="of the peak mix")
    parser.add_argument("--duration", type=int, default=30, help="seconds of load")
    parser.add_argument("--load-time", type=int, default=25, help="seconds before the load")
    parser.add_argument("--round-trip-ms", type=float, default=70, help="to the source")
    parser.add_argument("--link-mb-per-s", type=float, default=50, help="parts: 0 is unlimited")
    options = parser.parse_args()
    max_file_count = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_file_count, max_file_count))
    with tempfile.TemporaryDirectory(prefix="logkv-copies-", dir=options.parent_dir) as directory:
        options.directory = Path(directory)
        print(json.dumps(MEASUREMENTS[options.measurement](options), indent=2))


if __name__ == "__main__":
    main()
