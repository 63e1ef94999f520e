"""A file on FUSE whose reads and writes can stop completing, as those of a hung device do."""

import ctypes
import errno
import os
import struct

from store import start_thread

GETATTR, SETATTR, OPEN, READ, WRITE, STATFS = 3, 4, 14, 15, 16, 17
RELEASE, FLUSH, INIT, INTERRUPT = 18, 25, 26, 36
ASYNC_READ, BIG_WRITES, ASYNC_DIO = 1, 1 << 5, 1 << 15
SETATTR_SIZE = 8
MAX_WRITE_BYTES = 128 << 10


class StallableFile:
    """Mounts an empty file on `path`. Once `is_stalled`, no read or write of it completes."""

    def __init__(self, path):
        self.is_stalled = False
        self.backing_file = os.open(path.parent, os.O_TMPFILE | os.O_RDWR)
        self.device = os.open("/dev/fuse", os.O_RDWR)
        options = f"fd={self.device},rootmode=100000,user_id=0,group_id=0".encode()
        if ctypes.CDLL(None, use_errno=True).mount(b"stallable", bytes(path), b"fuse", 0, options):
            raise OSError(ctypes.get_errno(), f"cannot mount FUSE on {path}")
        start_thread(self.serve_requests)

    def serve_requests(self):
        while True:
            request = os.read(self.device, 2 * MAX_WRITE_BYTES)
            opcode, request_id = struct.unpack_from("<IQ", request, 4)
            if opcode == INTERRUPT or (self.is_stalled and opcode in (READ, WRITE)):
                continue
            payload = self.execute_request(opcode, request)
            error_number, payload = (errno.ENOSYS, b"") if payload is None else (0, payload)
            header = struct.pack("<IiQ", 16 + len(payload), -error_number, request_id)
            os.write(self.device, header + payload)

    def execute_request(self, opcode, request):
        """Returns the payload of the reply (linux/fuse.h), or None for an unsupported `opcode`."""
        if opcode == INIT:
            flags = ASYNC_READ | BIG_WRITES | ASYNC_DIO
            return struct.pack("<IIIIHHI40x", 7, 31, 0, flags, 1024, 1024, MAX_WRITE_BYTES)
        if opcode in (GETATTR, SETATTR):
            if opcode == SETATTR and request[40] & SETATTR_SIZE:
                os.ftruncate(self.backing_file, struct.unpack_from("<Q", request, 56)[0])
            size_bytes = os.fstat(self.backing_file).st_size
            return struct.pack("<Q8xQQ44xII20x", 3600, 1, size_bytes, 0o100600, 1)
        if opcode == READ:
            offset, size_bytes = struct.unpack_from("<QI", request, 48)
            return os.pread(self.backing_file, size_bytes, offset)
        if opcode == WRITE:
            [offset] = struct.unpack_from("<Q", request, 48)
            return struct.pack("<I4x", os.pwrite(self.backing_file, request[80:], offset))
        return {OPEN: bytes(16), STATFS: bytes(80), RELEASE: b"", FLUSH: b""}.get(opcode)
