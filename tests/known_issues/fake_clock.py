"""A wall clock that a test steps, through libfaketime."""

import subprocess
from pathlib import Path

from store import create_request_id


class FakeClock:
    """The processes with `variables` in their environment follow a step within a second."""

    def __init__(self):
        self.path = Path("clock-offset").resolve()
        self.set_offset(0)
        command = ["faketime", "-m", "-f", "+0", "printenv", "LD_PRELOAD"]
        self.variables = {
            "LD_PRELOAD": subprocess.check_output(command, text=True).strip(),
            "FAKETIME_TIMESTAMP_FILE": str(self.path),
            "FAKETIME_CACHE_DURATION": "1",
            "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        }

    def set_offset(self, offset_s):
        self.offset_s, new_path = offset_s, self.path.with_suffix(".new")
        new_path.write_text(f"{offset_s:+}")
        new_path.rename(self.path)

    def send_put(self, node, path="/v1/tenants/acme/keys/key", body=b"value"):
        """Sends a PUT whose request ID has this clock's time. Returns the status and the body."""
        headers = {"Idempotency-Key": str(create_request_id(self.offset_s))}
        return node.open_connection().send_request("PUT", path, body, headers)
