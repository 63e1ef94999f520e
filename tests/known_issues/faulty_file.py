"""A file on FUSE whose operations fail or stall."""

import ctypes
import errno
import os
import struct
import tempfile
from contextlib import suppress

from store import start_thread

GETATTR, SETATTR, OPEN, READ, WRITE, STATFS, RELEASE, FLUSH, INIT = 3, 4, 14, 15, 16, 17, 18, 25, 26
INTERRUPT = 36
MAX_WRITE_BYTES = 128 << 10
# ASYNC_READ, BIG_WRITES and ASYNC_DIO.
INIT_FLAGS = 1 | 1 << 5 | 1 << 15


class FaultyFile:
    """Mounts an empty file on `path`. While `is_stalled`, no request is ever answered."""

    def __init__(self, path):
        self.has_read_errors, self.is_stalled = False, False
        self.descriptor, self.device = tempfile.mkstemp()[0], os.open("/dev/fuse", os.O_RDWR)
        options = f"fd={self.device},rootmode=100000,user_id=0,group_id=0".encode()
        if ctypes.CDLL(None, use_errno=True).mount(b"faulty", bytes(path), b"fuse", 0, options):
            raise OSError(ctypes.get_errno(), f"cannot mount FUSE on {path}")
        start_thread(self.serve_requests)

    def serve_requests(self):
        while request := os.read(self.device, 2 * MAX_WRITE_BYTES):
            if request[4] != INTERRUPT and not self.is_stalled:
                self.answer_request(request)

    def answer_request(self, request):
        opcode, request_id = struct.unpack_from("<IQ", request, 4)
        payload, error_number = b"", 0
        if opcode == INIT:
            payload = struct.pack("<IIIIHHI40x", 7, 31, 0, INIT_FLAGS, 1024, 1024, MAX_WRITE_BYTES)
        elif opcode in (GETATTR, SETATTR):
            if opcode == SETATTR and request[40] & 8:
                os.ftruncate(self.descriptor, struct.unpack_from("<Q", request, 56)[0])
            size_bytes = os.fstat(self.descriptor).st_size
            payload = struct.pack("<Q8xQQ44xII20x", 3600, 1, size_bytes, 0o100600, 1)
        elif opcode == READ and self.has_read_errors:
            error_number = errno.EIO
        elif opcode == READ:
            offset, size_bytes = struct.unpack_from("<QI", request, 48)
            payload = os.pread(self.descriptor, size_bytes, offset)
        elif opcode == WRITE:
            [offset] = struct.unpack_from("<Q", request, 48)
            payload = struct.pack("<I4x", os.pwrite(self.descriptor, request[80:], offset))
        elif opcode in (OPEN, STATFS):
            payload = bytes(16 if opcode == OPEN else 80)
        elif opcode not in (RELEASE, FLUSH):
            error_number = errno.ENOSYS
        header = struct.pack("<IiQ", 16 + len(payload), -error_number, request_id)
        with suppress(FileNotFoundError):
            os.write(self.device, header + payload)
