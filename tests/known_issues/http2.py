"""A gRPC client whose streams a test opens, reads and abandons one by one."""

import socket
import struct
import threading
from contextlib import suppress

import h2.config
import h2.connection
import h2.events
import h2.settings
import hyperframe.frame

from store import start_thread

TIMEOUT_S = 60


class Stream:
    def __init__(self, connection, stream_id):
        self.connection, self.stream_id = connection, stream_id
        self.headers, self.buffer, self.has_ended = {}, bytearray(), False

    def send_message(self, message, is_last=False):
        encoded, connection = message.SerializeToString(), self.connection
        remaining = memoryview(struct.pack(">BI", 0, len(encoded)) + encoded)
        while remaining:
            with connection.condition:
                window_bytes = connection.condition.wait_for(self.get_send_window, TIMEOUT_S)
                assert window_bytes, f"flow control blocked a message for {TIMEOUT_S} s"
                chunk, remaining = remaining[:window_bytes], remaining[window_bytes:]
                connection.state.send_data(self.stream_id, bytes(chunk), is_last and not remaining)
                connection.flush_frames()

    def send_copies(self, message, copy_count):
        """Sends a frame for each copy, faster than h2 can. Returns early if the call has ended."""
        encoded, connection = message.SerializeToString(), self.connection
        payload = struct.pack(">BI", 0, len(encoded)) + encoded
        frame = hyperframe.frame.DataFrame(self.stream_id, payload).serialize()
        with connection.condition:
            while copy_count:
                connection.condition.wait_for(
                    lambda: self.has_ended or self.get_send_window() >= len(payload)
                )
                if self.has_ended:
                    return
                frame_count = min(copy_count, self.get_send_window() // len(payload))
                for state in connection.state, connection.state.streams[self.stream_id]:
                    state.outbound_flow_control_window -= frame_count * len(payload)
                connection.socket.sendall(frame * frame_count)
                copy_count -= frame_count
            connection.state.end_stream(self.stream_id)
            connection.flush_frames()

    def start_reading(self):
        with self.connection.condition:
            self.connection.state.increment_flow_control_window(1 << 30, self.stream_id)
            self.connection.flush_frames()

    def get_send_window(self):
        state = self.connection.state
        return min(state.local_flow_control_window(self.stream_id), state.max_outbound_frame_size)

    def get_message_end(self):
        """Returns the offset after the first message, or 0 if that is incomplete."""
        end = 5 + int.from_bytes(self.buffer[1:5], "big")
        return end if len(self.buffer) >= end else 0

    def receive_message(self, message_type, timeout_s=TIMEOUT_S):
        """Returns None after `timeout_s`, or at the end of the stream."""
        with self.connection.condition:
            self.connection.condition.wait_for(
                lambda: self.has_ended or self.get_message_end(), timeout_s
            )
            if not (end := self.get_message_end()):
                return None
            encoded = bytes(self.buffer[5:end])
            del self.buffer[:end]
        return message_type.FromString(encoded)


class GrpcConnection:
    """Without `is_reading`, a stream gets 64 KiB, as if the application did not read it."""

    def __init__(self, port, token, is_reading=True):
        self.port, self.token, self.streams = port, token, {}
        self.condition = threading.Condition()
        self.socket = socket.create_connection(("127.0.0.1", port))
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.state = h2.connection.H2Connection(h2.config.H2Configuration(header_encoding="utf-8"))
        self.state.initiate_connection()
        if is_reading:
            self.state.update_settings({h2.settings.SettingCodes.INITIAL_WINDOW_SIZE: 1 << 30})
        self.state.increment_flow_control_window(1 << 30)
        self.flush_frames()
        start_thread(self.read_frames)

    def flush_frames(self):
        self.socket.sendall(self.state.data_to_send())

    def open_call(self, method, service="KeyValue"):
        headers = {"content-type": "application/grpc", "te": "trailers"}
        return self.open_stream("POST", f"/logkv.v1.{service}/{method}", headers)

    def open_stream(self, method, path, other_headers):
        headers = {
            ":method": method,
            ":scheme": "http",
            ":authority": f"127.0.0.1:{self.port}",
            ":path": path,
            "authorization": f"Bearer {self.token}",
            **other_headers,
        }
        with self.condition:
            stream = Stream(self, self.state.get_next_available_stream_id())
            self.streams[stream.stream_id] = stream
            self.state.send_headers(stream.stream_id, headers.items())
            self.flush_frames()
        return stream

    def read_frames(self):
        with suppress(OSError):
            while data := self.socket.recv(1 << 20):
                with self.condition:
                    for event in self.state.receive_data(data):
                        self.apply_event(event)
                    self.flush_frames()
                    self.condition.notify_all()
        with self.condition:
            for stream in self.streams.values():
                stream.has_ended = True
            self.condition.notify_all()

    def apply_event(self, event):
        match event:
            case h2.events.DataReceived():
                self.streams[event.stream_id].buffer += event.data
            case (
                h2.events.InformationalResponseReceived()
                | h2.events.ResponseReceived()
                | h2.events.TrailersReceived()
            ):
                self.streams[event.stream_id].headers.update(event.headers)
            case h2.events.StreamEnded() | h2.events.StreamReset():
                self.streams[event.stream_id].has_ended = True
