"""The simple and extended protocols, transactions, cursors and cancellation."""

import random
import struct
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest

from gateway.wire_client import (
    SYNC,
    WireClient,
    encode_bind,
    encode_execute,
    encode_message,
    encode_parse,
    encode_startup,
)
from harness.cluster import wait_until
from harness.gateway import run_gateway

ENDLESS_SQL = (
    "SELECT sum(hash(a.shipment_id + b.shipment_id + c.shipment_id)) FROM shipments a, shipments b, shipments c"
)


@pytest.fixture
def wire(gateway):
    with WireClient(gateway) as client:
        yield client


@pytest.fixture(scope="module")
def gateway(warehouse, files_directory):
    """Its user is a reader, for whom splitplan_queries() lists no background work."""
    with run_gateway(warehouse, "--files", files_directory, SPLITPLAN_TOKEN=warehouse.create_token("ann")) as process:
        yield process


def count_running_queries(connection):
    return connection.execute("SELECT count(*) FROM splitplan_queries()").fetchone()[0]


def test_simple_query_answers_each_statement_until_error(wire):
    assert wire.summarize_exchange(encode_message(b"Q", " ; -- nothing")) == ["I", "Z"]
    sql = "SELECT ';'; SET application_name = 'a'; FROM absent; SELECT 2"
    assert wire.summarize_exchange(encode_message(b"Q", sql)) == ["T", "D", "SELECT 1", "SET", "42P01", "S", "Z"]
    assert wire.summarize_exchange(encode_message(b"Q", "SELECT 1; SELECT 'unterminated")) == ["42601", "Z"]


def test_error_skips_messages_until_sync(wire):
    messages = [encode_parse("SELECT error('x')"), encode_bind(), encode_execute(), encode_parse("SELECT 1"), SYNC]
    assert wire.summarize_exchange(*messages) == ["1", "2", "22000", "Z"]
    assert wire.summarize_exchange(encode_bind(statement="absent"), SYNC) == ["26000", "Z"]
    assert wire.summarize_exchange(encode_execute("absent"), SYNC) == ["34000", "Z"]
    assert wire.summarize_exchange(encode_parse("SELECT 1; SELECT 2"), SYNC) == ["42601", "Z"]
    assert wire.summarize_exchange(encode_parse("SELECT $1"), encode_bind(), SYNC) == ["1", "08P01", "Z"]
    invalid_integer = [encode_parse("SELECT $1", oids=[23]), encode_bind([b"\1\2"], parameter_format=1), SYNC]
    assert wire.summarize_exchange(*invalid_integer) == ["1", "22P03", "Z"]


def test_portals_resume_independently(wire):
    messages = [encode_parse("FROM range(3)"), encode_bind(portal="a"), encode_bind(portal="b")]
    messages += [encode_execute("a", 2), encode_execute("b", 1), encode_execute("a", 2), encode_execute("b"), SYNC]
    expected = ["1", "2", "2", "D", "D", "s", "D", "s", "D", "SELECT 1", "D", "D", "SELECT 2", "Z"]
    assert wire.summarize_exchange(*messages) == expected
    assert wire.summarize_exchange(encode_execute("a"), SYNC) == ["34000", "Z"]


def test_statement_description_infers_types(connection):
    connection.execute("BEGIN")
    sql = b"SELECT charge_usd, $3 AS note, date_part($4, shipped_at) FROM shipments "
    sql += b"WHERE route_id = $1 AND shipped_at < $2"
    connection.pgconn.prepare(b"s", sql, [0, 0, 0, 25])
    description = connection.pgconn.describe_prepared(b"s")
    assert [description.param_type(index) for index in range(description.nparams)] == [23, 1114, 25, 25]
    assert [description.ftype(index) for index in range(description.nfields)] == [1700, 25, 20]
    assert connection.execute("COMMIT").statusmessage == "COMMIT"


