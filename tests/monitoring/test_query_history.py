"""The query history: its content, privacy, bound and durability."""

import json

import duckdb
import pytest

from harness.bucket import Bucket
from harness.cluster import connect_warehouse, get_last_query, run_cluster, wait_until

SALES_SQL = """
    SELECT i AS sale_id, (i % 1000)::INTEGER AS store_id, ['web', 'shop', 'phone'][i % 3 + 1] AS channel,
           i % 7 AS quantity, 'receipt-' || i AS receipt, DATE '2026-01-01' + (i % 90)::INTEGER AS sold_on
    FROM range(50000) r(i)"""
LOCAL_SQL = """
    CREATE TYPE secret_type AS ENUM ('secret-label', 'secret-other');
    CREATE TABLE secret_table AS
    SELECT i::INTEGER AS store_id, 'secret-value-' || i AS secret_column, 918273645 + i AS secret_number,
           'secret-label'::secret_type AS secret_enum, {secret_field: i} AS secret_struct
    FROM range(10) r(i)"""
PRIVATE_QUERIES = [
    "SELECT count(*) FROM wh.sales WHERE channel IN ('web', 'secret-channel') OR receipt = 'receipt-4242'",
    "SELECT sum(quantity + 918273645) AS secret_alias FROM wh.sales WHERE receipt LIKE 'secret%' -- secret comment",
    "SELECT count(*) FROM wh.sales JOIN secret_table ON sale_id = secret_number OR receipt = secret_column",
    "SELECT count(*) FROM wh.sales WHERE sale_id < (SELECT min(secret_number) FROM secret_table)",
    "SELECT max(secret_enum || receipt), sum(secret_struct.secret_field * quantity) "
    "FROM wh.sales JOIN secret_table USING (store_id)",
    "SELECT max({secret_field: quantity}), count(TRY_CAST(channel AS secret_type)) FROM wh.sales",
    "SELECT string_agg(channel, 'secret'), max(strftime(sold_on, 'secret %Y')) FROM wh.sales WHERE sale_id < 9",
    "WITH secret_cte AS MATERIALIZED (SELECT channel, count(*) AS secret_count FROM wh.sales GROUP BY 1) "
    "FROM secret_cte a JOIN secret_cte b USING (secret_count) LIMIT 918273645",
    "SELECT max(x) FROM (SELECT lag(receipt, 1, 'secret-default') OVER (ORDER BY sale_id) AS x FROM wh.sales)",
    "SELECT count(*) FROM wh.sales WHERE len(list_filter([receipt], secret_lambda -> secret_lambda > 'secret')) > 0",
]
PRIVATE_TEXTS = [b"secret", b"918273645", b"receipt-4242"]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with run_cluster(tmp_path_factory.mktemp("cluster"), "--workers", 1, "--coordinators", 2) as running_cluster:
        running_cluster.load_query("sales", SALES_SQL, "--create")
        yield running_cluster


def run_query(connection, sql):
    connection.execute(sql).fetchall()
    return get_last_query(connection)["query_id"]


def read_history(connection):
    rows = connection.execute("SELECT * EXCLUDE (started_at) FROM splitplan_query_history()").fetchall()
    return {row[0]: dict(zip((column[0] for column in connection.description), row, strict=True)) for row in rows}


def read_pages(cluster):
    """Stops and starts the cluster first, so that every record is stored and no page is being replaced."""
    cluster.stop_processes()
    cluster.start_processes()
    bucket = Bucket(cluster)
    return {key: bucket.get_object(key) for key in bucket.list_keys() if key.startswith("query_history/")}


def test_record_describes_the_query_and_its_plan(client):
    client.execute("CREATE TABLE stores AS SELECT i::INTEGER AS store_id, i % 3 AS region FROM range(10) r(i)")
    query_id = run_query(
        client,
        """SELECT region, date_trunc('month', sold_on), sum(quantity) FROM wh.sales JOIN stores USING (store_id)
           WHERE channel = 'web' AND sold_on >= DATE '2026-02-01' GROUP BY ALL""",
    )
    statistics = get_last_query(client)
    record = read_history(client)[query_id]
    assert (record["error_code"], record["row_count"]) == (None, statistics["rows_downloaded"])
    for name in ("snapshot_id", "cpu_microseconds", "rows_scanned"):
        assert record[name] == statistics[name]
    assert record["critical_path"]["planning_microseconds"] > 0
    assert json.loads(record["profile"])["stages"][0]["table_name"] == "sales"

    operators = {operator["name"]: operator for operator in record["operators"]}
    table, upload = operators["REMOTE_SCAN"]["alias"], operators["INPUT"]["alias"]
    assert operators["REMOTE_SCAN"]["table_name"] == "sales"
    assert set(operators["FILTER"]["expressions"]) == {f"({table}.channel = 'web')", f"({table}.sold_on >= ?)"}
    (condition,) = operators["COMPARISON_JOIN"]["expressions"]
    assert set(condition.strip("()").split(" = ")) == {f"{table}.store_id", f"{upload}.c0"}
    assert operators["AGGREGATE"]["expressions"] == [f"sum({table}.quantity)"]
    assert f"date_trunc('month', {table}.sold_on)" in operators["AGGREGATE"]["groups"]


