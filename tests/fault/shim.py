"""Builds shim.c and changes the settings of the processes that have it preloaded."""

import ctypes
import mmap
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path


class ShimControl(ctypes.Structure):
    """The layout of `struct Control`."""

    _fields_ = (
        ("trigger_count", ctypes.c_int64),
        ("clock_offset_seconds", ctypes.c_int64),
        ("rejected_request_percent", ctypes.c_int64),
        ("rejected_response_percent", ctypes.c_int64),
        ("truncated_response_percent", ctypes.c_int64),
        ("interrupted_send_percent", ctypes.c_int64),
        ("failed_thread_percent", ctypes.c_int64),
        ("should_stall", ctypes.c_int64),
        ("fault_point", ctypes.c_char * 64),
    )

    @contextmanager
    def override_settings(self, **settings: int | bytes) -> Iterator[None]:
        self.trigger_count = 0
        for name, value in settings.items():
            setattr(self, name, value)
        try:
            yield
        finally:
            ctypes.memset(ctypes.byref(self), 0, ctypes.sizeof(self))


def create_control_file(path: Path) -> ShimControl:
    path.write_bytes(bytes(ShimControl()))
    with path.open("r+b") as file:
        return ShimControl.from_buffer(mmap.mmap(file.fileno(), 0))


def build_shim(library_path: Path) -> None:
    source_path = Path(__file__).with_suffix(".c")
    command = ["x86_64-conda-linux-gnu-gcc", "-O2", "-Wall", "-Werror", "-shared", "-fPIC", source_path, "-ldl"]
    subprocess.run([*command, "-o", library_path], check=True)
