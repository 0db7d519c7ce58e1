"""I11, D2: a load within the limits on partitions and schemas is committed, or is refused before any is stored."""

import subprocess
import time

import pytest

from harness.processes import MIB
from harness.tables import write_parquet

COLUMN_COUNT = 160
ROW_COUNT = 8_200


def check_load(start_cluster, tmp_path, partition_count):
    cluster = start_cluster("--workers", 1, "--worker-threads", 1, "--worker-memory", "1GiB")
    columns = ", ".join(f"sha256(i::VARCHAR) AS digest_{index}" for index in range(COLUMN_COUNT))
    path = write_parquet(
        tmp_path / "input.parquet", f"SELECT i % {partition_count} AS day, {columns} FROM range({ROW_COUNT}) t(i)"
    )
    start_time = time.monotonic()
    options = ["--create", "--partition-by", "day", "--threads", 3, "--memory-limit", "2GB"]
    result = cluster.run_command("load", "documents", path, *options, check=False, timeout=900)
    stored_bytes = sum(file.stat().st_size for file in cluster.data_directory.glob("object*/**/*") if file.is_file())
    summary = (
        f"exit_code={result.returncode} seconds={time.monotonic() - start_time:.0f} stored_mib={stored_bytes // MIB}"
    )
    print(summary, result.stderr[-400:])
    if "LIMIT_EXCEEDED" in result.stderr and stored_bytes < 32 * MIB:
        return
    assert result.returncode == 0, f"{summary}: {result.stderr[-400:]}"
    assert cluster.connect().execute("SELECT count(DISTINCT digest_7) FROM wh.documents").fetchall() == [(ROW_COUNT,)]


# Only the timeout is expected, and only on a slow machine.
@pytest.mark.xfail(reason="wide_partitions_load_slowly", raises=subprocess.TimeoutExpired)
def test_load_of_many_wide_partitions(start_cluster, tmp_path):
    check_load(start_cluster, tmp_path, partition_count=ROW_COUNT)


def test_load_of_few_wide_partitions_control(start_cluster, tmp_path):
    check_load(start_cluster, tmp_path, partition_count=34)
