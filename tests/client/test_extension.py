"""The extension's session behavior: ATTACH, snapshots, schema changes, round trips, cancellation and failover."""

import signal
import subprocess
import threading

import duckdb
import pytest

from harness.catalog import wait_for_client_lease_renewals
from harness.cluster import EXTENSION_PATH, connect_warehouse, get_last_query, run_cluster, wait_until
from harness.proxy import CountingProxy

ROWS_SQL = "SELECT i AS id, i % 10 AS bucket, 'row-' || i AS name FROM range(100) r(i)"


@pytest.fixture
def table(cluster, request):
    """A new remote table with 100 rows, created before any client of the test attaches."""
    name = f"t{abs(hash(request.node.name))}"
    cluster.load_query(name, ROWS_SQL, "--create")
    return name


@pytest.fixture(scope="module")
def large_table(cluster):
    cluster.load_query("large", "SELECT i AS id, md5(i::VARCHAR) AS code FROM range(3000000) r(i)", "--create")
    return "large"


def count_rows(connection, table, at_clause=""):
    return connection.execute(f"SELECT count(*) FROM wh.{table} {at_clause}").fetchall()[0][0]


def test_stock_shell_attaches_through_the_environment(cluster, table):
    sql = f"""LOAD '{EXTENSION_PATH}'; ATTACH 'splitplan:' AS wh; USE wh;
              SELECT sum(id) FROM {table} JOIN range(4) r(id) USING (id);
              SELECT name FROM (SHOW TABLES) WHERE name = '{table}'"""
    command = ["duckdb", "-unsigned", "-csv", "-noheader", "-c", sql]
    output = subprocess.check_output(command, env=cluster.get_environment(), text=True)
    assert output.split() == ["6", table]


@pytest.mark.parametrize(
    ("sql", "code"),
    [
        ("ATTACH 'splitplan:{endpoint}' AS other (TOKEN 'wrong')", "UNAUTHENTICATED"),
        ("ATTACH 'splitplan:{endpoint}' AS other (PASSWORD 'x')", "INVALID_ARGUMENT"),
        ("FROM splitplan_snapshots('memory')", "INVALID_ARGUMENT"),
        ("SET splitplan_upload_policy = 'none'", "INVALID_ARGUMENT"),
        ("SET splitplan_max_download_bytes = NULL", "INVALID_ARGUMENT"),
        ("FROM wh.{table} AT (VERSION => -1)", "INVALID_ARGUMENT"),
        ("FROM wh.{table} AT (TIMESTAMP => 'soon')", "INVALID_ARGUMENT"),
        ("FROM wh.{table} AT (VERSION => 1000000)", "SNAPSHOT_NOT_FOUND"),
        ("FROM splitplan_scan()", "UNSUPPORTED"),
        ("PRAGMA disable_optimizer; FROM wh.{table}", "UNSUPPORTED"),
        ("INSERT INTO wh.{table} FROM wh.{table} RETURNING id", "UNSUPPORTED"),
        ("ALTER TABLE wh.{table} ALTER id SET NOT NULL", "UNSUPPORTED"),
        ("CREATE UNIQUE INDEX by_id ON wh.{table} (id)", "UNSUPPORTED"),
        ("CREATE TABLE wh.other (id INTEGER PRIMARY KEY)", "UNSUPPORTED"),
        ("CREATE VIEW wh.other AS SELECT 1", "UNSUPPORTED"),
        ("CREATE SCHEMA wh.other", "UNSUPPORTED"),
    ],
)
def test_refused_statement_leaves_the_session_usable(cluster, large_table, client, sql, code):
    with pytest.raises(duckdb.Error, match=code):
        client.execute(sql.format(endpoint=cluster.endpoint, table=large_table)).fetchall()
    client.execute("PRAGMA enable_optimizer")
    assert count_rows(client, large_table) == 3000000


def test_warm_query_takes_one_round_trip_and_omits_its_upload(table, client, tmp_path):
    client.execute(f"COPY (SELECT hash(i) % 1000000 AS id FROM range(1000000) r(i)) TO '{tmp_path}/keys.csv'")
    statistics = []
    for _ in range(3):
        client.execute(f"SELECT sum(bucket) FROM wh.{table} JOIN '{tmp_path}/keys.csv' USING (id)").fetchall()
        statistics.append(get_last_query(client))
    assert [entry["round_trip_count"] for entry in statistics] == [1, 1, 1]
    assert [entry["bytes_uploaded"] < 4096 for entry in statistics] == [False, True, True]


