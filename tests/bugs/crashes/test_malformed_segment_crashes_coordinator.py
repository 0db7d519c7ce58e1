"""The verification of a malformed segment must refuse the commit, and must not crash the coordinator."""

import subprocess
import uuid

import pytest

from bugs.access_support import CallError, WriteClient, create_token
from bugs.operator_support import SMALL_CLUSTER
from harness.cluster import REPOSITORY_ROOT, connect_plain_duckdb

ROWS = (
    "SELECT i AS id, 's' || (i % 3) AS note, [i, NULL, i + 1] AS l, {'a': i::INT, 'b': ['x' || i]} AS s, "
    "map([i], ['v']) AS m, (i * 1.5)::DECIMAL(30, 2) AS d, i % 2 = 0 AS b, i / 3 AS f FROM range(40) t(i)"
)
DESCRIPTION = "row_count: 40 row_group_row_counts: 40 column_ids: [1, 2, 3, 4, 5, 6, 7, 8]"
# The header of the lengths of s.b: block_size=2048, miniblock_count=8, value_count=40, first_value=2.
DELTA_HEADER = b"\x80\x10\x08\x28\x04"
ZERO_BLOCK_SIZE_HEADER = b"\x80\x00\x08\x28\x04"


def write_segment(path, version):
    with connect_plain_duckdb(threads=1, memory_limit="4GB", max_temp_directory_size="1GB") as connection:
        connection.execute(
            f"COPY ({ROWS}) TO '{path}' (FORMAT parquet, COMPRESSION uncompressed, PARQUET_VERSION {version})"
        )
    return path.read_bytes()


def write_malformed_segment(path):
    content = write_segment(path, "v2")
    assert content.count(DELTA_HEADER) == 1
    path.write_bytes(content.replace(DELTA_HEADER, ZERO_BLOCK_SIZE_HEADER))
    return path.read_bytes()


def commit_segment(start_cluster, monkeypatch, content):
    """Returns the error text, which is empty after a success, and the number of crashes."""
    monkeypatch.chdir(REPOSITORY_ROOT)
    cluster = start_cluster(*SMALL_CLUSTER)
    cluster.create_table("own", ROWS)
    client = WriteClient(cluster.endpoint, create_token(cluster, "writer", "writer", "own"))
    lease, table = client.begin_write("own")
    segment = client.put_segment(lease, content)
    error_text = ""
    try:
        client.commit_batch(f'{lease} batch_id: "{uuid.uuid4()}" {table} added_segments {{ {segment} {DESCRIPTION} }}')
    except CallError as error:
        error_text = str(error)
    cluster.start()  # Waits for a restarted coordinator.
    cluster.expected_crash_count = cluster.count_crashes()
    print(f"error_text={error_text!r} crash_count={cluster.expected_crash_count}")
    return error_text, cluster.expected_crash_count


def test_zero_delta_block_size_is_refused(start_cluster, monkeypatch, tmp_path):
    error_text, crash_count = commit_segment(start_cluster, monkeypatch, write_malformed_segment(tmp_path / "segment"))
    assert crash_count == 0
    assert error_text.startswith("INVALID_ARGUMENT")


def test_intact_segment_control(start_cluster, monkeypatch, tmp_path):
    assert commit_segment(start_cluster, monkeypatch, write_segment(tmp_path / "segment", "v1")) == ("", 0)


@pytest.mark.xfail(
    reason="malformed_segment_crashes_coordinator", strict=False, raises=(AssertionError, subprocess.TimeoutExpired)
)
def test_load_refuses_zero_delta_block_size(small_cluster, tmp_path):
    """Not strict, because the effect of the buffer overflow depends on the heap's layout."""
    path = tmp_path / "malformed.parquet"
    write_malformed_segment(path)
    result = small_cluster.run_command("load", "malformed_delta", path, "--create", check=False, timeout=120)
    assert "INVALID_INPUT" in result.stderr
