"""The history file: one JSON line when an operation starts and one when it ends.

All processes of a recording run on one machine, so their monotonic times are comparable.
"""

import json
import math
import os
import time
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import asdict, dataclass, field
from pathlib import Path
from typing import Any


@dataclass
class Operation:
    kind: str  # One of checker.CLIENT_KINDS, unauthorized_read, fault, crash, compaction, scrub or metrics.
    process: str
    request: dict[str, Any]
    operation_id: str = field(default_factory=lambda: os.urandom(8).hex())
    start_time: float = field(default_factory=time.monotonic)
    end_time: float = math.inf
    response: dict[str, Any] = field(default_factory=dict)
    error: str = ""
    is_retryable: bool = False

    @property
    def has_succeeded(self) -> bool:
        return self.end_time < math.inf and not self.error


def append_operation(history_path: Path, operation: Operation) -> None:
    with history_path.open("ab", buffering=0) as file:
        file.write(json.dumps(asdict(operation)).encode() + b"\n")


@contextmanager
def record_operation(history_path: Path, kind: str, process: str, **request: Any) -> Iterator[Operation]:
    """If the body raises, the operation has no end, which the checker reports."""
    operation = Operation(kind, process, request)
    append_operation(history_path, operation)
    yield operation
    operation.end_time = time.monotonic()
    append_operation(history_path, operation)


def read_history(history_path: Path, byte_offset: int = 0) -> list[Operation]:
    """Returns the operations in start order. Ignores a last line that is still being written."""
    with history_path.open("rb") as file:
        if byte_offset > 0:
            file.seek(byte_offset - 1)
            file.readline()
        lines = [Operation(**json.loads(line)) for line in file.read().split(b"\n")[:-1]]
    operations = {operation.operation_id: operation for operation in lines}
    return sorted(operations.values(), key=lambda operation: operation.start_time)
