"""Keeps files out of the kernel's page cache, without privileges, so that reading them reaches the disk."""

import os
import threading
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

EVICTION_INTERVAL_SECONDS = 0.5


def evict_files(directories: list[Path]) -> None:
    """The kernel starts writing dirty pages, so that a later call can drop them."""
    for directory in directories:
        for parent, _, names in os.walk(directory):
            for name in names:
                with suppress(FileNotFoundError), Path(parent, name).open("rb", buffering=0) as file:
                    os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


@contextmanager
def evict_files_repeatedly(parent_directory: Path, pattern: str) -> Iterator[None]:
    """Evicts the files under the directories that match `pattern`, also under those that are created later."""
    stop_event = threading.Event()

    def evict_until_stopped() -> None:
        while not stop_event.wait(EVICTION_INTERVAL_SECONDS):
            evict_files(list(parent_directory.glob(pattern)))

    threading.Thread(target=evict_until_stopped).start()
    try:
        yield
    finally:
        stop_event.set()
