"""Merges that run beside corrections keep exactly the rows that those leave."""

import json
import random
from concurrent.futures import ThreadPoolExecutor
from threading import Event

import pytest

from harness.cluster import connect_plain_duckdb, run_cluster

BATCH_ROW_COUNT = 100_000
BATCH_COUNT = 8
ROWS_SQL = """
    SELECT range AS id, [id, NULL] AS items, (hash(id) % 2)::INTEGER AS day, nullif(hash(id, 1) % 50, 0) AS route,
        repeat('x', 70) || hash(id, 2) % 9 AS label
    FROM range({}, {})"""
CHECKSUM_SQL = "SELECT count(*), sum(hash(id, items, day, route, label)) FROM {}"
TOTALS_SQL = "SELECT route, count(*), sum(id) FROM {} GROUP BY ALL"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("corrections_beside_merges")
    settings_path = directory / "settings.json"
    maintenance = {"compaction_interval_seconds": 1, "row_group_row_count": 2000}
    settings_path.write_text(json.dumps({"maintenance": maintenance}))
    options = ("--workers", 2, "--worker-threads", 1, "--coordinators", 2, "--settings", settings_path)
    with run_cluster(directory / "cluster", *options) as cluster:
        yield cluster


@pytest.mark.parametrize("cluster_key", [None, "route", "label,route"])
def test_table_and_view_match_plain_duckdb(cluster, cluster_key):
    options = ("--create", "--partition-by", "day", *(("--cluster-by", cluster_key) if cluster_key else ()))
    cluster.load_query("events", ROWS_SQL.format(0, BATCH_ROW_COUNT), *options)
    cluster.run_command("materialized-view", "create", "totals", "--query", TOTALS_SQL.format("events"))
    loaded_row_count = BATCH_ROW_COUNT
    stop_event = Event()

    def run_corrections(seed):
        generator, predicates = random.Random(seed), []
        while not stop_event.is_set():
            first_id = generator.randrange(loaded_row_count - 100)
            predicates.append(f"id BETWEEN {first_id} AND {first_id + generator.choice([0, 3, 99])}")
            cluster.run_command("load", "events", "--replace-where", predicates[-1])
        return predicates

    with ThreadPoolExecutor() as executor:
        corrections = [executor.submit(run_corrections, seed) for seed in range(2)]
        try:
            for index in range(1, BATCH_COUNT):
                cluster.load_query("events", ROWS_SQL.format(loaded_row_count, loaded_row_count + BATCH_ROW_COUNT))
                loaded_row_count += BATCH_ROW_COUNT
                if index % 2 == 1:
                    cluster.run_command("compact", "events")
        finally:
            stop_event.set()

    with connect_plain_duckdb(threads=1) as reference, cluster.connect_client(threads=1) as client:
        reference.execute(f"CREATE TABLE events AS {ROWS_SQL.format(0, loaded_row_count)}")
        for correction in corrections:
            for predicate in correction.result():
                reference.execute(f"DELETE FROM events WHERE {predicate}")
        for query in (CHECKSUM_SQL, TOTALS_SQL + " ORDER BY ALL"):
            expected = reference.execute(query.format("events")).fetchall()
            assert client.execute(query.format("wh.events")).fetchall() == expected
    cluster.run_command("compact", "events")
    lines = cluster.run_command("files", "events", "--deleted-rows").stdout.splitlines()
    assert not any(json.loads(line)["deleted_rows"] for line in lines)
    cluster.run_command("table", "drop", "events")
