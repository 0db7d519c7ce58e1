"""Writes to the warehouse and to temporary tables."""

from decimal import Decimal

import pytest

from harness.gateway import run_gateway


@pytest.fixture(params=["wh", "temp"])
def table(request, connection):
    """The name of an empty table with the column x."""
    connection.execute(f"CREATE {'TEMP' * (request.param == 'temp')} TABLE t (x INTEGER)")
    yield f"{request.param}.t"
    connection.execute("ROLLBACK")
    connection.execute(f"DROP TABLE {request.param}.t")


@pytest.mark.parametrize("binary", [False, True])
def test_writes_report_their_row_counts(connection, binary):
    for sql, expected in [
        ("CREATE TABLE saved AS SELECT route_id AS x FROM route_plan LIMIT 5", "SELECT 5"),
        ("INSERT INTO wh.wh.saved VALUES (7), (8)", "INSERT 0 2"),
        ("WITH c AS (SELECT 7 AS x) UPDATE saved SET x = 0 WHERE x < (FROM c)", "UPDATE 3"),
        ("DELETE FROM saved WHERE x > 8", "DELETE 2"),
        ("MERGE INTO saved USING (SELECT 9 AS x) USING (x) WHEN NOT MATCHED THEN INSERT", "MERGE 1"),
        ("PIVOT saved ON x USING count(*)", "SELECT 1"),
        ("ALTER TABLE saved ADD y INTEGER", "ALTER TABLE"),
        ("DROP TABLE saved", "DROP TABLE"),
    ]:
        assert connection.execute(sql, binary=binary).statusmessage == expected


def test_returning_clause_runs_once(connection):
    connection.execute("CREATE TEMP TABLE r (x DECIMAL(4, 2))")
    cursor = connection.execute("INSERT INTO r VALUES (%s) RETURNING x", ["1.25"])
    assert (cursor.statusmessage, cursor.fetchall()) == ("INSERT 0 1", [(Decimal("1.25"),)])
    assert connection.execute("SELECT count(*) FROM r").fetchone() == (1,)


def test_batch_without_transaction_block_is_atomic(connection, table, psycopg):
    with pytest.raises(psycopg.DataError):
        connection.execute(f"INSERT INTO {table} VALUES (1); INSERT INTO {table} VALUES ('x')")
    with pytest.raises(psycopg.DataError):
        connection.cursor().executemany(f"INSERT INTO {table} VALUES (%s)", [["1"], ["x"]])
    connection.cursor().executemany(f"INSERT INTO {table} VALUES (%s)", [["2"], ["3"], ["4"]])
    assert connection.execute(f"DELETE FROM {table} WHERE x = ANY(%s)", ["{4,5}"]).rowcount == 1
    assert connection.execute(f"FROM {table} ORDER BY x").fetchall() == [(2,), (3,)]


def test_savepoint_recovers_from_error_but_never_keeps_write(connection, table, psycopg):
    connection.execute(f"BEGIN; INSERT INTO {table} VALUES (1); SAVEPOINT s")
    with pytest.raises(psycopg.errors.UndefinedTable):
        connection.execute("FROM absent")
    connection.execute(f"ROLLBACK TO s; INSERT INTO {table} VALUES (2)")
    with pytest.raises(psycopg.errors.FeatureNotSupported):
        connection.execute("ROLLBACK TO s")
    assert connection.execute("COMMIT").statusmessage == "ROLLBACK"
    assert connection.execute(f"FROM {table}").fetchall() == []


@pytest.mark.parametrize("sql", ["CREATE TABLE other (x INTEGER)", "DELETE FROM shipments", "DROP TABLE wh.shipments"])
def test_read_only_block_refuses_writes(connection, psycopg, sql):
    with pytest.raises(psycopg.errors.ReadOnlySqlTransaction):
        connection.execute(f"BEGIN ISOLATION LEVEL READ COMMITTED, READ ONLY; {sql}")
    connection.execute("ROLLBACK; CREATE TABLE memory.t (x INTEGER)")
    assert connection.execute("SELECT count(*) FROM shipments").fetchone() == (200000,)


