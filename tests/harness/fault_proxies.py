"""TCP proxies that record uploads, cut connections or discard replies."""

import contextlib
import socket
import threading

from harness import proxy


class RecordingProxy(proxy.CountingProxy):
    """A started proxy that also keeps the bytes that were uploaded since reset_counters."""

    def __init__(self, endpoint):
        super().__init__(endpoint, record_uploads=True)
        self.__enter__()

    def reset_counters(self):
        super().reset_counters()
        for stream in self.uploaded_streams:
            stream.clear()

    @property
    def uploaded_bytes(self):
        return b"".join(self.uploaded_streams)


class CuttingProxy:
    """A loopback TCP proxy that counts the bytes to the client, and closes a connection after each of
    `cut_byte_counts`.
    """

    def __init__(self, endpoint):
        host, port = endpoint.split(":")
        self.target = host, int(port)
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.endpoint = f"127.0.0.1:{self.listener.getsockname()[1]}"
        self.downloaded_bytes = 0
        self.cut_byte_counts = []
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def close(self):
        self.listener.shutdown(socket.SHUT_RDWR)
        self.listener.close()

    def accept_connections(self):
        with contextlib.suppress(OSError):
            while True:
                client = self.listener.accept()[0]
                server = socket.create_connection(self.target)
                threading.Thread(target=self.copy_bytes, args=(client, server, False), daemon=True).start()
                threading.Thread(target=self.copy_bytes, args=(server, client, True), daemon=True).start()

    def copy_bytes(self, source, destination, is_download):
        byte_count = 0
        with contextlib.suppress(OSError):
            while data := source.recv(16384):
                destination.sendall(data)
                if is_download:
                    byte_count += len(data)
                    self.downloaded_bytes += len(data)
                    if self.cut_byte_counts and byte_count >= self.cut_byte_counts[0]:
                        self.cut_byte_counts.pop(0)
                        break
        for connection in (source, destination):
            with contextlib.suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)


class TcpProxy:
    """Forwards loopback connections. After it has forwarded a request that contains `last_request_marker`, it discards
    all replies and closes, as a network that fails at that moment."""

    def __init__(self, target_address, last_request_marker=None):
        host, _, port = target_address.rpartition(":")
        self.target, self.last_request_marker = (host, int(port)), last_request_marker
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.address = f"127.0.0.1:{self.listener.getsockname()[1]}"
        self.sockets, self.is_discarding = [self.listener], False
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        with contextlib.suppress(OSError):
            while True:
                client = self.listener.accept()[0]
                server = socket.create_connection(self.target)
                self.sockets += [client, server]
                for pair in ((client, server, True), (server, client, False)):
                    threading.Thread(target=self.forward_bytes, args=pair, daemon=True).start()

    def forward_bytes(self, source, destination, is_request):
        with contextlib.suppress(OSError):
            while content := source.recv(65536):
                if is_request and self.last_request_marker and self.last_request_marker in content:
                    self.is_discarding = True
                    threading.Timer(2, self.close).start()
                if is_request or not self.is_discarding:
                    destination.sendall(content)
            destination.shutdown(socket.SHUT_WR)

    def close(self):
        self.is_discarding = True
        for item in self.sockets:
            with contextlib.suppress(OSError):
                item.shutdown(socket.SHUT_RDWR)
