"""A minimal client of the write service, which uses protobuf text format."""

import json
import re
import subprocess
from urllib.parse import unquote

from harness.cluster import REPOSITORY_ROOT


class CallError(Exception):
    pass


def run_protoc(option, message_name, content):
    command = [REPOSITORY_ROOT / "build/env/bin/protoc", "-I.", f"--{option}=splitplan.proto.{message_name}"]
    return subprocess.run([*command, "proto/write.proto"], input=content, capture_output=True, check=True).stdout


def escape_bytes(content):
    return "".join(f"\\{byte:03o}" for byte in content)


class WriteClient:
    def __init__(self, endpoint, token):
        self.endpoint, self.token = endpoint, token

    def call_method(self, method, request_name, response_name, request_text):
        request = run_protoc("encode", request_name, request_text.encode())
        command = ["node", "tests/harness/grpc_call.mjs", f"http://{self.endpoint}"]
        command += [f"/splitplan.proto.WriteService/{method}", self.token]
        result = subprocess.run(command, input=len(request).to_bytes(5) + request, capture_output=True, timeout=120)
        if not result.stderr.startswith(b"{"):
            raise CallError(f"method={method} ended without a status")
        status = json.loads(result.stderr)
        if status.get("grpc-status") != "0":
            raise CallError(unquote(status.get("grpc-message", "the call ended without a status")))
        return run_protoc("decode", response_name, result.stdout[5:]).decode()

    def begin_write(self, table_name):
        """Returns the text of the fields `lease` and `table`."""
        response = self.call_method(
            "BeginWrite", "BeginWriteRequest", "BeginWriteResponse", f'table_name: "{table_name}"'
        )
        lease = re.match(r"lease \{.*?\}", response, re.DOTALL)[0]
        return lease, response[len(lease) :]

    def put_segment(self, lease, content):
        """Returns the text of the fields object_key, byte_count and block_checksums."""
        return self.call_method(
            "PutSegment", "PutSegmentRequest", "Segment", f'{lease} content: "{escape_bytes(content)}"'
        )

    def commit_batch(self, request_text):
        return self.call_method("Commit", "CommitRequest", "CommitResponse", request_text)