def test_encoded_input_is_reused_only_while_it_is_valid(table, client, tmp_path):
    def fetch_values(expression):
        sql = f"""SELECT value FROM wh.{table}
                  JOIN (SELECT id, {expression} AS value FROM '{tmp_path}/labels.csv') USING (id)"""
        return {client.execute(sql).fetchall()[0][0] for _ in range(4)}

    for label in ("a", "b"):
        (tmp_path / "labels.csv").write_text(f"id,label,other\n1,{label},x\n")
        assert [fetch_values(column) for column in ("label", "other")] == [{label}, {"x"}]
    for time_zone, hour in (("UTC", 0), ("Asia/Tokyo", 9)):
        client.execute(f"SET TimeZone = '{time_zone}'")
        assert fetch_values("hour(to_timestamp(id))") == {hour}
    counter = iter(range(100))
    client.create_function("next_number", lambda _: next(counter), ["BIGINT"], "BIGINT")
    for expression in ("next_number(id)", "random()", "list_transform([id], x -> x + random())[1]"):
        assert len(fetch_values(expression)) == 4


def test_transaction_reads_one_snapshot(cluster, table, client):
    client.execute("BEGIN")
    assert count_rows(client, table) == 100
    snapshot_id = cluster.load_query(table, ROWS_SQL)["snapshot_id"]
    cluster.run_command("table", "add-column", table, "extra", "INTEGER")
    assert len(client.execute(f"FROM wh.{table}").fetchall()) == 100
    assert len(client.description) == 3
    assert get_last_query(client)["snapshot_id"] < snapshot_id
    client.execute("COMMIT")
    assert count_rows(client, table) == 200


def test_transaction_on_a_local_file_does_not_pin(cluster, table, client, tmp_path):
    (tmp_path / "ids.csv").write_text("id\n1\n")
    client.execute(f"SET search_path = 'memory.main,wh.main'; BEGIN; FROM '{tmp_path}/ids.csv'").fetchall()
    cluster.load_query(table, ROWS_SQL)
    assert count_rows(client, table) == 200


def test_local_input_larger_than_the_memory_limit_spills(cluster, table, tmp_path):
    keys = "SELECT hash(range % 5000 + 1) * (range > 0)::UBIGINT AS id FROM range(8000000)"
    with cluster.connect_client(threads=2, memory_limit="32MB", temp_directory=str(tmp_path / "spill")) as connection:
        assert connection.execute(f"SELECT count(*) FROM wh.{table} JOIN ({keys}) USING (id)").fetchall() == [(1,)]
        assert (tmp_path / "spill").exists()


def test_pin_is_renewed_until_commit(tmp_path):
    with run_cluster(tmp_path, "--workers", 1, "--lease-ttl", 20) as cluster:
        cluster.load_query("pinned", ROWS_SQL, "--create")
        with cluster.connect_client() as connection:
            assert count_rows(connection.execute("BEGIN"), "pinned") == 100
            at_clause = f"AT (VERSION => {get_last_query(connection)['snapshot_id']})"
            cluster.run_command("table", "drop", "pinned")
            wait_for_client_lease_renewals(cluster)
            cluster.run_command("gc", "--retention", 0)
            assert connection.execute("SELECT max(lower(name)) FROM wh.pinned").fetchall() == [("row-99",)]
            connection.execute("COMMIT")

            def is_snapshot_collected():
                cluster.run_command("gc", "--retention", 0)
                return cluster.run_command("sql", "-c", f"FROM wh.pinned {at_clause}", check=False).returncode != 0

            wait_until(is_snapshot_collected)


