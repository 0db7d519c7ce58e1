"""An outer join with a CSV file and a PIVOT's label check must obey the settings of their session (PA3, I7)."""

import duckdb
import pytest

from harness.cluster import wait_until

LIMITS = "SET threads = 2; SET memory_limit = '4GB'; SET max_temp_directory_size = '1GB'"
DAY_TEXTS = ["14 Mar 2026", pytest.param("2026-03-14", id="control")]
JOIN_SQL = "SELECT closed_on FROM '{path}' LEFT JOIN ({days}) ON day = closed_on LIMIT 1"


@pytest.fixture(scope="module")
def warehouse(small_cluster):
    sql = "SELECT i::INT AS id, i * 1.5::DOUBLE AS kg, DATE '2026-03-14' AS day FROM range(1000) t(i)"
    small_cluster.create_table("shipments", sql)
    return small_cluster


def write_plan(tmp_path, day_text):
    path = tmp_path / "plan.csv"
    path.write_text("plan_id,closed_on\n" + "".join(f"{index},{day_text}\n" for index in range(20_000)))
    return path


def connect_new_user(cluster, user_name):
    return cluster.connect(cluster.create_token(user_name)).execute(LIMITS)


def list_history(cluster, connection, column_name):
    """Returns `column_name` of the user's earlier calls. A last query marks the end of the history."""
    cluster.wait_until_idle()
    connection.execute("RESET splitplan_statement_timeout_seconds; SELECT id FROM wh.shipments LIMIT 777").fetchall()
    wait_until(lambda: connection.execute("FROM splitplan_query_history() WHERE row_count = 777").fetchall())
    sql = f"SELECT {column_name} FROM splitplan_query_history() WHERE row_count IS DISTINCT FROM 777"
    return [value for (value,) in connection.execute(sql).fetchall()]


@pytest.mark.parametrize("day_text", DAY_TEXTS)
def test_keys_only_uploads_nothing(warehouse, tmp_path, day_text):
    connection = connect_new_user(warehouse, f"policy_{len(day_text)}")
    connection.execute("CREATE TABLE rates AS SELECT range::INT AS id, range * 7.25::DOUBLE AS rate FROM range(5)")
    connection.execute("SET SESSION splitplan_upload_policy = 'keys_only'")
    days_sql = "SELECT day FROM wh.shipments JOIN rates USING (id) WHERE kg * rate > 3"
    with pytest.raises(duckdb.Error, match="UPLOAD_POLICY_VIOLATION"):
        connection.execute(JOIN_SQL.format(path=write_plan(tmp_path, day_text), days=days_sql)).fetchall()
    assert sum(list_history(warehouse, connection, "bytes_uploaded")) == 0


@pytest.mark.parametrize("day_text", DAY_TEXTS)
def test_statement_timeout_cancels_remote_work(warehouse, tmp_path, day_text):
    """The side needs minutes of CPU time, so a remote call that succeeds has outlived the timeout."""
    connection = connect_new_user(warehouse, f"timeout_{len(day_text)}")
    connection.execute("SET splitplan_statement_timeout_seconds = 0.5")
    days_sql = """SELECT a.day FROM wh.shipments a, wh.shipments b, wh.shipments c
                  WHERE md5(a.id || '-' || b.id || c.id) = 'x'"""
    with pytest.raises(duckdb.Error, match="statement timeout"):
        connection.execute(JOIN_SQL.format(path=write_plan(tmp_path, day_text), days=days_sql)).fetchall()
    assert None not in list_history(warehouse, connection, "error_code")


def test_pivot_label_check_obeys_upload_policy(warehouse):
    warehouse.create_table("parcels", "SELECT i::INT AS id, i * 1.5::DOUBLE AS kg, i % 2 AS dock FROM range(1000) t(i)")
    connection = connect_new_user(warehouse, "pivot_policy")
    connection.execute("CREATE TABLE rates AS SELECT range::INT AS id, range * 7.25::DOUBLE AS rate FROM range(5)")
    relation = connection.sql("PIVOT (SELECT dock FROM wh.parcels JOIN rates USING (id) WHERE kg * rate > 3) ON dock")
    connection.execute("SET SESSION splitplan_upload_policy = 'keys_only'")
    warehouse.load_query("parcels", "SELECT 3 AS id, 9::DOUBLE AS kg, 7::BIGINT AS dock")
    # A label check that ran would find the new dock, and fail with SCHEMA_CHANGED.
    with pytest.raises(duckdb.Error, match="UPLOAD_POLICY_VIOLATION"):
        relation.fetchall()


def test_pivot_label_check_obeys_download_limit(warehouse):
    warehouse.create_table("labels", "SELECT 'a' AS label")
    connection = connect_new_user(warehouse, "pivot_limit")
    relation = connection.sql("PIVOT wh.labels ON label")
    connection.execute("SET SESSION splitplan_max_download_bytes = 1000")
    warehouse.load_query("labels", "SELECT md5(i::TEXT) AS label FROM range(1000) t(i)")
    with pytest.raises(duckdb.Error, match="DOWNLOAD_LIMIT_EXCEEDED"):
        relation.fetchall()


def test_pivot_label_check_obeys_statement_timeout(warehouse):
    warehouse.create_table("docks", "SELECT 0 AS id")
    connection = connect_new_user(warehouse, "pivot_timeout")
    relation = connection.sql("""PIVOT (SELECT a.id FROM wh.docks a, wh.docks b, wh.docks c
                                 WHERE md5(a.id || '-' || b.id || c.id) = 'x' OR a.id = 0) ON id""")
    connection.execute("SET SESSION splitplan_statement_timeout_seconds = 0.5")
    warehouse.load_query("docks", "SELECT i::INT AS id FROM range(1000) t(i)")
    with pytest.raises(duckdb.Error, match="statement timeout"):
        relation.fetchall()
    warehouse.wait_until_idle()
