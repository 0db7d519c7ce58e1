"""A commit whose segment differs from its description is refused, or harms no query, backup or history record."""

import re
import time
import uuid

import duckdb
import pytest

from bugs.access_support import CallError, WriteClient, create_token

ROWS = "SELECT i AS id, 's' || i AS note FROM range(10) t(i)"
DESCRIPTION = "row_count: 10 row_group_row_counts: 10 column_ids: [1, 2]"


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster("--workers", 1, "--worker-threads", 1, "--worker-memory", "1GiB")
    cluster.create_table("own", ROWS)
    cluster.create_table("other", ROWS)
    return cluster


def commit_segment(cluster, *, id_range=(0, 9), has_false_checksum=False, has_damaged_footer=False):
    """Appends ROWS to the table `own` with a token for that table only. Returns whether the commit was accepted."""
    path = cluster.directory / "segment"
    duckdb.connect().execute(f"COPY ({ROWS}) TO '{path}' (FORMAT parquet, FIELD_IDS {{id: 1, note: 2}})")
    content = bytearray(path.read_bytes())
    if has_damaged_footer:
        content[-8 - int.from_bytes(content[-8:-4], "little")] = 0xFF
    client = WriteClient(cluster.state["endpoint"], create_token(cluster, "writer", "writer", "own"))
    lease, table = client.begin_write("own")
    ranges = (
        f"column_ranges {{ column_id: 1 minimum {{ integer: {id_range[0]} }} maximum {{ integer: {id_range[1]} }} }}"
    )
    try:
        segment = client.put_segment(lease, content)
        if has_false_checksum:
            segment = re.sub(r"block_checksums: \d+", "block_checksums: 1", segment)
        client.commit_batch(
            f'{lease} batch_id: "{uuid.uuid4()}" {table} added_segments {{ {segment} {DESCRIPTION} {ranges} }}'
        )
    except CallError as error:
        assert re.match("INVALID_|CORRUPT_OBJECT", str(error))  # noqa: PT017 (success is correct too)
        return False
    return True


def check_answers(cluster, is_committed):
    connection = cluster.connect()
    copy_count = 2 if is_committed else 1
    assert connection.sql("SELECT sum(id) FROM wh.own").fetchall() == [(45 * copy_count,)]
    maximum = connection.sql("SELECT max(id) FROM wh.own").fetchone()[0]
    match_count = connection.sql("SELECT count(*) FROM wh.own WHERE id = 5").fetchone()[0]
    assert (maximum, match_count) == (9, copy_count)


def check_backup(cluster):
    config_path = cluster.data_directory / "coordinator-0/config.json"
    cluster.run_command("backup", "create", "--directory", cluster.directory / "backups", "--config", config_path)


def check_history_of_other_user(cluster):
    writer = cluster.connect(create_token(cluster, "writer", "writer", "own"))
    reader = cluster.connect(create_token(cluster, "reader", "reader", "other"))
    writer.sql("SELECT count(*) FROM wh.own WHERE note = 's1' AND id < 0").fetchall()
    for limit in range(1, 11):
        reader.sql(f"SELECT sum(id) FROM wh.other WHERE id < {limit}").fetchall()
    time.sleep(7)  # The history is flushed every 5 s.
    assert reader.sql("SELECT count(*) FROM splitplan_query_history()").fetchall() == [(10,)]


@pytest.mark.xfail(reason="commit_accepts_false_segments", strict=True)
def test_false_statistics_change_no_answer(cluster):
    check_answers(cluster, commit_segment(cluster, id_range=(100, 101)))


def test_false_checksum_blocks_no_backup(cluster):
    commit_segment(cluster, has_false_checksum=True)
    check_backup(cluster)


def test_damaged_footer_loses_no_history_of_other_users(cluster):
    commit_segment(cluster, has_damaged_footer=True)
    check_history_of_other_user(cluster)


def test_true_segment_control(cluster):
    assert commit_segment(cluster)
    check_answers(cluster, is_committed=True)
    check_backup(cluster)
    check_history_of_other_user(cluster)