@pytest.mark.parametrize("is_prepared", [False, True])
def test_transaction_pins_snapshot_of_at_clause(tmp_path, is_prepared):
    with run_cluster(tmp_path, "--workers", 1) as cluster, cluster.connect_client() as connection:
        snapshot_id = cluster.load_query("pinned", ROWS_SQL, "--create")["snapshot_id"]
        cluster.run_command("table", "drop", "pinned")
        sql = statement = f"SELECT max(lower(name)) FROM wh.pinned AT (VERSION => {snapshot_id})"
        if is_prepared:
            connection.execute(f"PREPARE past_name AS {sql}")
            statement = "EXECUTE past_name"
        assert connection.execute("BEGIN").execute(statement).fetchall() == [("row-99",)]
        for _ in range(2):
            cluster.run_command("gc", "--retention", 0)
        assert connection.execute(statement).fetchall() == [("row-99",)]
        connection.execute("COMMIT")

        def is_snapshot_collected():
            cluster.run_command("gc", "--retention", 0)
            return cluster.run_command("sql", "-c", sql, check=False).returncode != 0

        wait_until(is_snapshot_collected)


def test_prepared_statement_pins_each_execution(cluster, table, client):
    client.execute(f"PREPARE row_count AS SELECT count(*) FROM wh.{table}")
    assert client.execute("EXECUTE row_count").fetchall() == [(100,)]
    cluster.load_query(table, ROWS_SQL)
    cluster.run_command("table", "add-column", table, "extra", "INTEGER")
    assert client.execute("EXECUTE row_count").fetchall() == [(200,)]


def test_time_travel_by_timestamp(cluster, table, client):
    snapshot_id = cluster.load_query(table, ROWS_SQL)["snapshot_id"]
    client.execute("SET TimeZone = 'Asia/Tokyo'")
    sql = f"SELECT committed_at::TIMESTAMP FROM splitplan_snapshots('wh') WHERE snapshot_id = {snapshot_id}"
    ((local_time,),) = client.execute(sql).fetchall()
    client.execute(f"PREPARE current_count AS SELECT count(*) FROM wh.{table} AT (TIMESTAMP => now())")
    cluster.load_query(table, ROWS_SQL)
    assert count_rows(client, table, f"AT (TIMESTAMP => '{local_time}')") == 200
    assert count_rows(client, table, f"AT (TIMESTAMP => TIMESTAMP '{local_time}' - INTERVAL 1 MICROSECOND)") == 100
    assert client.execute("EXECUTE current_count").fetchall() == [(300,)]
    assert count_rows(client.execute("BEGIN"), table) == 300
    cluster.load_query(table, ROWS_SQL)
    assert count_rows(client, table, "AT (TIMESTAMP => DATE '2999-01-01')") == 300


def test_time_travel_to_listed_snapshots(cluster, table, client):
    cluster.load_query(table, ROWS_SQL, "--batch-id", table)
    sql = "SELECT snapshot_id, added_row_count FROM splitplan_snapshots('wh') WHERE batch_id = ?"
    ((snapshot_id, added_row_count),) = client.execute(sql, [table]).fetchall()
    assert added_row_count == 100
    assert count_rows(client, table, f"AT (VERSION => {snapshot_id - 1})") == 100
    difference = f"FROM wh.{table} EXCEPT ALL FROM wh.{table} AT (VERSION => {snapshot_id - 1})"
    assert len(client.execute(difference).fetchall()) == 100


@pytest.mark.parametrize("method", ["execute", "sql"])
@pytest.mark.parametrize(
    ("sql", "expected_row"),
    [
        ("SELECT * FROM wh.{} WHERE id = 1", (1, 1, "row-1", None)),
        ("SELECT extra FROM wh.{} WHERE id = 1", (None,)),
        ("SELECT name FROM wh.{} WHERE id = 1", ("row-1",)),
        ("SELECT count(*) FROM (DESCRIBE wh.{})", (4,)),
    ],
)
def test_statement_is_rebound_after_add_column(cluster, table, client, method, sql, expected_row):
    cluster.run_command("table", "add-column", table, "extra", "INTEGER")
    assert getattr(client, method)(sql.format(table)).fetchall() == [expected_row]


def test_plan_is_never_run_on_a_schema_that_changes_its_meaning(cluster, table, client):
    cluster.run_command("table", "add-column", table, "extra", "INTEGER")
    sql = f"SELECT * EXCLUDE (name) FROM wh.{table} WHERE id = 1"
    with pytest.raises(duckdb.Error, match="SCHEMA_CHANGED"):
        client.execute(sql).fetchall()
    assert client.execute(sql).fetchall() == [(1, 1, None)]


