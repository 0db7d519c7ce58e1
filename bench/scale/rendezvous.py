"""A barrier at which the hosts that generate the load exchange small JSON values."""

import ipaddress
import json
import socket
from contextlib import ExitStack, suppress
from typing import Any, Self, TextIO

from harness.cluster import wait_until

# The hosts first generate their local files.
CONNECT_TIMEOUT_SECONDS = 600


class Rendezvous:
    """Each of `host_count` hosts enters it. The leader listens on `port`. If one host exits, the others raise."""

    def __init__(self, leader_name: str, port: int, host_count: int, is_leader: bool) -> None:
        self._address = (leader_name, port)
        self._host_count = host_count
        self._is_leader = is_leader
        self._connections: list[socket.socket] = []
        self._streams: list[TextIO] = []
        self._stack = ExitStack()

    def __enter__(self) -> Self:
        if not self._is_leader:
            self._add_connection(wait_until(self._try_connect, CONNECT_TIMEOUT_SECONDS))
        elif self._host_count > 1:
            with socket.create_server((self._get_listen_address(), self._address[1])) as listener:
                listener.settimeout(CONNECT_TIMEOUT_SECONDS)
                for _ in range(self._host_count - 1):
                    self._add_connection(listener.accept()[0])
        return self

    def __exit__(self, *exception: object) -> None:
        for connection in self._connections:
            with suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)  # Ends a gather_values on another thread.
        self._stack.close()

    def gather_values(self, value: Any = None) -> list[Any]:
        """Waits for every host's call, and returns their values. The leader's is the first."""
        if not self._is_leader:
            self._send_value(value)
            return list(self._receive_values()[0])
        values = [value, *self._receive_values()]
        self._send_value(values)
        return values

    def _get_listen_address(self) -> str:
        """Like the cluster's processes, listens on all interfaces unless the host's name is an address."""
        with suppress(ValueError):
            return str(ipaddress.ip_address(self._address[0]))
        return ""

    def _try_connect(self) -> socket.socket | None:
        with suppress(ConnectionRefusedError):
            return socket.create_connection(self._address)
        return None

    def _add_connection(self, connection: socket.socket | None) -> None:
        assert connection
        self._connections.append(self._stack.enter_context(connection))
        self._streams.append(self._stack.enter_context(connection.makefile("r")))

    def _send_value(self, value: Any) -> None:
        for connection in self._connections:
            connection.sendall(json.dumps(value).encode() + b"\n")

    def _receive_values(self) -> list[Any]:
        values = []
        for stream in self._streams:
            if not (line := stream.readline()):
                raise ConnectionError("another host that generates the load has exited; see its output")
            values.append(json.loads(line))
        return values
