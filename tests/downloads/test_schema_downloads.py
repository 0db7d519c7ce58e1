"""A statement downloads only the schemas that it needs, and only an allow-listed statement reads remote rows."""

from concurrent.futures import ThreadPoolExecutor

import duckdb
import pytest

from harness.cluster import connect_warehouse, get_last_query
from harness.proxy import CountingProxy

WIDE_TABLE_COUNT = 24
WIDE_COLUMN_COUNT = 200
SCHEMA_BYTES = WIDE_COLUMN_COUNT * 20  # A lower bound for one wide table.


@pytest.fixture(scope="module", autouse=True)
def create_tables(cluster):
    columns = ", ".join(f"{index} AS column_name_{index}" for index in range(WIDE_COLUMN_COUNT))
    path = cluster.create_table("wide_0", f"SELECT {columns}")
    with ThreadPoolExecutor(4) as executor:
        table_names = [f"wide_{index}" for index in range(1, WIDE_TABLE_COUNT)]
        list(executor.map(lambda name: cluster.run_command("load", name, path, "--create"), table_names))
    cluster.create_table("shipments", "SELECT range AS id, md5(range::VARCHAR) AS code FROM range(100_000)")


@pytest.fixture
def proxy(cluster):
    with CountingProxy(cluster.endpoint) as counting_proxy:
        yield counting_proxy


@pytest.fixture
def counted_client(cluster, proxy):
    with connect_warehouse(proxy.endpoint, cluster.token) as connection:
        yield connection


def test_attach_downloads_a_bounded_number_of_schemas(counted_client, proxy):
    assert proxy.bytes_downloaded < 20 << 10
    assert len(counted_client.execute("SHOW TABLES FROM wh").fetchall()) == WIDE_TABLE_COUNT + 1


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT code FROM wh.shipments WHERE id = 7",
        "FROM wh.SHIPMENTS WHERE id = 7",
        "BEGIN; FROM wh.shipments WHERE id = 7",
        "FROM wh.shipments AT (TIMESTAMP => now()) WHERE id = 7",
        "SELECT count(*) FROM (DESCRIBE wh.shipments)",
    ],
)
def test_lookup_downloads_no_other_schema(counted_client, proxy, sql):
    proxy.reset_counters()
    assert len(counted_client.execute(sql).fetchall()) == 1
    assert proxy.bytes_downloaded < SCHEMA_BYTES


def test_schema_is_downloaded_once_and_counted(counted_client, proxy):
    statistics = []
    for sql in ["SELECT column_name_1 FROM wh.wide_9"] * 2 + ["SELECT count(*) FROM (FROM wh.wide_9)"]:
        proxy.reset_counters()
        counted_client.execute(sql).fetchall()
        statistics.append(get_last_query(counted_client))
        assert proxy.bytes_downloaded - 1024 < statistics[-1]["bytes_downloaded"] <= proxy.bytes_downloaded
    assert [entry["bytes_downloaded"] > SCHEMA_BYTES for entry in statistics] == [True, False, False]
    assert [entry["round_trip_count"] for entry in statistics] == [2, 1, 2]


def test_prepared_statement_is_bound_again_once_the_change_is_known(cluster, client):
    cluster.create_table("depots", "SELECT 1 AS id")
    client.execute("PREPARE all_columns AS FROM wh.depots")
    cluster.run_command("table", "add-column", "depots", "name", "VARCHAR")
    assert client.execute("BEGIN; EXECUTE all_columns").fetchall() == [(1, None)]
    assert client.execute("COMMIT; EXECUTE all_columns").fetchall() == [(1, None)]
    cluster.run_command("table", "drop", "depots")


@pytest.mark.parametrize("sql", ["ANALYZE wh.shipments", "VACUUM ANALYZE wh.shipments", "VACUUM wh.shipments (code)"])
def test_maintenance_statement_is_refused(counted_client, proxy, sql):
    proxy.reset_counters()
    with pytest.raises(duckdb.Error, match="UNSUPPORTED: ANALYZE or VACUUM"):
        counted_client.execute(sql)
    assert proxy.bytes_downloaded < SCHEMA_BYTES


def test_statements_that_store_rows_are_allowed(cluster, client, tmp_path):
    client.execute("SET VARIABLE highest_id = (SELECT max(id) FROM wh.shipments); COPY FROM DATABASE wh TO memory")
    assert client.execute("SELECT count(*), getvariable('highest_id') FROM shipments").fetchall() == [(100_000, 99_999)]
    client.execute(f"EXPORT DATABASE wh TO '{tmp_path}/export'")
    assert (tmp_path / "export" / "shipments.csv").exists()
