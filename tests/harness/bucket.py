"""Direct access to the objects of a LocalCluster."""

import json
import subprocess
from urllib.parse import quote
from xml.etree import ElementTree

from harness.cluster import LocalCluster


class Bucket:
    def __init__(self, cluster: LocalCluster) -> None:
        config_path = min(cluster.data_directory.glob("coordinator-*/config.json"))
        self.config = json.loads(config_path.read_text())["object_store"]

    def list_keys(self, suffix: str = "") -> list[str]:
        keys = [""]
        while page := self._list_page(keys[-1]):
            keys += page
        return [key for key in keys[1:] if key.endswith(suffix)]

    def get_object(self, key: str) -> bytes:
        return self._send_request("GET", f"/{key}")

    def put_object(self, key: str, content: bytes) -> None:
        self._send_request("PUT", f"/{key}", content)

    def delete_object(self, key: str) -> None:
        self._send_request("DELETE", f"/{key}")

    def _list_page(self, start_after: str) -> list[str]:
        page = self._send_request("GET", f"?list-type=2&start-after={quote(start_after, safe='')}")
        return [str(key.text) for key in ElementTree.fromstring(page).iterfind(".//{*}Key")]

    def _send_request(self, method: str, path: str, content: bytes = b"") -> bytes:
        config = self.config
        command = ["curl", "--silent", "--show-error", "--fail", "--noproxy", "*", "--request", method]
        command += ["--aws-sigv4", f"aws:amz:{config['region']}:s3", "--data-binary", "@-"]
        command += ["--header", "x-amz-content-sha256: UNSIGNED-PAYLOAD"]
        command += ["--cacert", config["ca_file"]] if config.get("ca_file") else []
        command += ["--user", f"{config['access_key_id']}:{config['secret_access_key']}"]
        command += [f"{config['endpoints'][0]}/{config['bucket']}{path}"]
        return subprocess.run(command, input=content, stdout=subprocess.PIPE, check=True).stdout
