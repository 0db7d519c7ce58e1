"""Profiles of remote plans, the CPU time of running tasks, and the statement timeout."""

import json
import re
import time
from concurrent.futures import ThreadPoolExecutor

import duckdb
import pytest

from harness.cluster import get_last_query, run_cluster, wait_until

SALES_SQL = "SELECT i AS sale_id, (i % 100)::INTEGER AS store_id, i % 7 AS quantity FROM range(300000) r(i)"
STORE_TOTALS = """
    SELECT region, sum(quantity) FROM wh.sales JOIN stores USING (store_id) WHERE sale_id % 2 = 0 GROUP BY ALL"""
# One task, which runs for hours.
ENDLESS_QUERY = """
    WITH RECURSIVE steps(n) AS (SELECT min(sale_id) FROM wh.sales UNION ALL SELECT n + 1 FROM steps WHERE n < 1e12)
    SELECT count(*) FROM steps JOIN wh.sales ON n = sale_id"""
CRITICAL_PATH_PARTS = ["upload", "admission", "pin", "planning", "queueing", "io", "cpu", "download"]
LAST_TASK_PARTS = ["dispatch", "queueing", "io", "cpu", "suspension", "delivery"]


@pytest.fixture(scope="module", autouse=True)
def load_sales(cluster):
    cluster.load_query("sales", SALES_SQL, "--create")


@pytest.fixture
def client(cluster):
    with cluster.connect_client(threads=2) as connection:
        yield connection.execute("CREATE TABLE stores AS SELECT i::INTEGER store_id, i % 3 region FROM range(10) r(i)")


def get_profile(connection, sql):
    connection.execute(f"EXPLAIN ANALYZE {sql}").fetchall()
    return connection.execute("FROM splitplan_last_profile()").df()


def test_profile_counts_the_rows_of_fused_operators(client):
    profile = get_profile(client, STORE_TOTALS)
    row_counts = profile.groupby("operator_name").row_count.sum()
    assert row_counts["SCAN"] == 30000
    assert row_counts["FUSED_FILTER"] == 15000
    assert 3 <= row_counts["FUSED_AGGREGATE"] < 100
    assert profile.row_count[1] == 3
    assert (profile[profile.operator_name.str.match("SCAN|FUSED|OUTPUT")].byte_count > 0).all()


def test_operator_cpu_time_is_part_of_its_stage(client):
    sql = "SELECT max(md5(a.sale_id::VARCHAR || b.quantity)) FROM wh.sales a JOIN wh.sales b USING (sale_id)"
    profile = get_profile(client, sql)
    is_stage = profile.operator_name.str.startswith("STAGE")
    stage_times = profile[is_stage].set_index("stage_id").cpu_microseconds
    operator_times = profile[~is_stage].groupby("stage_id").cpu_microseconds.sum()
    assert stage_times.sum() == get_last_query(client)["cpu_microseconds"]
    assert (operator_times <= stage_times[operator_times.index]).all()
    assert operator_times.sum() > stage_times.sum() / 2


def test_critical_path_is_within_the_latency(client):
    start_time = time.monotonic()
    details = get_profile(client, STORE_TOTALS).details[0]
    parts = {name: float(milliseconds) for name, milliseconds in re.findall(r"(\w+)=([\d.]+) ms", details)}
    assert list(parts) == CRITICAL_PATH_PARTS
    assert min(parts["planning"], parts["cpu"]) > 0
    assert sum(parts.values()) < 1000 * (time.monotonic() - start_time)


def test_stage_shows_when_its_workers_finished_and_what_the_last_waited_for(cluster, client):
    sql = "SELECT max(md5(a.sale_id::VARCHAR || b.quantity)) FROM wh.sales a JOIN wh.sales b USING (sale_id)"
    profile = get_profile(client, sql)
    worker_names = {process["name"] for process in cluster.processes if process["role"] == "worker"}
    stages = profile[profile.operator_name.str.startswith("STAGE")]
    assert len(stages) > 1
    for stage in stages.itertuples():
        times = {name: float(value) for name, value in re.findall(r"(\w+)[= ]([\d.]+) ms", stage.details)}
        assert 0 < times["half_finished"] <= times["p90_finished"] <= times["last_finished"]
        assert sum(times[f"last_{part}"] for part in LAST_TASK_PARTS) == pytest.approx(
            times["to"] - times["from"], abs=0.1
        )
        assert 0 < times["last_cpu"] <= times["last_worker_cpu"] <= stage.cpu_microseconds / 1000 + 0.01
        assert re.search(r"last_worker=([\w-]+)", stage.details)[1] in worker_names
    history_sql = (
        f"SELECT profile FROM splitplan_query_history() WHERE query_id = '{get_last_query(client)['query_id']}'"
    )
    [(history_profile,)] = wait_until(lambda: client.execute(history_sql).fetchall())
    assert {stage["tail"]["last_worker"] for stage in json.loads(history_profile)["stages"]} <= worker_names