@pytest.mark.parametrize("change", ["ALTER x TYPE DOUBLE", "RENAME x TO y", "ADD y INTEGER"])
def test_changed_result_columns_are_an_error(wire, change):
    wire.exchange(encode_message(b"Q", "CREATE TEMP TABLE t AS SELECT 1 AS x"))
    wire.exchange(encode_parse("FROM t", "s"), encode_message(b"D", b"S", "s"), SYNC)
    wire.exchange(encode_message(b"Q", f"ALTER TABLE t {change}"))
    assert wire.summarize_exchange(encode_bind(statement="s"), encode_execute(), SYNC) == ["2", "0A000", "Z"]


def test_reordered_columns_of_statement_with_parameter_are_an_error(wire):
    wire.exchange(encode_message(b"Q", "CREATE TEMP TABLE t AS SELECT 1 AS a, 2 AS b"))
    sql = "WITH c AS (SELECT *, a = ANY($1) FROM t) SELECT *, $1::INTEGER[] FROM c"
    wire.exchange(
        encode_parse(sql, "s", [25]), encode_bind([b"{1}"], statement="s"), encode_message(b"D", b"P", ""), SYNC
    )
    messages = [encode_bind([b"{2,3}"], statement="s"), encode_execute(), SYNC]
    assert wire.summarize_exchange(*messages) == ["2", "D", "SELECT 1", "Z"]
    wire.exchange(encode_message(b"Q", "CREATE OR REPLACE TEMP TABLE t AS SELECT 2 AS b, 1 AS a"))
    assert wire.summarize_exchange(*messages) == ["2", "0A000", "Z"]


def test_failed_block_refuses_statements_and_rolls_back(connection, psycopg):
    connection.execute("CREATE TEMP TABLE t (x INTEGER)")
    connection.execute("BEGIN; INSERT INTO t VALUES (1)")
    with pytest.raises(psycopg.errors.UndefinedTable):
        connection.execute("FROM absent")
    assert connection.info.transaction_status.name == "INERROR"
    with pytest.raises(psycopg.errors.InFailedSqlTransaction):
        connection.execute("SELECT 1")
    assert connection.execute("COMMIT").statusmessage == "ROLLBACK"
    assert connection.execute("FROM t").fetchall() == []


def test_block_reads_one_snapshot_and_later_statement_is_fresh(connection, warehouse):
    warehouse.load_query("events", "SELECT 1 AS x", "--create")
    with connection.transaction():
        assert connection.execute("SELECT count(*) FROM events").fetchone() == (1,)
        warehouse.load_query("events", "SELECT 2 AS x")
        assert connection.execute("SELECT count(*) FROM events").fetchone() == (1,)
    assert connection.execute("SELECT count(*) FROM events").fetchone() == (2,)


def test_parameters_are_set_shown_and_restored(gateway):
    with gateway.connect(options="-c TimeZone=Asia/Tokyo") as connection:
        connection.execute("BEGIN; SET LOCAL TIME ZONE 'GMT-02:00'; SET splitplan_upload_policy = keys_only")
        assert connection.execute("SELECT hour(TIMESTAMPTZ '2026-01-01 00:00:00+00')").fetchone() == (2,)
        connection.execute("COMMIT; CREATE TEMP TABLE t (x INTEGER)")
        assert connection.info.parameter_status("TimeZone") == "Asia/Tokyo"
        assert connection.execute("SHOW splitplan_upload_policy").fetchone() == ("keys_only",)
        connection.execute("DISCARD ALL")
        assert connection.execute("SHOW splitplan_upload_policy").fetchone() == ("as_needed",)
        assert connection.execute("SHOW TimeZone").fetchone() == ("Asia/Tokyo",)
        assert ("t",) not in connection.execute("SHOW TABLES").fetchall()


def test_cursor_does_not_compute_unfetched_rows(connection):
    with connection.transaction(), connection.cursor("c") as cursor:
        cursor.execute("FROM range(1e15::BIGINT)")
        cursor.scroll(5000)
        assert cursor.fetchmany(2) == [(5000,), (5001,)]