def test_commit_conflict_is_serialization_failure(gateway, connection, psycopg):
    connection.execute("CREATE TABLE counter AS SELECT 0 AS x")
    with gateway.connect() as other:
        connection.execute("BEGIN; UPDATE counter SET x = x + 1")
        other.execute("UPDATE counter SET x = x + 10")
    with pytest.raises(psycopg.errors.SerializationFailure, match="COMMIT_CONFLICT"):
        connection.execute("COMMIT")
    assert connection.execute("FROM counter").fetchall() == [(10,)]


def test_disconnection_discards_open_transaction(gateway, connection):
    connection.execute("CREATE TABLE drafts (x INTEGER)")
    other = gateway.connect()
    other.execute("BEGIN; INSERT INTO drafts VALUES (1)")
    other.close()
    assert connection.execute("FROM drafts").fetchall() == []


def test_batch_id_from_parameter_makes_write_repeatable(connection):
    connection.execute("CREATE TABLE feed (x INTEGER)")
    for batch_id in ("a", "b", "a"):
        connection.execute("SET splitplan_batch_id = %s", [batch_id])
        assert connection.execute("INSERT INTO feed VALUES (1)").rowcount == 1
    connection.execute("BEGIN; SET LOCAL splitplan_batch_id = 'c'; INSERT INTO feed VALUES (1); COMMIT")
    connection.execute("INSERT INTO feed VALUES (1)")
    assert connection.execute("SELECT count(*) FROM feed").fetchone() == (4,)


def test_null_resets_batch_id(connection):
    connection.execute("SET splitplan_batch_id = 'a'; SET splitplan_batch_id = NULL")
    assert connection.execute("SELECT current_setting('splitplan_batch_id')").fetchone() == (None,)


@pytest.mark.parametrize("timeout_milliseconds", [1, 20, 60])
@pytest.mark.parametrize(
    ("preparation", "sql", "can_be_unknown"),
    [
        ("BEGIN; INSERT INTO raced VALUES (1);", "COMMIT", False),
        ("", "INSERT INTO raced VALUES (1); SELECT 1", False),
        ("", "INSERT INTO raced VALUES (1)", True),
    ],
)
def test_write_reported_as_cancelled_has_no_effect(
    gateway, connection, psycopg, preparation, sql, can_be_unknown, timeout_milliseconds
):
    """The timeout can expire before, during or after the commit. The report must be true in each case."""
    connection.execute("CREATE OR REPLACE TABLE raced (x INTEGER)")
    with gateway.connect() as writer:
        writer.execute(f"{preparation} SET statement_timeout = {timeout_milliseconds}")
        try:
            writer.execute(sql)
            expected_counts = [1]
        except psycopg.errors.QueryCanceled:
            expected_counts = [0]
        except psycopg.errors.StatementCompletionUnknown:
            expected_counts = [0, 1] if can_be_unknown else []
        writer.close()
    assert connection.execute("SELECT count(*) FROM raced").fetchone()[0] in expected_counts


@pytest.mark.parametrize(
    "sql",
    [
        "INSERT INTO r VALUES (1) RETURNING TIMESTAMP_NS '2026-01-02 03:04:05.000000006'",
        "INSERT INTO r VALUES (1); DISCARD ALL; FROM absent",
    ],
)
def test_failed_statement_commits_nothing(connection, psycopg, sql):
    connection.execute("CREATE TABLE memory.r (x INTEGER)")
    with pytest.raises(psycopg.Error):
        connection.execute(sql)
    assert connection.execute("FROM r").fetchall() == []


def test_reader_cannot_write_with_token_of_gateway(warehouse, psycopg):
    with (
        run_gateway(warehouse) as gateway,
        gateway.connect(password=warehouse.create_token("reader")) as connection,
        pytest.raises(psycopg.errors.InsufficientPrivilege),
    ):
        connection.execute("DELETE FROM shipments")
