"""A worker receives only the rows of a large upload that its row groups can match, and no result changes."""

import json
import os
import signal

import duckdb
import pytest

from harness.cluster import connect_plain_duckdb, get_last_query, run_cluster
from harness.configuration import TWO_WORKER_OPTIONS, write_settings
from harness.metrics import count_coordinator_uses
from harness.results import assert_results_equal, fetch_result

# The days include the epoch, and each has keys of its own and keys that it shares.
EVENTS = """
    SELECT i AS id, nullif(i % 500 + 100 * (i // 5000), 7)::INTEGER AS key, (i % 13)::INTEGER AS amount,
           if(i % 997 > 0, TIMESTAMP '1969-12-20' + to_seconds(i * 17), NULL) AS time
    FROM range(120_000) source(i)"""
PLAN = """
    SELECT nullif(i % 3000 - 50, 9)::SMALLINT AS key,
           nullif(DATE '1969-12-18' + (i // 2000 % 28)::INTEGER, '1970-01-03') AS day,
           (i % 7)::INTEGER AS quota, ['a', 'longer than twelve bytes', NULL][1 + i % 3] AS label
    FROM range(70_000) source(i)
    UNION ALL VALUES (32767::SMALLINT, DATE 'infinity', 1, 'a'), (-32768, DATE '-infinity', 1, 'a')"""
CONDITION = "e.key = p.key AND e.time::DATE = p.day"
INNER_JOIN = f"SELECT count(*), sum(hash(id, quota + amount)) FROM wh.events e JOIN plan p ON {CONDITION}"


@pytest.fixture(scope="module", params=[48, 2], ids=["direct", "relayed"])
def cluster(tmp_path_factory, request):
    directory = tmp_path_factory.mktemp("cluster")
    settings = {"coordinator": {"row_cost_factor": 1000, "max_fan_out": request.param}}
    (directory / "settings.json").write_text(json.dumps(settings | {"maintenance": {"is_disabled": True}}))
    options = ("--workers", 4, "--worker-threads", 1, "--worker-memory", "1GiB")
    with run_cluster(directory / "cluster", *options, "--settings", directory / "settings.json") as cluster:
        layout = ("--partition-by", "date_trunc('day', time)", "--cluster-by", "key")
        cluster.load_query("events", EVENTS, "--create", *layout)
        cluster.load_query("events", f"FROM ({EVENTS}) LIMIT 0", "--replace-where", "amount = 5")
        yield cluster


@pytest.fixture(scope="module")
def oracle():
    connection = connect_plain_duckdb().execute("ATTACH ':memory:' AS wh")
    return connection.execute(
        f"CREATE TABLE wh.events AS FROM ({EVENTS}) WHERE amount <> 5; CREATE TABLE plan AS {PLAN}"
    )


@pytest.fixture
def client(cluster):
    with cluster.connect_client(threads=1) as connection:
        yield connection.execute(f"CREATE TABLE plan AS {PLAN}")


def count_partitioned_uploads(cluster, client, oracle, sql):
    initial_count = count_coordinator_uses(cluster, "partition_uploads")
    assert_results_equal(fetch_result(client, sql), fetch_result(oracle, sql), is_ordered=False)
    return count_coordinator_uses(cluster, "partition_uploads") - initial_count


@pytest.mark.parametrize(
    "sql",
    [
        INNER_JOIN,
        f"SELECT count(*), count(quota), sum(quota * amount) FROM wh.events e LEFT JOIN plan p ON {CONDITION}",
        f"SELECT count(*), sum(id) FROM wh.events e SEMI JOIN plan p ON {CONDITION}",
        f"SELECT count(*), sum(id) FROM wh.events e ANTI JOIN plan p ON {CONDITION}",
        f"SELECT count(*), max(label || amount) FROM wh.events e JOIN plan p ON {CONDITION} AND amount > quota",
        # Some workers get an empty part.
        f"SELECT sum(quota * amount) FROM wh.events e LEFT JOIN plan p ON {CONDITION} AND p.day = '1970-01-01'",
    ],
)
def test_join_on_the_partition_column_reads_parts(cluster, client, oracle, sql):
    assert count_partitioned_uploads(cluster, client, oracle, sql) == 1