def test_created_replaced_and_dropped_tables(cluster, client):
    cluster.load_query("replaced", ROWS_SQL, "--create")
    assert count_rows(client, "REPLACED") == 100
    cluster.run_command("table", "drop", "replaced")
    cluster.load_query("replaced", f"{ROWS_SQL} LIMIT 7", "--create")
    assert count_rows(client, "replaced") == 7
    cluster.run_command("table", "drop", "replaced")
    with pytest.raises(duckdb.Error, match="replaced"):
        count_rows(client, "replaced")
    with pytest.raises(duckdb.CatalogException):
        count_rows(client, "replaced")


def test_join_of_two_attached_warehouses(cluster, table, client):
    client.execute(f"ATTACH 'splitplan:{cluster.endpoint}' AS other (TOKEN '{cluster.token}')")
    sql = f"SELECT count(*), max(b.name) FROM wh.{table} a JOIN other.{table} b USING (bucket)"
    assert client.execute(sql).fetchall() == [(1000, "row-99")]
    client.execute("DETACH other")


def test_result_streams_with_backpressure(large_table, client):
    assert len(client.execute(f"SELECT code FROM wh.{large_table}").fetchmany(10)) == 10
    assert 0 < get_last_query(client)["rows_downloaded"] < 1000000


@pytest.mark.parametrize("thread_count", [1, 4])
@pytest.mark.parametrize("uses_signal", [False, True])
@pytest.mark.parametrize(("method", "prefix"), [("execute", ""), ("sql", ""), ("execute", "CREATE TABLE copied AS")])
def test_interrupt_cancels_a_running_query(cluster, large_table, client, method, prefix, thread_count, uses_signal):
    sql = f"{prefix} SELECT max(hash(id, range)) FROM wh.{large_table}, range(1000000)"

    def interrupt_running_query():
        wait_until(lambda: client.execute("FROM splitplan_queries()").fetchall())
        if uses_signal:
            signal.raise_signal(signal.SIGINT)
        else:
            connection.interrupt()

    cluster.wait_until_idle()
    signal.signal(signal.SIGINT, signal.default_int_handler)
    with cluster.connect_client(threads=thread_count) as connection:
        thread = threading.Thread(target=interrupt_running_query)
        thread.start()
        with pytest.raises((duckdb.InterruptException, RuntimeError), match=r"(?i)interrupt"):
            getattr(connection, method)(sql).fetchall()
        thread.join()
        cluster.wait_until_idle()
        assert count_rows(connection, large_table) == 3000000


def test_relation_is_bound_after_a_failed_query(table, client):
    with pytest.raises(duckdb.Error, match="QUERY_FAILED"):
        client.sql(f"SELECT name::INTEGER FROM wh.{table}").fetchall()
    assert client.sql(f"SELECT count(*) FROM wh.{table}").fetchall() == [(100,)]


def test_query_restarts_after_its_connection_fails(cluster, large_table):
    keys = "SELECT (hash(range) >> 1)::BIGINT * (range > 0)::INTEGER AS id FROM range(1500000)"
    with CountingProxy(cluster.endpoint) as proxy, connect_warehouse(proxy.endpoint, cluster.token) as connection:
        proxy.call_after_upload(100000, proxy.drop_connections)
        assert connection.execute(f"SELECT id FROM wh.{large_table} JOIN ({keys}) USING (id)").fetchall() == [(0,)]
        assert get_last_query(connection)["retry_count"] >= 1


def test_sorted_result_resumes_after_its_connection_fails(cluster, large_table):
    with CountingProxy(cluster.endpoint) as proxy, connect_warehouse(proxy.endpoint, cluster.token) as connection:
        rows = connection.execute(f"SELECT code FROM wh.{large_table} ORDER BY code").fetchmany(10)
        proxy.drop_connections()
        rows += connection.fetchall()
        assert get_last_query(connection)["retry_count"] >= 1
    assert len(set(rows)) == len(rows) == 3000000
    assert rows == sorted(rows)
