"""Files of JSON lines, in which every host records what it observed."""

import gzip
import json
import zlib
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

Record = dict[str, Any]

COMMITS_FILE_NAME = "commits.jsonl"
WINDOWS_FILE_NAME = "windows.jsonl"
STEPS_FILE_NAME = "steps.jsonl"
LOADS_FILE_NAME = "loads.jsonl"
VIEWS_FILE_NAME = "views.jsonl"
CHECKS_FILE_NAME = "checks.jsonl"
# Each of these follows a window's id, or for samples a time.
REQUESTS_FILE_SUFFIX = ".requests.jsonl.gz"
PROFILES_FILE_SUFFIX = ".profiles.jsonl.gz"
SAMPLES_FILE_SUFFIX = ".samples.jsonl.gz"


def encode_record(record: Record) -> bytes:
    return json.dumps(record, separators=(",", ":")).encode() + b"\n"


def append_record(path: Path, record: Record) -> None:
    """Uses one write, so several processes can append to `path`."""
    with path.open("ab", buffering=0) as file:
        file.write(encode_record(record))


@contextmanager
def create_compressed_file(path: Path) -> Iterator[Callable[[Record], None]]:
    """Yields a function that appends a record. The file is readable while it is open, and after a crash."""
    with gzip.open(path, "wb", compresslevel=6) as file:

        def write_record(record: Record) -> None:
            file.write(encode_record(record))
            file.flush()

        yield write_record


def read_file(path: Path) -> list[Record]:
    """Omits a last line that is incomplete."""
    data = path.read_bytes()
    if path.suffix == ".gz":
        data = zlib.decompressobj(wbits=31).decompress(data)
    return [json.loads(line) for line in data.split(b"\n")[:-1]]


def read_records(directory: Path, pattern: str) -> list[Record]:
    """Reads the files that match `pattern` in `directory` and its subdirectories."""
    return [record for path in sorted(directory.rglob(pattern)) for record in read_file(path)]
