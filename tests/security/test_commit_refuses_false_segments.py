"""A commit whose segment differs from its description is refused, or harms no query, backup or history record."""

import re
import time
import uuid

import duckdb
import pytest

from harness.commands import create_token
from harness.write_client import CallError, WriteClient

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


def encode_rows(cluster, rows, options=""):
    path = cluster.directory / "segment"
    duckdb.connect().execute(f"COPY ({rows}) TO '{path}' (FORMAT parquet{options})")
    return path.read_bytes()


def commit_content(cluster, table_name, content, description, method="Commit"):
    client = WriteClient(cluster.state["endpoint"], cluster.token)
    lease, table = client.begin_write(table_name)
    segment = client.put_segment(lease, content)
    request = f'{lease} batch_id: "{uuid.uuid4()}" {table} added_segments {{ {segment} {description} }}'
    if method == "Merge":
        request = f"commit {{ {request} }} key_column_ids: 1"
    client.call_method(method, f"{method}Request", "CommitResponse", request)


def format_range(column_id, kind, minimum, maximum, null_count=0):
    bounds = f"minimum {{ {kind}: {minimum!r} }} maximum {{ {kind}: {maximum!r} }}"
    return f" column_ranges {{ column_id: {column_id} {bounds} null_count: {null_count} }}"


NULLABLE_ROWS = "SELECT nullif(i, 3) + 100 AS id, 't' || i AS note FROM range(10) t(i)"
ID_ROWS = "SELECT i + 100 AS id FROM range(10) t(i)"
FALSE_STATISTICS = {
    "wide_bounds": (NULLABLE_ROWS, DESCRIPTION + format_range(1, "integer", -5, 500, 1)),
    "null_count": (NULLABLE_ROWS, DESCRIPTION + format_range(1, "integer", 100, 109, 0)),
    "text_bounds": (NULLABLE_ROWS, DESCRIPTION + format_range(2, "text", "a", "b", 10)),
    "wrong_kind": (NULLABLE_ROWS, DESCRIPTION + format_range(1, "text", "a", "b") + format_range(2, "integer", 1, 2)),
    "repeated_range": (NULLABLE_ROWS, DESCRIPTION + format_range(1, "integer", 7, 7) * 2),
    "absent_column": (ID_ROWS, DESCRIPTION.replace("[1, 2]", "1") + format_range(2, "text", "a", "z")),
    "other_file_type": (
        "SELECT (i + 95)::VARCHAR AS id, 't' AS note FROM range(10) t(i)",
        DESCRIPTION + format_range(1, "integer", 100, 99),
    ),
}


@pytest.mark.parametrize("name", FALSE_STATISTICS)
def test_commit_corrects_false_statistics(small_cluster, name):
    rows, description = FALSE_STATISTICS[name]
    small_cluster.create_table(name, ROWS)
    commit_content(small_cluster, name, encode_rows(small_cluster, rows), description)
    connection = small_cluster.connect()
    expected_table = f"({ROWS} UNION ALL BY NAME SELECT * REPLACE (id::BIGINT AS id) FROM ({rows}))"
    for query in (
        "SELECT min(id), max(id), count(id), min(note), max(note), count(note), count(*) FROM {}",
        "SELECT count(*) FROM {} WHERE id = 104",
        "SELECT count(*) FROM {} WHERE id >= 100",
        "SELECT count(*) FROM {} WHERE note >= 't'",
    ):
        expected_rows = duckdb.connect().execute(query.format(expected_table)).fetchall()
        assert connection.sql(query.format(f"wh.{name}")).fetchall() == expected_rows


def test_merge_replaces_keys_outside_false_bounds(small_cluster):
    small_cluster.create_table("merged", ROWS)
    description = DESCRIPTION + format_range(1, "integer", 100, 101)
    commit_content(small_cluster, "merged", encode_rows(small_cluster, ROWS), description, "Merge")
    assert small_cluster.connect().sql("SELECT count(*), max(id) FROM wh.merged").fetchall() == [(10, 9)]


def test_commit_refuses_files_that_contradict_their_description(small_cluster):
    small_cluster.create_table("refusals", ROWS)
    content = encode_rows(small_cluster, NULLABLE_ROWS, ", COMPRESSION uncompressed")
    footer_offset = len(content) - 8 - int.from_bytes(content[-8:-4], "little")
    false_footer = content[footer_offset:].replace((109).to_bytes(8, "little"), (101).to_bytes(8, "little"))
    for case_content, description, expected_text in [
        (content[:footer_offset] + false_footer, DESCRIPTION, "Parquet statistics"),
        (content[:4] + b"\xff" * (footer_offset - 4) + content[footer_offset:], DESCRIPTION, ""),
        (content.replace(b"t5", b"\xff5"), DESCRIPTION, "UTF8"),
        (b"not a Parquet file", DESCRIPTION, ""),
        (content, DESCRIPTION.replace("10", "9"), "row groups"),
        (content, DESCRIPTION.replace("[1, 2]", "1"), "columns"),
        (content, DESCRIPTION.replace("[1, 2]", "[1, 1]"), "repeats a column"),
        (content, DESCRIPTION.replace("[1, 2]", "[2, 1]"), "convert"),
        (content, DESCRIPTION + format_range(3, "integer", 1, 2), "unknown column_id"),
        (encode_rows(small_cluster, ROWS + " LIMIT 0"), "column_ids: [1, 2]", "empty"),
    ]:
        with pytest.raises(CallError, match=f"(?s)^INVALID_ARGUMENT: segment .*{expected_text}"):
            commit_content(small_cluster, "refusals", case_content, description)
    assert small_cluster.connect().sql("SELECT count(*) FROM wh.refusals").fetchall() == [(10,)]
