"""Runs a program on a pseudo-terminal."""

import os
import re
import select
import subprocess
import termios
from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager
from pathlib import Path


@contextmanager
def open_terminal(
    command: Sequence[str | Path], environment: Mapping[str, str]
) -> Iterator[tuple[subprocess.Popen[bytes], int]]:
    """Yields the process and the terminal's file descriptor."""
    terminal, child_terminal = os.openpty()
    termios.tcsetwinsize(terminal, (40, 200))
    with subprocess.Popen(
        command,
        env={**environment, "TERM": "xterm"},
        stdin=child_terminal,
        stdout=child_terminal,
        stderr=child_terminal,
    ) as process:
        os.close(child_terminal)
        try:
            yield process, terminal
        finally:
            process.kill()
            os.close(terminal)


def read_until(terminal: int, pattern: str) -> None:
    """Reads until the output, without escape sequences, matches the regular expression `pattern`."""
    output = ""
    while not re.search(pattern, re.sub(r"\x1b\[[\d;]*\w", "", output), re.DOTALL):
        assert select.select([terminal], [], [], 120)[0], output
        output += os.read(terminal, 65536).decode(errors="replace")
