"""B1, A2: two local inputs that each join a remote table on a unique key are not first joined to each other."""

import threading

import duckdb
import pytest

from harness.cluster import get_last_query
from harness.queries import connect_uncached
from harness.tables import write_parquet

COUNTRY_COUNT = 5
QUERY = """
    SELECT count(*), sum(amount) FROM wh.{table}
    JOIN accounts sender ON sender.id = sender_id
    JOIN accounts receiver ON receiver.id = receiver_id
    WHERE amount < 50 AND {predicate}"""
SAME_COUNTRY = "sender.country = receiver.country"
# The same rows pass, but the optimizer cannot use this predicate as a join condition.
SAME_COUNTRY_AS_FILTER = "CASE WHEN sender.country = receiver.country THEN amount >= 0 ELSE false END"


def make_transfers_query(row_count, active_account_count):
    return f"""SELECT (hash(i) % {active_account_count})::BIGINT AS sender_id,
                      (hash(-i) % {active_account_count})::BIGINT AS receiver_id, i % 100 AS amount
               FROM range({row_count}) t(i)"""


@pytest.fixture
def warehouse(start_cluster):
    return start_cluster("--workers", 1, "--worker-threads", 2, "--worker-memory", "1GiB")


def run_query(warehouse, tmp_path, account_count, transfers_query, predicate, relation_kind="VIEW"):
    """Checks the answer against plain DuckDB, and returns the number of uploaded rows."""
    path = write_parquet(
        tmp_path / "accounts.parquet",
        f"SELECT i AS id, 'country ' || i % {COUNTRY_COUNT} AS country FROM range({account_count}) t(i)",
    )
    warehouse.create_table("transfers", transfers_query)
    oracle, connection = warehouse.connect_oracle(), connect_uncached(warehouse)
    for session in (oracle, connection):
        session.execute("SET threads = 2; SET memory_limit = '1GB'; SET temp_directory = ''")
        session.execute(f"CREATE {relation_kind} accounts AS FROM '{path}'")
    query = QUERY.format(table="transfers", predicate=predicate)
    expected_rows = oracle.execute(query).fetchall()
    assert connection.execute(query).fetchall() == expected_rows
    return get_last_query(connection)["rows_uploaded"]


def test_parquet_file_uploads_each_account_twice(warehouse, tmp_path):
    """Passes on release ad3ebeb."""
    assert run_query(warehouse, tmp_path, 6_000, make_transfers_query(3_000, 200), SAME_COUNTRY) <= 2 * 6_000


def test_large_parquet_file_fits_client_memory(warehouse, tmp_path):
    """Passes on release ad3ebeb."""
    assert run_query(warehouse, tmp_path, 100_000, make_transfers_query(50_000, 2_000), SAME_COUNTRY) <= 2 * 100_000


def test_local_table_uploads_each_account_twice(warehouse, tmp_path):
    """Fails on release ad3ebeb too. Plain DuckDB knows the table's distinct counts, and joins on the ids first."""
    transfers_query = make_transfers_query(500_000, 6_000)
    assert run_query(warehouse, tmp_path, 6_000, transfers_query, SAME_COUNTRY, "TABLE") <= 2 * 6_000


def test_predicate_as_filter_control(warehouse, tmp_path):
    transfers_query = make_transfers_query(50_000, 2_000)
    assert run_query(warehouse, tmp_path, 100_000, transfers_query, SAME_COUNTRY_AS_FILTER) <= 2 * 100_000


@pytest.mark.parametrize(
    "predicate",
    [
        "sender.country < receiver.country",
        f"{SAME_COUNTRY} AND (sender.id + receiver.id) % 3 = 0",
        f"{SAME_COUNTRY} AND sender.id >= receiver.id",
        "sender.id % 7 = receiver.id % 5",
    ],
)
def test_other_comparisons_upload_each_account_twice(warehouse, tmp_path, predicate):
    assert run_query(warehouse, tmp_path, 6_000, make_transfers_query(3_000, 200), predicate) <= 2 * 6_000


