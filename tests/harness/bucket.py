"""Direct access to the objects of a LocalCluster."""

import json
import subprocess
from typing import Any
from urllib.parse import quote
from xml.etree import ElementTree

from harness.cluster import LocalCluster


def send_s3_request(config: dict[str, Any], method: str, path: str, content: bytes = b"") -> bytes:
    command = ["curl", "--silent", "--show-error", "--fail", "--noproxy", "*", "--request", method]
    command += ["--aws-sigv4", f"aws:amz:{config['region']}:s3", "--data-binary", "@-"]
    command += ["--header", "x-amz-content-sha256: UNSIGNED-PAYLOAD"]
    command += ["--cacert", config["ca_file"]] if config.get("ca_file") else []
    command += ["--user", f"{config['access_key_id']}:{config['secret_access_key']}"]
    command += [f"{config['endpoints'][0]}/{config['bucket']}{path}"]
    return subprocess.run(command, input=content, stdout=subprocess.PIPE, check=True).stdout


class Bucket:
    def __init__(self, cluster: LocalCluster) -> None:
        config_path = min(cluster.data_directory.glob("coordinator-*/config.json"))
        self.config = json.loads(config_path.read_text())["object_store"]

    def list_keys(self, suffix: str = "") -> list[str]:
        return [key for key in self._list_sizes() if key.endswith(suffix)]

    def count_bytes(self) -> int:
        return sum(self._list_sizes().values())

    def get_object(self, key: str) -> bytes:
        return send_s3_request(self.config, "GET", f"/{key}")

    def put_object(self, key: str, content: bytes) -> None:
        send_s3_request(self.config, "PUT", f"/{key}", content)

    def delete_object(self, key: str) -> None:
        send_s3_request(self.config, "DELETE", f"/{key}")

    def _list_sizes(self) -> dict[str, int]:
        sizes: dict[str, int] = {}
        while page := self._list_page(next(reversed(sizes), "")):
            sizes |= page
        return sizes

    def _list_page(self, start_after: str) -> dict[str, int]:
        page = send_s3_request(self.config, "GET", f"?list-type=2&start-after={quote(start_after, safe='')}")
        objects = ElementTree.fromstring(page).iterfind(".//{*}Contents")
        return {entry.findtext("{*}Key", ""): int(entry.findtext("{*}Size", "")) for entry in objects}
