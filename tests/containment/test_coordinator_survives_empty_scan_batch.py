"""A scan whose last batch of segments is pruned completely must not crash the coordinators."""

import json
import time

import pytest

from harness.cluster import manage_clusters

BATCH_SEGMENT_COUNT = 32
SEGMENT_COUNT = 128
QUERY = "SELECT count(*), sum(weight_kg) FROM wh.shipments WHERE carrier_id = 5"
EXPECTED_ROWS = [(BATCH_SEGMENT_COUNT, 10 * BATCH_SEGMENT_COUNT)]


@pytest.fixture(scope="module")
def large_cluster(tmp_path_factory):
    """Carrier 5 has a row in each of the first BATCH_SEGMENT_COUNT partitions. The others have carrier 1 or 9."""
    settings_path = tmp_path_factory.mktemp("settings") / "settings.json"
    settings = {"coordinator": {"scan_batch_segments": BATCH_SEGMENT_COUNT}}
    settings_path.write_text(json.dumps(settings))
    with manage_clusters(tmp_path_factory) as start:
        cluster = start("--workers", 2, "--worker-memory", "1GiB", "--coordinators", 2, "--settings", settings_path)
        cluster.create_table(
            "shipments",
            f"""SELECT i AS day_index, CASE WHEN i < {BATCH_SEGMENT_COUNT} THEN 5 ELSE 1 + 8 * (i % 2) END
                AS carrier_id,
                10 AS weight_kg FROM range({SEGMENT_COUNT}) r(i)""",
            "--partition-by",
            "day_index",
        )
        yield cluster


def list_stopped_processes(cluster):
    time.sleep(1)
    status = json.loads(
        cluster.run_command("cluster", "status", "--data-dir", cluster.data_directory, check=False).stdout
    )
    return [process["name"] for process in status["processes"] if not process["is_running"]]


def test_without_result_cache_control(large_cluster):
    connection = large_cluster.connect()
    connection.execute("SET splitplan_result_cache = false")
    assert connection.execute(QUERY).fetchall() == EXPECTED_ROWS
    assert list_stopped_processes(large_cluster) == []


def test_last_batch_has_segments_control(large_cluster):
    assert large_cluster.connect().execute(QUERY.replace("= 5", ">= 5")).fetchone()[0] > BATCH_SEGMENT_COUNT
    assert list_stopped_processes(large_cluster) == []


def test_last_batch_is_empty(large_cluster):
    try:
        outcome = large_cluster.connect().execute(QUERY).fetchall()
    except Exception as error:
        outcome = str(error)
    assert (list_stopped_processes(large_cluster), outcome) == ([], EXPECTED_ROWS)