def test_closing_cursor_ends_remote_query(gateway, connection):
    with gateway.connect() as observer, connection.transaction():
        with connection.cursor("c") as cursor:
            cursor.execute("SELECT md5(tracking_code || range) FROM shipments, range(20)")
            assert len(cursor.fetchmany(10)) == 10
            assert count_running_queries(observer) > 0
        wait_until(lambda: count_running_queries(observer) == 0)
        assert connection.execute("SELECT count(*) FROM shipments").fetchone() == (200000,)


def test_interleaved_cursor_spills_beyond_memory_limit(warehouse, tmp_path):
    with (
        run_gateway(warehouse, "--connection-memory", "32MiB", TMPDIR=str(tmp_path)) as gateway,
        gateway.connect() as connection,
        connection.cursor("c", withhold=True) as cursor,
    ):
        cursor.execute("SELECT range, repeat('x', 100) || range FROM range(1000000)")
        assert connection.execute("SELECT count(*) FROM duckdb_temporary_files()").fetchone()[0] > 0
        cursor.scroll(999999)
        assert cursor.fetchall() == [(999999, "x" * 100 + "999999")]
    assert list(tmp_path.iterdir()) == []


def test_cancellation_stops_remote_query(gateway, connection, psycopg):
    with gateway.connect() as observer, ThreadPoolExecutor() as executor:
        wait_until(lambda: count_running_queries(observer) == 0)
        result = executor.submit(connection.execute, ENDLESS_SQL)
        wait_until(lambda: count_running_queries(observer) == 1)
        connection.cancel()
        assert isinstance(result.exception(), psycopg.errors.QueryCanceled)
        wait_until(lambda: count_running_queries(observer) == 0)
    connection.cancel()  # Has no effect on the next statement.
    assert connection.execute("SELECT count(*) FROM shipments").fetchone() == (200000,)


def test_only_disconnection_or_correct_key_stops_query(gateway, connection):
    wait_until(lambda: count_running_queries(connection) == 0)
    with WireClient(gateway) as client:
        client.socket.sendall(encode_message(b"Q", ENDLESS_SQL))
        wait_until(lambda: count_running_queries(connection) == 1)
        with WireClient(gateway, logs_in=False) as canceller:
            wrong_key = client.greeting["K"][:7] + bytes([client.greeting["K"][7] ^ 1])
            assert canceller.exchange(encode_message(b"", struct.pack("!HH", 1234, 5678), wrong_key)) == []
        assert count_running_queries(connection) == 1
    wait_until(lambda: count_running_queries(connection) == 0)


def test_statement_timeout_cancels_local_query(connection, psycopg):
    connection.execute("SET statement_timeout = '50ms'")
    with pytest.raises(psycopg.errors.QueryCanceled, match="statement timeout"):
        connection.execute("SELECT sum(hash(range)) FROM range(1e15::BIGINT)")


def test_shutdown_ends_running_statement(warehouse):
    with run_gateway(warehouse) as gateway:
        client = WireClient(gateway)
        client.socket.sendall(encode_message(b"Q", "SELECT sum(hash(range)) FROM range(1e15::BIGINT)"))
    with client, suppress(ConnectionResetError):
        assert "D" not in client.summarize_exchange()


def test_retryable_error_has_class_40(connection, warehouse, psycopg):
    warehouse.load_query("widened", "SELECT 1 AS a, 2 AS b", "--create")
    connection.execute("SELECT a FROM widened")
    warehouse.run_command("table", "add-column", "widened", "c", "INTEGER")
    sql = "SELECT * EXCLUDE (a) FROM widened"
    with pytest.raises(psycopg.errors.SerializationFailure, match="SCHEMA_CHANGED"):
        connection.execute(sql)
    assert connection.execute(sql).fetchall() == [(2, None)]


def test_remote_error_keeps_its_class(connection, psycopg):
    with pytest.raises(psycopg.errors.InvalidTextRepresentation, match="QUERY_FAILED"):
        connection.execute("SELECT sum(tracking_code::INTEGER) FROM shipments")


