"""Runs MinIO on loopback, as a second implementation of S3."""

import os
import secrets
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from harness.bucket import send_s3_request
from harness.cluster import wait_until


@contextmanager
def run_minio(directory: Path) -> Iterator[dict[str, Any]]:
    """Yields the object_store settings of an empty bucket."""
    # Concurrent servers use the same port on different addresses.
    address = f"127.{1 + secrets.randbelow(254)}.{secrets.randbelow(256)}.{1 + secrets.randbelow(254)}:9000"
    config = {
        "endpoints": [f"http://{address}"],
        "region": "us-east-1",
        "bucket": "warehouse",
        "access_key_id": "splitplan",
        "secret_access_key": secrets.token_hex(16),
    }
    environment = {
        **os.environ,
        "MINIO_ROOT_USER": str(config["access_key_id"]),
        "MINIO_ROOT_PASSWORD": str(config["secret_access_key"]),
        "MINIO_BROWSER": "off",
        "MINIO_UPDATE": "off",
    }
    command = [
        "minio",
        "server",
        "--quiet",
        f"--address={address}",
        f"--certs-dir={directory}/certs",
        f"{directory}/data",
    ]

    def create_bucket() -> bool:
        try:
            send_s3_request(config, "PUT", "")
        except subprocess.CalledProcessError:
            return False
        return True

    with subprocess.Popen(command, env=environment) as server:
        try:
            wait_until(create_bucket)
            yield config
        finally:
            server.kill()