def test_explain_analyze_shows_stages_and_operators(client):
    words = " ".join(re.findall(r"\w+", client.execute(f"EXPLAIN ANALYZE {STORE_TOTALS}").fetchone()[1]))
    for expected in (
        "CRITICAL_PATH",
        "STAGE 0",
        "FUSED_FILTER",
        "15 000 rows",
        "CPU",
        "Bytes",
        "p90_finished",
        *CRITICAL_PATH_PARTS,
    ):
        assert expected in words
    text = client.execute(f"EXPLAIN (ANALYZE, FORMAT JSON) {STORE_TOTALS}").fetchone()[1]
    assert "FUSED_AGGREGATE" in json.dumps(json.loads(text))


def test_only_a_profiled_statement_downloads_a_profile(client, tmp_path):
    client.execute(STORE_TOTALS).fetchall()
    assert get_last_query(client)["bytes_downloaded"] < 600
    assert client.execute("FROM splitplan_last_profile()").fetchall() == []
    client.execute(f"SET enable_profiling = 'json'; SET profiling_output = '{tmp_path}/profile.json'")
    client.execute(STORE_TOTALS).fetchall()
    assert "FUSED_FILTER" in (tmp_path / "profile.json").read_text()


def test_listing_includes_the_cpu_time_of_running_tasks(cluster, client):
    with ThreadPoolExecutor(1) as pool, cluster.connect_client(threads=1) as observer:
        future = pool.submit(client.execute, ENDLESS_QUERY)
        try:
            wait_until(lambda: observer.execute("FROM splitplan_queries() WHERE cpu_microseconds > 500000").fetchall())
        finally:
            client.interrupt()
        with pytest.raises(duckdb.InterruptException):
            future.result()


def test_statement_timeout_ends_a_query(cluster, client):
    client.execute("SET splitplan_statement_timeout_seconds = 0.5")
    with pytest.raises(duckdb.Error, match=r"LIMIT_EXCEEDED: .*splitplan_statement_timeout_seconds=0\.5"):
        client.execute(ENDLESS_QUERY)
    assert get_last_query(client)["retry_count"] == 0
    cluster.wait_until_idle()
    client.execute("RESET splitplan_statement_timeout_seconds")
    assert client.execute("SELECT sum(quantity) FROM wh.sales").fetchone() == (899997,)


def test_statement_timeout_ends_an_unread_result(cluster, client):
    client.execute("SET splitplan_statement_timeout_seconds = 4")

    def read_result_late():  # On a loaded machine, the timeout can also precede the first row.
        client.execute("SELECT md5(sale_id || '-' || unnest(range(10))) FROM wh.sales").fetchone()
        cluster.wait_until_idle()
        client.fetchall()

    with pytest.raises(duckdb.Error, match="splitplan_statement_timeout_seconds=4"):
        read_result_late()


@pytest.mark.parametrize("value", ["-1", "'nan'", "NULL"])
def test_invalid_statement_timeout_is_refused(client, value):
    with pytest.raises(duckdb.Error, match="INVALID_ARGUMENT"):
        client.execute(f"SET splitplan_statement_timeout_seconds = {value}")


def test_cluster_has_a_default_statement_timeout(tmp_path):
    settings_path = tmp_path / "settings.json"
    settings_path.write_text(json.dumps({"coordinator": {"statement_timeout_seconds": 1}}))
    with run_cluster(tmp_path / "cluster", "--workers", 1, "--settings", settings_path) as cluster:
        cluster.load_query("sales", SALES_SQL, "--create")
        with cluster.connect_client() as client:
            with pytest.raises(duckdb.Error, match="splitplan_statement_timeout_seconds=1;"):
                client.execute(ENDLESS_QUERY)
            client.execute("SET splitplan_statement_timeout_seconds = 2")
            with pytest.raises(duckdb.Error, match="splitplan_statement_timeout_seconds=2;"):
                client.execute(ENDLESS_QUERY)