def test_later_protocol_version_is_negotiated(gateway):
    with WireClient(gateway, logs_in=False) as client:
        answers = client.exchange(encode_startup((3 << 16) + 2, **{"_pq_.x": "1"}), encode_message(b"p", gateway.token))
    assert answers[0] == ("v", struct.pack("!ii", 3 << 16, 1) + b"_pq_.x\0")
    assert answers[-1] == ("Z", b"I")


@pytest.mark.parametrize(
    ("logs_in", "message", "expected"),
    [
        (False, b"GET / HTTP/1.1\r\n\r\n", ["08P01"]),
        (False, struct.pack("!i", 3), ["08P01"]),
        (False, encode_startup(2 << 16), ["0A000"]),
        (False, encode_startup() + encode_message(b"Q", "SELECT 1"), ["R", "08P01"]),
        (False, encode_startup() + b"p" + struct.pack("!i", 1 << 20), ["R", "08P01"]),
        (False, struct.pack("!iHH", 8, 1234, 5679) + encode_startup(), ["08P01"]),
        (True, b"Q" + struct.pack("!i", (64 << 20) + 1), ["08P01"]),
        (True, b"Q" + struct.pack("!i", -1), ["08P01"]),
        (True, encode_message(b"Q", b"no terminator"), ["08P01"]),
        (True, encode_message(b"?"), ["08P01"]),
        (True, encode_message(b"Q", b"SELECT '\xff'\0"), ["22021", "Z"]),
    ],
)
def test_malformed_message_is_refused_without_its_body(gateway, logs_in, message, expected):
    with WireClient(gateway, logs_in) as client:
        assert client.summarize_exchange(message) == expected


def test_statement_with_too_many_ctes_is_refused(connection, psycopg):
    with pytest.raises(psycopg.errors.ProgramLimitExceeded):
        connection.execute("WITH " + ", ".join(f"c{index} AS (SELECT 1)" for index in range(501)) + " SELECT 1")


def test_random_message_sequences_leave_session_usable(wire):
    generator = random.Random(1)
    statements = ["BEGIN", "COMMIT", "ROLLBACK", "SAVEPOINT s", "ROLLBACK TO s", "", "FROM range(5000)", "FROM absent"]
    statements += ["DECLARE a CURSOR WITH HOLD FOR FROM range(300000)", "DECLARE b CURSOR FOR FROM route_plan"]
    statements += ["FETCH 2 a", "MOVE 3 b", "CLOSE a", "CLOSE ALL", "DEALLOCATE ALL", "DISCARD ALL", "SELECT $1 + 1"]
    statements += [
        "SET LOCAL TimeZone = 'Asia/Tokyo'",
        "CREATE OR REPLACE TEMP TABLE t AS SELECT 1",
        "SELECT error('x')",
    ]

    def choose_name():
        return generator.choice(["", "", "", "a", "b"])

    generate_functions = [
        lambda: encode_parse(generator.choice(statements), choose_name()),
        lambda: encode_bind([b"1"] * (generator.random() < 0.1), choose_name(), choose_name()),
        lambda: encode_execute(choose_name(), generator.choice([1, 7])),
        lambda: encode_message(generator.choice([b"D", b"D", b"C"]), generator.choice([b"P", b"S"]), choose_name()),
        lambda: encode_parse(generator.choice(statements)) + encode_bind() + encode_execute("", 3),
    ]
    for _ in range(600):
        messages = [generator.choice(generate_functions)() for _ in range(generator.randint(1, 4))] + [SYNC]
        if generator.random() < 0.4:
            messages = [encode_message(b"Q", ";".join(generator.choices(statements, k=2)))]
        answers = wire.summarize_exchange(*messages)
        assert answers[-1] == "Z", messages
        assert "XX000" not in answers, messages
    assert wire.summarize_exchange(encode_message(b"Q", "ROLLBACK; SELECT 1"))[-4:] == ["T", "D", "SELECT 1", "Z"]