@pytest.mark.parametrize("setting", ["splitplan_max_input_bytes = 1000000", "splitplan_statement_timeout_seconds = 1"])
def test_limit_applies_while_input_is_produced(warehouse, setting):
    warehouse.create_table("transfers", make_transfers_query(10, 10))
    connection = connect_uncached(warehouse)
    connection.execute(f"SET threads = 2; SET memory_limit = '2GB'; SET temp_directory = ''; SET {setting}")
    keys = "SELECT hash(a.range, b.range) AS key FROM range(1000000) a, range(1000000) b"
    with pytest.raises(duckdb.Error, match=f"LIMIT_EXCEEDED.*{setting.split()[0]}"):
        connection.execute(f"SELECT count(*) FROM wh.transfers JOIN ({keys}) ON key = amount::UBIGINT")


@pytest.mark.parametrize(
    "keys",
    [
        "SELECT sender.id AS key FROM {} AND hash(sender.id, peer.id) = 7",
        "SELECT max(sender.id + peer.id) AS key FROM {} GROUP BY sender.id",
    ],
    ids=["filter", "aggregate"],
)
def test_timeout_applies_while_local_join_uploads_nothing(warehouse, tmp_path, keys):
    """The join has 800 billion rows. The timer only ends a run in which the timeout is ignored."""
    warehouse.create_table("transfers", make_transfers_query(10, 10))
    path = write_parquet(tmp_path / "accounts.parquet", "SELECT i AS id, i % 5 AS country FROM range(2000000) t(i)")
    pairs = f"'{path}' sender JOIN '{path}' peer ON peer.country = sender.country"
    connection = connect_uncached(warehouse).execute("SET threads = 2; SET splitplan_statement_timeout_seconds = 1")
    timer = threading.Timer(60, connection.interrupt)
    timer.start()
    try:
        with pytest.raises(duckdb.Error, match=r"LIMIT_EXCEEDED.*splitplan_statement_timeout_seconds"):
            connection.execute(f"SELECT count(*) FROM wh.transfers JOIN ({keys.format(pairs)}) ON key = amount")
    finally:
        timer.cancel()


def test_materialized_cte_keeps_comparison_local(warehouse, tmp_path):
    warehouse.create_table("transfers", make_transfers_query(3_000, 200))
    path = write_parquet(tmp_path / "accounts.parquet", "SELECT i AS id, i % 5 AS tier FROM range(200) t(i)")
    sql = f"""
        WITH pairs AS MATERIALIZED (
            SELECT a.id AS sender_id, b.id AS receiver_id FROM '{path}' a JOIN '{path}' b ON a.tier < b.tier)
        SELECT count(*) FROM wh.transfers JOIN pairs USING (sender_id, receiver_id)"""
    connection = connect_uncached(warehouse).execute("SET splitplan_upload_policy = 'keys_only'")
    assert connection.execute(sql).fetchall() == warehouse.connect_oracle().execute(sql).fetchall()
    assert get_last_query(connection)["rows_uploaded"] == 16_000


@pytest.mark.xfail(reason="local_many_to_many_join", strict=True)
def test_input_without_remote_key_is_uploaded_once(warehouse, tmp_path):
    warehouse.create_table("transfers", make_transfers_query(3_000, 20))
    path = write_parquet(tmp_path / "accounts.parquet", "SELECT i AS id, i % 5 AS country FROM range(2000) t(i)")
    sql = f"""
        SELECT max(peer.id + amount) FROM wh.transfers JOIN '{path}' sender ON sender.id = sender_id
        JOIN '{path}' peer ON peer.country = sender.country"""
    connection = connect_uncached(warehouse)
    assert connection.execute(sql).fetchall() == warehouse.connect_oracle().execute(sql).fetchall()
    assert get_last_query(connection)["rows_uploaded"] <= 2 * 2000
