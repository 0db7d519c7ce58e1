"""Runs client_lifecycle_workload.py with the extension of the release build, or of SPLITPLAN_CLIENT_SANITIZER."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

from harness.cluster import BUILD_DIRECTORY

DIRECTORY = Path(__file__).parent
RUNTIME_NAMES = {"address": "libasan.so", "thread": "libtsan.so"}


@pytest.fixture(scope="module", autouse=True)
def create_scans(cluster):
    cluster.load_query(
        "scans", "SELECT i AS id, i % 3000 AS route, md5(i::VARCHAR) AS parcel FROM range(300000) t(i)", "--create"
    )


def test_connections_open_and_close(cluster, tmp_path):
    sanitizer = os.environ.get("SPLITPLAN_CLIENT_SANITIZER", "")
    environment = {**cluster.get_environment(), "PYTHONPATH": str(DIRECTORY.parents[1] / "python")}
    if sanitizer:
        # Python is not instrumented, and the runtime must find the C++ library's exception functions at its start.
        libraries = [Path(sys.prefix) / "lib" / name for name in (RUNTIME_NAMES[sanitizer], "libstdc++.so")]
        environment |= {
            "LD_PRELOAD": ":".join(map(str, libraries)),
            "ASAN_OPTIONS": "detect_leaks=0:detect_container_overflow=0",
        }
    extension_path = BUILD_DIRECTORY / sanitizer / "lib/splitplan.duckdb_extension"
    seed, round_count = os.environ.get("SPLITPLAN_WORKLOAD", "1 1").split()
    command = [sys.executable, DIRECTORY / "client_lifecycle_workload.py", extension_path, cluster.endpoint, tmp_path]
    assert subprocess.run([*command, seed, round_count], env=environment, timeout=900).returncode == 0
