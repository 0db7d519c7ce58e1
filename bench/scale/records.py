"""Files of JSON lines, in which every host records what it observed."""

import json
from pathlib import Path
from typing import Any

Record = dict[str, Any]


def append_record(path: Path, record: Record) -> None:
    """Uses one write, so several processes can append to `path`."""
    with path.open("ab", buffering=0) as file:
        file.write(json.dumps(record, separators=(",", ":")).encode() + b"\n")


def read_records(directory: Path, pattern: str, is_recursive: bool = True) -> list[Record]:
    """Reads the files that match `pattern` in `directory` and, if `is_recursive`, its subdirectories."""
    paths = directory.rglob(pattern) if is_recursive else directory.glob(pattern)
    return [json.loads(line) for path in sorted(paths) for line in path.read_text().splitlines()]
