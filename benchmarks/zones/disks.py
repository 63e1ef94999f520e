"""A file system that stalls while one process is stopped. It needs bindfs."""

import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path


@contextmanager
def mount_stoppable_disk(path: Path) -> Iterator[subprocess.Popen[bytes]]:
    """Create the directory `path`, and yield the FUSE process through which its I/O passes."""
    path.mkdir()
    # A stopped process that outlived this one would block the node forever.
    command = ["setpriv", "--pdeathsig=KILL", "bindfs", "-f", "--multithreaded"]
    with subprocess.Popen([*command, path, path]) as process:
        try:
            while not path.is_mount():
                if process.poll() is not None:
                    raise ChildProcessError(f"bindfs exited with {process.returncode}")
                time.sleep(0.1)
            yield process
        finally:
            process.kill()
            subprocess.run(["umount", "--lazy", path], check=False)
