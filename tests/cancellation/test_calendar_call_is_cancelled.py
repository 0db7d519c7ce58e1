"""I2: a slow call inside one of ICU's calendars is cancelled like any other."""

import duckdb
import pytest

from harness.processes import kill_processes, measure_cpu_seconds


@pytest.fixture
def small_cluster(start_cluster):
    cluster = start_cluster("--workers", 1, "--worker-threads", 1, "--worker-memory", "512MiB")
    cluster.create_table("customers", "SELECT i AS id FROM range(2000) t(i)")
    yield cluster
    kill_processes(cluster.list_pids("worker"))


def run_until_timeout(cluster, calendar, sql):
    connection = cluster.connect()
    connection.execute(f"SET Calendar = '{calendar}'; SET splitplan_statement_timeout_seconds = 1")
    with pytest.raises(duckdb.Error, match="statement timeout"):
        connection.execute(sql).fetchall()


def is_worker_idle(cluster):
    return measure_cpu_seconds(cluster.list_pids("worker"), 1) < 0.05


@pytest.mark.parametrize("calendar", ["hebrew", "islamic-umalqura"])
def test_many_slow_rows_stop_after_timeout(small_cluster, calendar):
    """Each row takes tens of milliseconds, and all rows are in one chunk."""
    call = "date_sub('month', to_timestamp(id), TIMESTAMPTZ '290000-01-01')"
    run_until_timeout(small_cluster, calendar, f"SELECT sum({call}) FROM wh.customers")
    assert any(is_worker_idle(small_cluster) for _ in range(20))


def test_results_equal_duckdb(small_cluster):
    sql = """
        SELECT year(t), t::VARCHAR, t::DATE, (t + INTERVAL 1 MONTH)::VARCHAR, date_part(['year', 'month'], t),
               strftime(t, '%Y-%m'), len(range(t, t + INTERVAL 3 DAY, INTERVAL 1 DAY)),
               TRY_CAST(if(id = 3, 'x', '1440-01-0' || id) AS TIMESTAMPTZ)::VARCHAR, TRY(year(t + to_years(id * 30)))
        FROM (SELECT id, to_timestamp(nullif(id, 2) * 9e6) AS t FROM wh.customers WHERE id < 50) ORDER BY id"""
    expected_rows, rows = (
        connection.execute("SET Calendar = 'islamic-umalqura'; SET TimeZone = 'UTC'").execute(sql).fetchall()
        for connection in (small_cluster.connect_oracle(), small_cluster.connect())
    )
    assert rows == expected_rows
