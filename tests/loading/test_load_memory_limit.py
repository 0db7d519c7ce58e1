"""`load --memory-limit` bounds the command's memory, whatever the width of the rows."""

import subprocess
import sys

from harness.cluster import BINARY_PATH
from harness.processes import MIB
from harness.tables import write_parquet

MEMORY_LIMIT_MIB = 512
INPUT_BYTES = 1_500_000_000
# A child's ru_maxrss starts at the peak of its parent, so the parent must be a small process.
MEASURING_PROGRAM = """import resource, subprocess, sys
subprocess.run(sys.argv[1:], check=True)
print(resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss)"""


def measure_load_peak_mib(start_cluster, tmp_path, row_bytes, empty_row_count=0):
    cluster = start_cluster("--workers", 1, "--worker-threads", 1, "--worker-memory", "1GiB")
    path = write_parquet(
        tmp_path / "input.parquet",
        f"""SELECT hash(i) % 50000 AS route,
                   repeat(md5((i % 1000)::VARCHAR), if(i < {empty_row_count}, 0, {row_bytes // 32})) AS note
            FROM range({INPUT_BYTES // row_bytes}) t(i)""",
    )
    options = ["--create", "--cluster-by", "route", "--threads", "2", "--memory-limit", f"{MEMORY_LIMIT_MIB}MiB"]
    command = [sys.executable, "-c", MEASURING_PROGRAM, BINARY_PATH, "load", "notes", path, *options]
    output = subprocess.run(command, env=cluster.environment, stdout=subprocess.PIPE, check=True).stdout
    assert cluster.connect().execute("SELECT count(*) FROM wh.notes").fetchall() == [(INPUT_BYTES // row_bytes,)]
    return int(output.split()[-1]) * 1024 // MIB


def test_wide_rows_stay_within_twice_the_limit(start_cluster, tmp_path):
    assert measure_load_peak_mib(start_cluster, tmp_path, row_bytes=3_200) <= 2 * MEMORY_LIMIT_MIB


def test_wide_rows_after_narrow_rows(start_cluster, tmp_path):
    peak_mib = measure_load_peak_mib(start_cluster, tmp_path, row_bytes=3_200, empty_row_count=3_000)
    assert peak_mib <= 2 * MEMORY_LIMIT_MIB


def test_narrow_rows_control(start_cluster, tmp_path):
    assert measure_load_peak_mib(start_cluster, tmp_path, row_bytes=96) <= 2 * MEMORY_LIMIT_MIB
