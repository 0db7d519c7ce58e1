"""Decodes what a client sent through a CountingProxy: HTTP/2 frames, gRPC messages, protobuf fields and batches.

It shares no code with the product, so that it also finds bytes which the product's decoder would ignore.
"""

import ctypes
import re
import struct
import sys
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from io import BytesIO
from itertools import accumulate
from typing import Any

from harness.proxy import CountingProxy

HTTP2_PREFACE = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"
HTTP2_DATA_FRAME = 0
RAW_MODE, REPEATED_MODE, ZSTD_MODE, TRANSFORM_MODE = range(4)
ZSTD_MAGIC = b"\x28\xb5\x2f\xfd"
ZSTD = ctypes.CDLL(f"{sys.prefix}/lib/libzstd.so")
# Field numbers of proto/query.proto.
REQUEST_START, REQUEST_UPLOAD = 1, 2
START_PLAN = 4
UPLOAD_DIGEST, UPLOAD_BATCHES = 1, 2


class ByteReader(BytesIO):
    def has_remaining_bytes(self) -> bool:
        return self.tell() < len(self.getbuffer())

    def read_varint(self) -> int:
        (byte,) = self.read(1)
        return byte if byte < 128 else byte - 128 + 128 * self.read_varint()

    def read_zstd_frame(self) -> bytes:
        remaining_bytes = self.getvalue()[self.tell() :]
        frame = self.read(ZSTD.ZSTD_findFrameCompressedSize(remaining_bytes, len(remaining_bytes)))
        output = ctypes.create_string_buffer(ZSTD.ZSTD_getFrameContentSize(frame, len(frame)))
        assert ZSTD.ZSTD_decompress(output, len(output), frame, len(frame)) == len(output)
        return output.raw

    def read_stream(self, byte_count: int) -> bytes:
        """Reads one stream of src/bridge/byte_stream.hpp."""
        mode = self.read(1)[0] if byte_count else RAW_MODE
        if mode == ZSTD_MODE:
            content = self.read_zstd_frame()
        else:
            content = self.read(1) * byte_count if mode == REPEATED_MODE else self.read(byte_count)
        assert mode <= ZSTD_MODE
        assert len(content) == byte_count
        return content

    def read_integers(self, value_count: int, width: int) -> list[int]:
        """Reads byte planes, which can hold differences from a base or from the preceding value."""
        is_delta, base = False, 0
        if value_count and self.getbuffer()[self.tell()] == TRANSFORM_MODE:
            is_delta, decimal_code, base = struct.unpack("<x?BQ", self.read(11))
            assert decimal_code == 0
        planes = [self.read_stream(value_count) for _ in range(width)]
        offsets = [int.from_bytes(value, "little") for value in zip(*planes, strict=True)]
        return [base + offset for offset in (accumulate(offsets) if is_delta else offsets)]

    def read_column(self, row_count: int, width: int | None) -> list[Any]:
        """Reads integers of `width` bytes, or strings if `width` is None."""
        validity = self.read_stream(row_count)
        values: list[Any] = self.read_integers(row_count - validity.count(0), width or 4)
        if width is None:
            characters = BytesIO(self.read_stream(sum(values)))
            values = [characters.read(length).decode() for length in values]
        valid_values = iter(values)
        return [next(valid_values) if is_valid else None for is_valid in validity]


@dataclass
class RecordedTraffic:
    messages: list[bytes] = field(default_factory=list)  # Of every gRPC method.
    plans: list[bytes] = field(default_factory=list)
    uploads: dict[bytes, list[bytes]] = field(default_factory=dict)  # Batches by digest.

    def find_text(self, pattern: str) -> set[str]:
        """Searches the messages and the contents of their zstd frames. Needs no column types."""
        contents = self.messages + [
            ByteReader(message[match.start() :]).read_zstd_frame()
            for message in self.messages
            for match in re.finditer(re.escape(ZSTD_MAGIC), message)
        ]
        return {match for content in contents for match in re.findall(pattern, content.decode("latin-1"))}


def split_grpc_messages(connection_bytes: bytes) -> Iterator[bytes]:
    frames = ByteReader(connection_bytes)
    assert frames.read(len(HTTP2_PREFACE)) == HTTP2_PREFACE
    payloads: dict[bytes, bytes] = defaultdict(bytes)  # By stream id.
    while header := frames.read(9):
        payload = frames.read(int.from_bytes(header[:3]))
        if header[3] == HTTP2_DATA_FRAME:
            payloads[header[5:]] += payload
    for payload in payloads.values():
        yield from split_call_payload(payload)


def split_call_payload(payload: bytes) -> Iterator[bytes]:
    messages = ByteReader(payload)
    while header := messages.read(5):
        assert header[0] == 0, "the gRPC message is compressed"
        yield messages.read(int.from_bytes(header[1:]))


def parse_fields(message: bytes) -> dict[int, list[bytes]]:
    """Returns the length-delimited fields of a protobuf message by field number, and skips its numbers."""
    reader = ByteReader(message)
    fields = defaultdict(list)
    while reader.has_remaining_bytes():
        field_number, wire_type = divmod(reader.read_varint(), 8)
        assert wire_type in (0, 1, 2)
        if wire_type == 1:
            reader.read(8)
            continue
        value = reader.read_varint()
        if wire_type == 2:
            fields[field_number].append(reader.read(value))
    return fields


def decode_traffic(proxy: CountingProxy) -> RecordedTraffic:
    traffic = RecordedTraffic()
    for stream in proxy.uploaded_streams:
        traffic.messages += split_grpc_messages(bytes(stream))
    for request in map(parse_fields, traffic.messages):
        for start in map(parse_fields, request[REQUEST_START]):
            traffic.plans += start[START_PLAN]
        for chunk in map(parse_fields, request[REQUEST_UPLOAD]):
            # Field 2 of the other methods' requests has no SHA-256 digest.
            if [len(digest) for digest in chunk[UPLOAD_DIGEST]] == [32]:
                traffic.uploads.setdefault(chunk[UPLOAD_DIGEST][0], []).extend(chunk[UPLOAD_BATCHES])
    return traffic


def decode_rows(batches: list[bytes], widths: list[int | None]) -> list[tuple[Any, ...]]:
    """Fails unless columns of `widths` account for every byte of `batches`."""
    rows: list[tuple[Any, ...]] = []
    for reader in map(ByteReader, batches):
        row_count = int.from_bytes(reader.read_stream(4), "little")
        rows += zip(*(reader.read_column(row_count, width) for width in widths), strict=True)
        assert not reader.has_remaining_bytes()
    return rows