def test_history_bucket_and_logs_hold_no_private_value(cluster):
    with cluster.connect_client(threads=2) as client:
        client.execute(LOCAL_SQL)
        query_ids = [run_query(client, prefix + sql) for sql in PRIVATE_QUERIES for prefix in ("", "EXPLAIN ANALYZE ")]
        client.execute("SELECT count(*) FROM wh.sales WHERE receipt = ?", ["secret-parameter"]).fetchall()
        with pytest.raises(duckdb.Error, match="secret-value"):
            client.execute(
                "SELECT sum((secret_column || channel)::INT) FROM wh.sales JOIN secret_table USING (store_id)"
            )
        failed_query_id = get_last_query(client)["query_id"]
        history = read_history(client)
    assert history[failed_query_id]["error_code"] == "QUERY_FAILED"
    assert all("REMOTE_SCAN" in history[query_id]["plan"] for query_id in [*query_ids, failed_query_id])
    assert "'web'" in history[query_ids[0]]["plan"]

    pages = read_pages(cluster)
    assert failed_query_id.encode() in b"".join(pages.values())
    logs = {path: path.read_bytes() for path in cluster.data_directory.rglob("*.log")}
    assert any(failed_query_id.encode() in content for content in logs.values())
    for name, content in {"history": str(history).encode(), **pages, **logs}.items():
        assert [text for text in PRIVATE_TEXTS if text in content] == [], name


def test_users_see_their_own_queries_from_every_coordinator_after_a_restart(cluster):
    tokens = {user: cluster.create_token(user) for user in ("ada", "bob")}
    configs = [json.loads(path.read_text()) for path in cluster.data_directory.glob("coordinator-*/config.json")]
    query_ids = {user: set() for user in tokens}
    for user, token in tokens.items():
        for config in configs:
            with connect_warehouse(config["coordinator"]["client_address"], token, threads=1) as client:
                query_ids[user].add(run_query(client, "SELECT sum(quantity) FROM wh.sales"))

    def check_history():
        for user, token in tokens.items():
            with connect_warehouse(cluster.endpoint, token, threads=1) as client:
                assert set(read_history(client)) == query_ids[user]
        with cluster.connect_client(threads=1) as admin:
            assert set(read_history(admin)) >= query_ids["ada"] | query_ids["bob"]

    check_history()
    read_pages(cluster)
    cluster.run_command("gc", "--retention", 0)
    check_history()


def test_stored_records_survive_a_crash_and_a_corrupt_page(cluster):
    bucket = Bucket(cluster)
    old_keys = set(read_pages(cluster))
    with cluster.connect_client(threads=1) as client:
        query_id = run_query(client, "SELECT max(receipt) FROM wh.sales WHERE quantity > 3")
    wait_until(lambda: {key for key in bucket.list_keys() if key.startswith("query_history/")} - old_keys)
    bucket.put_object("query_history/09999999999999999999-page-7", b"corrupt")
    for name in ("coordinator-0", "coordinator-1"):
        cluster.kill_process(name)
    cluster.start_processes()
    with cluster.connect_client(threads=1) as client:
        assert query_id in read_history(client)


def test_history_keeps_the_newest_records_in_few_objects(tmp_path):
    capacity_bytes = 12000
    settings_path = tmp_path / "settings.json"
    settings_path.write_text(json.dumps({"coordinator": {"query_history_bytes": capacity_bytes}}))
    with run_cluster(tmp_path / "cluster", "--workers", 1, "--settings", settings_path) as cluster:
        cluster.load_query("sales", SALES_SQL, "--create")
        query_ids = []
        for _ in range(3):
            with cluster.connect_client(threads=1) as client:
                query_ids += [run_query(client, "SELECT sum(quantity) FROM wh.sales") for _ in range(60)]
            pages = read_pages(cluster)
        assert len(pages) < 20
        assert sum(map(len, pages.values())) < 2 * capacity_bytes
        with cluster.connect_client(threads=1) as client:
            kept_ids = list(read_history(client))
        assert query_ids[0] not in kept_ids
        assert kept_ids[-5:] == query_ids[-5:]
