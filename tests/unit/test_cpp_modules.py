"""Runs each module's GoogleTest executable, from the release build or from those of SPLITPLAN_SANITIZERS."""

import os
import subprocess
from pathlib import Path

import pytest

from harness.cluster import BUILD_DIRECTORY

pytestmark = pytest.mark.parallel

MODULE_NAMES = sorted({path.parent.name for path in Path(__file__).parent.glob("*/*_test.cpp")})
CONCURRENT_MODULE_NAMES = [
    *("base", "bridge", "catalog", "coordinator", "query", "scan"),
    *("scheduler", "storage", "transport", "worker", "write"),
]
SHARD_COUNTS = {"staging": 7, "worker": 8, "write": 3}
# These tests run on one thread, and take minutes under the thread sanitizer.
SINGLE_THREADED_TESTS = "*ScanResultsTest*"


def list_shards():
    return [
        (sanitizer, module_name, shard_index)
        for sanitizer in os.environ.get("SPLITPLAN_SANITIZERS", "").split(" ")
        for module_name in (CONCURRENT_MODULE_NAMES if sanitizer == "thread" else MODULE_NAMES)
        for shard_index in range(SHARD_COUNTS.get(module_name, 1))
    ]


@pytest.mark.parametrize(("sanitizer", "module_name", "shard_index"), list_shards())
def test_module(sanitizer, module_name, shard_index, tmp_path):
    environment = {
        **os.environ,
        "GTEST_FILTER": f"-{SINGLE_THREADED_TESTS}" if sanitizer == "thread" else "*",
        "GTEST_SHARD_INDEX": str(shard_index),
        "GTEST_TOTAL_SHARDS": str(SHARD_COUNTS.get(module_name, 1)),
        "TMPDIR": str(tmp_path),
    }
    executable = BUILD_DIRECTORY / sanitizer / "tests" / f"{module_name}_test"
    assert subprocess.run([executable], env=environment, timeout=1800).returncode == 0
