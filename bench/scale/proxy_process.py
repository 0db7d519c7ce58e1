"""Runs the proxies of a client process in a second process, where its queries cannot hold their interpreter lock."""

import functools
import multiprocessing
import os
import threading
from multiprocessing.managers import BaseManager
from typing import Any

from harness.proxy import CountingProxy

UPLINK_BITS_PER_SECOND = 20_000_000


class SessionProxy:
    """Caps one session's uplink and counts the bytes on its sockets."""

    def __init__(self, target_endpoints: str) -> None:
        self._proxy = CountingProxy(
            target_endpoints, upload_bits_per_second=UPLINK_BITS_PER_SECOND, uses_all_targets=True
        ).__enter__()
        self._byte_counts = (0, 0)
        self._lock = threading.Lock()

    def get_endpoint(self) -> str:
        return self._proxy.endpoint

    def take_byte_counts(self) -> list[int]:
        """Returns the bytes that were uploaded and downloaded since the previous call."""
        with self._lock:
            previous, self._byte_counts = self._byte_counts, (self._proxy.bytes_uploaded, self._proxy.bytes_downloaded)
            return [self._byte_counts[0] - previous[0], self._byte_counts[1] - previous[1]]


class ProxyManager(BaseManager):
    create_proxy: Any


ProxyManager.register("create_proxy", SessionProxy)


def exit_with_parent() -> None:
    """The load generator kills its client processes, so they cannot stop their managers."""

    def wait_for_parent() -> None:
        if parent := multiprocessing.parent_process():
            parent.join()
        os._exit(0)

    threading.Thread(target=wait_for_parent, daemon=True).start()


@functools.cache
def start_manager() -> ProxyManager:
    manager = ProxyManager(ctx=multiprocessing.get_context("spawn"))
    manager.start(exit_with_parent)
    return manager


def start_session_proxy(target_endpoints: str) -> SessionProxy:
    proxy: SessionProxy = start_manager().create_proxy(target_endpoints)
    return proxy
