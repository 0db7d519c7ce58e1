"""Sends a LocalCluster's coordinator gRPC requests that the product's clients never produce."""

import json
import signal
import subprocess
from dataclasses import dataclass
from pathlib import Path
from urllib.parse import unquote

from harness.cluster import LocalCluster
from harness.recorded_traffic import parse_fields, split_call_payload


@dataclass
class CallResult:
    error: str  # Empty if the call succeeded.
    responses: list[dict[int, list[bytes]]]


def encode_varint(value: int) -> bytes:
    return bytes([value]) if value < 128 else bytes([128 + value % 128]) + encode_varint(value // 128)


def encode_field(field_number: int, value: bytes | int) -> bytes:
    if isinstance(value, int):
        return encode_varint(8 * field_number) + encode_varint(value)
    return encode_varint(8 * field_number + 2) + encode_varint(len(value)) + value


def encode_fields(fields: dict[int, list[bytes]]) -> bytes:
    """The inverse of parse_fields."""
    return b"".join(encode_field(field_number, value) for field_number, values in fields.items() for value in values)


def call_method(cluster: LocalCluster, method: str, *requests: bytes, token: str = "") -> CallResult:
    """Sends all `requests` to `method`, such as "QueryService/Execute", and then reads the responses."""
    script_path = Path(__file__).with_name("grpc_call.mjs")
    arguments = [f"http://{cluster.endpoint}", f"/splitplan.proto.{method}", token or cluster.token]
    payload = b"".join(len(request).to_bytes(5) + request for request in requests)
    result = subprocess.run(
        ["node", script_path, *arguments], input=payload, capture_output=True, timeout=120, check=False
    )
    assert result.returncode == -signal.SIGKILL, result.stderr
    status = json.loads(result.stderr)
    error = "" if status["grpc-status"] == "0" else unquote(status["grpc-message"])
    return CallResult(error, [parse_fields(message) for message in split_call_payload(result.stdout)])
