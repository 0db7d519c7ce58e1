"""`lead` or `lag` with the minimum BIGINT offset in a streaming window must not crash a worker (I1, PA12)."""

import contextlib

import duckdb
import pytest

MINIMUM_OFFSET = -(2**63)


@pytest.mark.parametrize("offset", [MINIMUM_OFFSET, pytest.param(MINIMUM_OFFSET + 1, id="control")])
def test_offset_crashes_no_worker(start_cluster, offset):
    cluster = start_cluster("--workers", 2, "--worker-threads", 1, "--worker-memory", "1GiB")
    cluster.create_table("parcels", "SELECT range AS id FROM range(100000)")
    connection = cluster.connect(cluster.create_token("reader"))
    connection.execute("SET memory_limit = '4GB'; SET max_temp_directory_size = '1GB'")
    for call in (f"lead(id::HUGEINT, {offset}, 5)", f"lead(id, {offset}, 5)", f"lag(id, {offset}, 5)"):
        with contextlib.suppress(duckdb.Error):
            connection.execute(f"SELECT max(value) FROM (SELECT {call} OVER () AS value FROM wh.parcels)").fetchall()
        if cluster.count_crashes():
            break
    cluster.start_processes()  # Waits for restarted workers.
    cluster.expected_crash_count = cluster.count_crashes()
    assert cluster.expected_crash_count == 0
