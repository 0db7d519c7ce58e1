"""An interrupt of an outer join or a PIVOT's label check must cancel its remote work and release its pin (I2, S6)."""

import concurrent.futures

import duckdb
import pytest

from harness.cluster import wait_until

LIMITS = "SET threads = 2; SET memory_limit = '4GB'; SET max_temp_directory_size = '1GB'"
# 10^9 hashes, which take minutes.
DAYS_SQL = "SELECT a.day FROM wh.days a, wh.days b, wh.days c WHERE md5(a.id || '-' || b.id || c.id) = 'x'"


@pytest.mark.parametrize("day_text", ["14 Mar 2026", pytest.param("2026-03-14", id="control")])
def test_interrupt_cancels_query_and_releases_pin(start_cluster, tmp_path, day_text):
    cluster, path = start_cluster("--workers", 1, "--worker-threads", 1), tmp_path / "plan.csv"
    cluster.create_table("days", "SELECT i::INT AS id, DATE '2026-03-14' AS day FROM range(1000) t(i)")
    path.write_text("plan_id,closed_on\n" + "".join(f"{index},{day_text}\n" for index in range(20_000)))
    token = cluster.create_token("analyst")
    connection = cluster.connect(token).execute(LIMITS)
    sql = f"SELECT closed_on FROM '{path}' LEFT JOIN ({DAYS_SQL}) ON day = closed_on"
    assert_interrupt_ends_query(cluster, token, connection, lambda: connection.execute(sql).fetchall())


def test_interrupt_cancels_pivot_label_check(start_cluster):
    cluster = start_cluster("--workers", 1, "--worker-threads", 1)
    cluster.create_table("days", "SELECT 0 AS id, DATE '2026-03-14' AS day")
    token = cluster.create_token("analyst")
    connection = cluster.connect(token).execute(LIMITS)
    relation = connection.sql(f"PIVOT ({DAYS_SQL} OR a.id = 0) ON day")
    cluster.load_query("days", "SELECT i::INT AS id, DATE '2026-03-14' AS day FROM range(1000) t(i)")
    assert_interrupt_ends_query(cluster, token, connection, relation.fetchall)


def assert_interrupt_ends_query(cluster, token, connection, fetch_rows):
    cluster.wait_until_idle()
    observer = cluster.connect(token).execute(LIMITS)

    def list_queries():
        return observer.execute("FROM splitplan_queries()").fetchall()

    with concurrent.futures.ThreadPoolExecutor() as executor:
        result = executor.submit(fetch_rows)
        wait_until(list_queries)
        connection.interrupt()
        with pytest.raises(duckdb.InterruptException):
            result.result()
    connection.close()
    wait_until(lambda: not list_queries(), timeout_seconds=15)
    wait_until(lambda: "user:analyst" not in cluster.run_command("pins").stdout, timeout_seconds=15)