@pytest.mark.parametrize(
    "sql",
    [
        f"SELECT count(*), count(id), sum(quota) FROM wh.events e RIGHT JOIN plan p ON {CONDITION}",
        f"SELECT count(*), count(id), count(quota) FROM wh.events e FULL JOIN plan p ON {CONDITION}",
        f"SELECT count(*), sum(quota) FROM plan p ANTI JOIN wh.events e ON {CONDITION}",
        f"SELECT count(*), sum(quota) FROM plan p SEMI JOIN wh.events e ON {CONDITION}",
        "SELECT time::DATE IN (SELECT day FROM plan), count(*) FROM wh.events GROUP BY ALL",
        """SELECT count(*), sum(quota * amount) FROM wh.events e
           JOIN plan p ON e.key IS NOT DISTINCT FROM p.key AND e.time::DATE IS NOT DISTINCT FROM p.day""",
        """SELECT count(*), sum(quota * amount) FROM wh.events e
           JOIN plan p ON e.key = p.key AND e.time::DATE + 1 = p.day""",
        f"""WITH p AS MATERIALIZED (FROM plan)
            SELECT count(*), sum(p.quota * amount), sum(q.quota * amount)
            FROM wh.events e LEFT JOIN p ON {CONDITION} JOIN p q ON q.key = e.key AND q.day = '1970-01-05'""",
    ],
)
def test_join_that_needs_further_rows_is_exact(cluster, client, oracle, sql):
    count_partitioned_uploads(cluster, client, oracle, sql)


def test_disabled_partitioning_sends_the_whole_upload(cluster, client, oracle):
    client.execute("SET splitplan_disabled_passes = 'partition_uploads'")
    assert count_partitioned_uploads(cluster, client, oracle, INNER_JOIN) == 0


def test_upload_stays_whole_if_its_parts_would_fill_the_disk_budget(start_cluster, tmp_path, oracle):
    disk_bytes = 1_000_000
    settings = {"row_cost_factor": 1000, "upload_memory_bytes": 1, "upload_disk_bytes": disk_bytes}
    cluster = start_cluster(*TWO_WORKER_OPTIONS, "--settings", write_settings(tmp_path, coordinator=settings))
    cluster.load_query("events", f"FROM ({EVENTS}) WHERE amount <> 5", "--create", "--partition-by", "time::DATE")
    # Each row has 8 bytes that do not compress. Both uploads fit the budget, but only the first with its parts.
    plan = "SELECT DATE '1969-12-20' + (i % 24)::INTEGER AS day, hash(i) AS noise FROM range({}) source(i)"
    sql = "SELECT bit_xor(hash(id + noise::HUGEINT)) FROM wh.events JOIN ({}) ON time::DATE = day AND id % 1000 = 0"
    with cluster.connect_client(threads=1) as client:
        for share, expected_count in ((0.05, 1), (0.6, 0)):
            upload = plan.format(int(share * disk_bytes / 8))
            assert count_partitioned_uploads(cluster, client, oracle, sql.format(upload)) == expected_count


def test_repeated_task_reads_the_part_of_its_first_worker(cluster, client, oracle):
    pid = cluster.get_pid("worker-1")
    os.kill(pid, signal.SIGSTOP)
    try:
        assert count_partitioned_uploads(cluster, client, oracle, INNER_JOIN) == 1
    finally:
        os.kill(pid, signal.SIGCONT)
    assert get_last_query(client)["retry_count"] > 0


def test_update_by_a_partitioned_upload_conflicts_only_with_a_matching_row(cluster, client, oracle):
    client.execute(
        """CREATE TABLE wh.target AS FROM wh.events LIMIT 0; ALTER TABLE wh.target SET PARTITIONED BY (time::DATE);
        ALTER TABLE wh.target SET SORTED BY (key); INSERT INTO wh.target FROM wh.events"""
    )
    oracle.execute("CREATE OR REPLACE TABLE wh.target AS FROM wh.events")
    update = f"UPDATE wh.target e SET amount = amount + 1 FROM plan p WHERE {CONDITION}"
    matching_row = "INSERT INTO wh.target VALUES (-1, -50, 0, '1969-12-18')"
    other_row = "INSERT INTO wh.target VALUES (-2, -51, 0, '1969-12-18')"
    initial_count = count_coordinator_uses(cluster, "partition_uploads")
    with cluster.connect_client() as other_client:
        client.execute(f"BEGIN; {update}")
        other_client.execute(matching_row)
        with pytest.raises(duckdb.Error, match="COMMIT_CONFLICT"):
            client.execute("COMMIT")
        client.execute(f"BEGIN; {update}")
        other_client.execute(other_row)
        client.execute("COMMIT")
    assert count_coordinator_uses(cluster, "partition_uploads") > initial_count
    oracle.execute(f"{matching_row}; {update}; {other_row}")
    count_partitioned_uploads(cluster, client, oracle, "SELECT count(*), sum(hash(id, amount)) FROM wh.target")
