"""A loopback TCP proxy that counts, and optionally records, the bytes on a client's socket."""

import os
import socket
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from typing import Self


def connect_socket(address: str) -> socket.socket:
    """`address` is host:port, or unix:// and a path of any length."""
    if not address.startswith("unix://"):
        host, port = address.rsplit(":", 1)
        connection = socket.create_connection((host, int(port)))
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        return connection
    descriptor = os.open(address.removeprefix("unix://"), os.O_PATH)
    try:
        connection = socket.socket(socket.AF_UNIX)
        connection.connect(f"/proc/self/fd/{descriptor}")
        return connection
    finally:
        os.close(descriptor)


class CountingProxy:
    """Forwards connections from `endpoint` to the first address in `target_endpoints`.

    With `uses_all_targets`, `endpoint` lists one address per target, and they share the uplink and the counters.
    """

    def __init__(
        self,
        target_endpoints: str,
        record_uploads: bool = False,
        upload_bits_per_second: float = 0,
        upload_delay_seconds: float = 0,
        uses_all_targets: bool = False,
    ) -> None:
        targets = target_endpoints.split(",")[: None if uses_all_targets else 1]
        self._record_uploads = record_uploads
        self._upload_bits_per_second = upload_bits_per_second
        self._upload_delay_seconds = upload_delay_seconds
        self._uplink_idle_time = 0.0
        self._targets = {socket.create_server(("127.0.0.1", 0)): target for target in targets}
        for listener in self._targets if upload_bits_per_second else ():
            # Loopback's default buffers would queue seconds of data, which a real uplink does not.
            listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 15)
            listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1460)
        self._sockets: list[socket.socket] = []
        self._upload_callback: tuple[int, Callable[[], object]] | None = None
        self._download_callback: tuple[int, Callable[[], object]] | None = None
        self._is_stopped = False
        self._lock = threading.Lock()
        self.endpoint = ",".join(f"127.0.0.1:{listener.getsockname()[1]}" for listener in self._targets)
        self.is_forwarding = threading.Event()
        self.is_forwarding.set()
        self.bytes_uploaded = 0
        self.bytes_downloaded = 0
        self.uploaded_streams: list[bytearray] = []

    def __enter__(self) -> Self:
        for listener in self._targets:
            threading.Thread(target=self._accept_connections, args=(listener,), daemon=True).start()
        return self

    def __exit__(self, *exception: object) -> None:
        self._is_stopped = True
        self.is_forwarding.set()
        self._sockets.extend(self._targets)
        self.drop_connections()

    def reset_counters(self) -> None:
        with self._lock:
            self.bytes_uploaded = self.bytes_downloaded = 0

    def call_after_upload(self, byte_count: int, callback: Callable[[], object]) -> None:
        """Calls `callback` once, before forwarding the bytes that raise bytes_uploaded to `byte_count`."""
        self._upload_callback = (byte_count, callback)

    def call_after_download(self, byte_count: int, callback: Callable[[], object]) -> None:
        """Like call_after_upload, for bytes_downloaded."""
        self._download_callback = (byte_count, callback)

    def drop_connections(self) -> None:
        """A socket closes when its last thread ends; closing it here would let that thread read a reused descriptor."""
        connections, self._sockets = self._sockets, []
        for connection in connections:
            with suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)

    def _accept_connections(self, listener: socket.socket) -> None:
        while not self._is_stopped:
            with suppress(OSError):
                arguments = (listener.accept()[0], self._targets[listener])
                threading.Thread(target=self._connect_client, args=arguments, daemon=True).start()

    def _connect_client(self, client: socket.socket, target: str) -> None:
        try:
            server = connect_socket(target)
        except OSError:
            client.close()
            return
        self._sockets += [client, server]
        client.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        for source, destination in ((client, server), (server, client)):
            arguments = (source, destination, source is client)
            threading.Thread(target=self._forward_bytes, args=arguments, daemon=True).start()

    def _count_upload(self, byte_count: int) -> None:
        with self._lock:
            self.bytes_uploaded += byte_count
            if not self._upload_callback or self.bytes_uploaded < self._upload_callback[0]:
                return
            callback, self._upload_callback = self._upload_callback[1], None
        callback()  # Blocks only this connection.

    def _count_download(self, byte_count: int) -> None:
        with self._lock:
            self.bytes_downloaded += byte_count
            if not self._download_callback or self.bytes_downloaded < self._download_callback[0]:
                return
            callback, self._download_callback = self._download_callback[1], None
        callback()

    def _wait_for_uplink(self, byte_count: int) -> None:
        """All connections share the uplink. A late wakeup shortens the next wait, so it does not lower the rate."""
        with self._lock:
            start_time = max(self._uplink_idle_time, time.monotonic() - 0.002)
            end_time = self._uplink_idle_time = start_time + 8 * byte_count / self._upload_bits_per_second
        time.sleep(max(0, end_time - time.monotonic()))

    def _forward_bytes(self, source: socket.socket, destination: socket.socket, is_upload: bool) -> None:
        stream = bytearray()
        if is_upload:
            self.uploaded_streams.append(stream)
        with suppress(OSError):
            while data := source.recv(1 << 20):
                if is_upload:
                    self._count_upload(len(data))
                else:
                    self._count_download(len(data))
                if is_upload and self._record_uploads:
                    stream += data
                if is_upload and self._upload_bits_per_second:
                    self._wait_for_uplink(len(data))
                if is_upload and self._upload_delay_seconds:
                    time.sleep(self._upload_delay_seconds)
                self.is_forwarding.wait()
                destination.sendall(data)
        with suppress(OSError):
            destination.shutdown(socket.SHUT_RDWR)
