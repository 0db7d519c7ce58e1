"""The results that a coordinator buffers for its clients have a total disk limit (I1)."""

import contextlib
import json
from pathlib import Path

import duckdb
import numpy as np
import pytest

from harness.configuration import start_small_cluster

ROW_COUNT = 6_000_000  # About 48 MB.
CLIENT_COUNT = 12
LIMIT_BYTES = 200_000_000
VIEW_QUERY = "SELECT checksum FROM {} WHERE id % 10 > 0"


def count_spilled_bytes(pid):
    byte_count = 0
    for descriptor in Path(f"/proc/{pid}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            byte_count += descriptor.stat().st_size if "spill" in descriptor.readlink().parts else 0
    return byte_count


@pytest.fixture
def cluster(start_cluster, tmp_path):
    # row_cost_factor gives a result many tasks.
    limits = {"upload_disk_bytes": LIMIT_BYTES, "max_download_bytes": LIMIT_BYTES, "row_cost_factor": 100}
    settings_path = tmp_path / "settings.json"
    settings_path.write_text(json.dumps({"maintenance": {"is_disabled": True}, "coordinator": limits}))
    cluster = start_small_cluster(start_cluster, "--settings", settings_path)
    cluster.create_table("events", f"SELECT i AS id, hash(i) AS checksum FROM range({ROW_COUNT}) t(i)")
    return cluster


def test_unread_view_results_stream_beyond_the_limit(cluster):
    cluster.run_command("materialized-view", "create", "checksums", "--query", VIEW_QUERY.format("events"))
    query = VIEW_QUERY.format("wh.events")
    connections = [cluster.connect() for _ in range(CLIENT_COUNT)]
    assert "checksums" in connections[0].execute(f"EXPLAIN ANALYZE {query}").fetchone()[1]
    first_chunks = [connection.execute(query).fetch_df_chunk() for connection in connections]
    assert count_spilled_bytes(*cluster.list_pids("coordinator")) <= LIMIT_BYTES
    expected_row = cluster.connect_oracle().execute(f"SELECT count(*), bit_xor(checksum) FROM ({query})").fetchone()
    for first_chunk, connection in zip(first_chunks, connections, strict=True):
        values = np.concatenate([first_chunk["checksum"].to_numpy(), connection.fetchnumpy()["checksum"]])
        assert (len(values), int(np.bitwise_xor.reduce(values))) == expected_row


def test_unread_single_task_results_are_refused_beyond_the_limit(cluster):
    query = "SELECT id, checksum, hash(checksum) FROM wh.events ORDER BY checksum"
    connections = [cluster.connect() for _ in range(CLIENT_COUNT)]
    with pytest.raises(duckdb.Error, match=r"OVERLOADED \(retryable\).*disk_capacity_bytes"):
        _ = [connection.execute(query).fetchone() for connection in connections]
    assert count_spilled_bytes(*cluster.list_pids("coordinator")) <= LIMIT_BYTES
    assert connections[-1].execute("SELECT count(*) FROM wh.events WHERE id % 2 = 0").fetchall() == [(ROW_COUNT // 2,)]
