"""An ASOF RIGHT or FULL join whose right side exceeds a task's memory must not crash the workers."""

import json
import time

import duckdb
import pytest

from harness.cluster import manage_clusters

EVENT_ROW_COUNT = 300_000
RATE_ROW_COUNT = 3_000_000
QUERY = """
    SELECT count(*), count(*) FILTER (r.note <> 'a note of the rate ' || r.rate_id)
    FROM wh.events e ASOF {join_type} JOIN (FROM wh.rates WHERE rate_id < {rate_row_count}) r ON e.seconds >= r.seconds
"""


@pytest.fixture(scope="module")
def loaded_cluster(tmp_path_factory):
    with manage_clusters(tmp_path_factory) as start:
        cluster = start("--workers", 3, "--worker-threads", 1, "--worker-memory", "1GiB")
        cluster.create_table("events", f"SELECT 2 * i AS seconds FROM range({EVENT_ROW_COUNT}) r(i)")
        cluster.create_table(
            "rates",
            f"SELECT i AS rate_id, i AS seconds, 'a note of the rate ' || i AS note FROM range({RATE_ROW_COUNT}) r(i)",
        )
        yield cluster


def list_stopped_processes(cluster):
    time.sleep(1)
    result = cluster.run_command("cluster", "status", "--data-dir", cluster.data_directory, check=False)
    return [process["name"] for process in json.loads(result.stdout)["processes"] if not process["is_running"]]


def assert_join_succeeds(cluster, join_type, rate_row_count, expected_row_count):
    cluster.start_processes()  # Restarts the workers that an earlier test has crashed.
    connection = cluster.connect()
    connection.execute("SET splitplan_statement_timeout_seconds = 45")
    try:
        outcome = connection.execute(QUERY.format(join_type=join_type, rate_row_count=rate_row_count)).fetchall()
    except duckdb.Error as error:
        outcome = str(error)
    assert (list_stopped_processes(cluster), outcome) == ([], [(expected_row_count, 0)])


def test_left_join_control(loaded_cluster):
    assert_join_succeeds(loaded_cluster, "LEFT", RATE_ROW_COUNT, EVENT_ROW_COUNT)


def test_right_side_fits_in_memory_control(loaded_cluster):
    assert_join_succeeds(loaded_cluster, "RIGHT", 2 * EVENT_ROW_COUNT, 2 * EVENT_ROW_COUNT)


@pytest.mark.parametrize("join_type", ["RIGHT", "FULL"])
def test_right_side_exceeds_memory(loaded_cluster, join_type):
    assert_join_succeeds(loaded_cluster, join_type, RATE_ROW_COUNT, RATE_ROW_COUNT)


@pytest.mark.parametrize("join_type", ["RIGHT", "FULL"])
def test_spilled_join_equals_duckdb(loaded_cluster, join_type):
    """Has an equality key, NULL keys, and unmatched rows on both sides."""
    query = f"""
        SELECT count(*), count(e.seconds), count(r.note), sum(hash(e.seconds, r.note) % 1000)
        FROM (SELECT seconds, nullif(seconds % 7, 0) AS shard FROM {{events}}) e
        ASOF {join_type} JOIN (SELECT seconds, note, nullif(rate_id % 5, 1) AS shard FROM {{rates}}) r
        ON e.shard = r.shard AND e.seconds > r.seconds
    """
    local_query = query.format(
        events=f"(SELECT 2 * i AS seconds FROM range({EVENT_ROW_COUNT}) r(i))",
        rates=f"(SELECT i AS rate_id, i AS seconds, 'a note of the rate ' || i AS note "
        f"FROM range({RATE_ROW_COUNT}) r(i))",
    )
    rows = loaded_cluster.connect().execute(query.format(events="wh.events", rates="wh.rates")).fetchall()
    assert rows == duckdb.connect().execute(local_query).fetchall()
