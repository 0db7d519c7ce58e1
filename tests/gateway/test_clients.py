"""Each real client browses the tables, and joins a file of 50,000 keys to the warehouse."""

import subprocess
from datetime import datetime
from pathlib import Path

import psutil
import pytest
import sqlalchemy

from gateway.freight import MAIN_QUERY, START_TIME, compute_main_result
from harness.cluster import connect_plain_duckdb
from harness.gateway import CLIENTS_DIRECTORY, import_client

SHIPMENT_COLUMNS = ["shipment_id", "route_id", "charge_usd", "shipped_at", "tracking_code"]


def run_psql(gateway, *commands):
    arguments = [CLIENTS_DIRECTORY / "bin/psql", "--no-psqlrc", "--no-align", "--tuples-only", "-v", "ON_ERROR_STOP=1"]
    arguments += [f"--command={command}" for command in commands]
    environment = {"PGHOST": "127.0.0.1", "PGPORT": str(gateway.port), "PGUSER": "ann", "PGPASSWORD": gateway.token}
    result = subprocess.run(arguments, env=environment, capture_output=True, text=True)
    assert (result.returncode, result.stderr) == (0, "")
    return result.stdout.splitlines()


def format_main_result():
    return ["|".join(map(str, row)) for row in compute_main_result()]


def test_psql_lists_and_describes_tables(gateway):
    assert run_psql(gateway, r"\dt") == ["files|route_plan|table|ann", "wh|shipments|table|ann"]
    assert run_psql(gateway, r"\dt wh.ship*") == ["wh|shipments|table|ann"]
    assert run_psql(gateway, r"\d shipments") == [
        "shipment_id|bigint|||",
        "route_id|integer|||",
        "charge_usd|numeric(10,2)|||",
        "shipped_at|timestamp without time zone|||",
        "tracking_code|text|||",
    ]
    assert run_psql(gateway, r"\d files.route_plan") == ["route_id|bigint|||", "region|text|||"]
    assert run_psql(gateway, r"\dn") == ["files|ann", "memory|ann", "temp|ann", "wh|ann"]


@pytest.mark.parametrize("command", [r"\d", r"\d+", r"\d+ shipments", r"\d+ v", r"\l", r"\du", r"\df", r"\dv"])
def test_psql_runs_other_listings(gateway, command):
    assert run_psql(gateway, "CREATE TEMP VIEW v AS SELECT 1 AS x", command)[0] == "CREATE VIEW"


@pytest.mark.parametrize("fetch_count", [0, 3])
def test_psql_runs_main_query(gateway, fetch_count):
    sql = MAIN_QUERY.format(start_time=f"'{START_TIME}'")
    assert run_psql(gateway, rf"\set FETCH_COUNT {fetch_count}", sql) == format_main_result()


def test_psql_copies_result_to_client_file(gateway, tmp_path):
    sql = "SELECT * FROM (VALUES (1, 'a,\"b\"'), (2, ''), (3, NULL)) t(id, note)"
    assert run_psql(gateway, rf"\copy ({sql}) TO '{tmp_path}/out.csv' CSV HEADER") == ["COPY 3"]
    assert (tmp_path / "out.csv").read_text() == 'id,note\n1,"a,""b"""\n2,""\n3,\n'


def test_jdbc_browses_and_runs_main_query(gateway):
    # The driver appends this zone's offset to each timestamp and date.
    command = [CLIENTS_DIRECTORY / "bin/java", "-Duser.timezone=America/New_York", "-XX:+UseSerialGC", "-cp"]
    command += [CLIENTS_DIRECTORY / "pgjdbc/usr/share/java/postgresql.jar", Path(__file__).with_name("JdbcClient.java")]
    command += [f"jdbc:postgresql://127.0.0.1:{gateway.port}/wh", gateway.token]
    output = subprocess.check_output([*command, MAIN_QUERY.format(start_time="?"), START_TIME], text=True)
    rows = {}
    for line in output.splitlines():
        label, _, values = line.partition("|")
        rows.setdefault(label, []).append(values)
    assert {"int4", "numeric", "_text"} <= set(rows.pop("type"))
    assert rows == {
        "schema": ["files", "information_schema", "memory", "pg_catalog", "temp", "wh"],
        "table": ["files|route_plan", "wh|shipments"],
        "column": [
            *("shipment_id|int8|0", "route_id|int4|0", "charge_usd|numeric|2", "shipped_at|timestamp|6"),
            *("tracking_code|text|0", "route_id|int8|0", "region|text|0"),
        ],
        "keywords": ["true"],
        "main": format_main_result() * 7,
        "echo": ["12345678901234567890.123456789|t"],
        "written": ["[1, 1, 1]", "2"],
        "nested": ["7"],
        "sum": [str(sum(range(200000)))],
    }


@pytest.mark.parametrize("options", ["", "UseDeclareFetch=1;Fetch=3", "UseServerSidePrepare=0"])
def test_odbc_browses_and_runs_main_query(gateway, options):
    connection = import_client("pyodbc").connect(
        f"DRIVER={CLIENTS_DIRECTORY}/lib/psqlodbcw.so;SERVER=127.0.0.1;PORT={gateway.port};DATABASE=sales;"
        f"UID=analyst;PWD={gateway.token};{options}"
    )
    cursor = connection.cursor()
    tables = [tuple(row[:3]) for row in cursor.tables(tableType="TABLE").fetchall()]
    assert tables == [("sales", "files", "route_plan"), ("sales", "wh", "shipments")]
    columns = cursor.columns("shipments").fetchall()
    assert [column.column_name for column in columns] == SHIPMENT_COLUMNS
    assert (columns[2].type_name, columns[2].column_size, columns[2].decimal_digits) == ("numeric", 10, 2)
    file_columns = cursor.columns(r"route\_plan", schema="files").fetchall()
    assert [column.column_name for column in file_columns] == ["route_id", "region"]
    for list_keys in (cursor.primaryKeys, cursor.foreignKeys, cursor.statistics):
        assert list_keys("shipments").fetchall() == []
    rows = cursor.execute(MAIN_QUERY.format(start_time="?"), datetime.fromisoformat(START_TIME)).fetchall()
    assert list(map(tuple, rows)) == compute_main_result()
    # A tool qualifies each table with the names that the driver has listed.
    qualified_sql = 'SELECT count(*) FROM "sales"."wh"."shipments" JOIN "sales"."files"."route_plan" USING (route_id)'
    assert cursor.execute(qualified_sql).fetchval() > 0
    connection.close()


@pytest.mark.parametrize("binary", [False, True])
def test_psycopg_browses_and_runs_main_query(connection, binary):
    tables = connection.execute("SELECT table_schema, table_name FROM information_schema.tables ORDER BY ALL")
    assert tables.fetchall() == [("files", "route_plan"), ("wh", "shipments")]
    columns = connection.execute(
        "SELECT column_name, data_type, numeric_precision, numeric_scale FROM information_schema.columns "
        "WHERE table_name = %s ORDER BY ordinal_position",
        ["shipments"],
    ).fetchall()
    assert [column[0] for column in columns] == SHIPMENT_COLUMNS
    assert columns[2] == ("charge_usd", "numeric", 10, 2)
    for _ in range(7):  # From the sixth execution on, psycopg names the statement.
        rows = connection.execute(
            MAIN_QUERY.format(start_time="%s"), [datetime.fromisoformat(START_TIME)], binary=binary
        )
        assert rows.fetchall() == compute_main_result()


def test_sqlalchemy_reflects_and_joins_tables(gateway, psycopg):
    engine = sqlalchemy.create_engine(f"postgresql+psycopg://analyst:{gateway.token}@127.0.0.1:{gateway.port}/wh")
    inspector = sqlalchemy.inspect(engine)
    assert {"files", "wh"} <= set(inspector.get_schema_names())
    assert inspector.get_table_names("files") == ["route_plan"]
    assert not inspector.has_table("absent")
    metadata = sqlalchemy.MetaData()
    shipments = sqlalchemy.Table("shipments", metadata, autoload_with=engine)
    plan = sqlalchemy.Table("route_plan", metadata, schema="files", autoload_with=engine)
    assert [str(column.type) for column in shipments.c] == ["BIGINT", "INTEGER", "NUMERIC(10, 2)", "TIMESTAMP", "TEXT"]
    query = (
        sqlalchemy.select(plan.c.region, sqlalchemy.func.count(), sqlalchemy.func.sum(shipments.c.charge_usd))
        .join_from(shipments, plan, shipments.c.route_id == plan.c.route_id)
        .where(shipments.c.shipped_at >= datetime.fromisoformat(START_TIME))
        .group_by(plan.c.region)
        .order_by(plan.c.region)
    )
    with engine.connect() as connection:
        assert connection.execute(query).fetchall() == compute_main_result()
    engine.dispose()


def test_files_appear_as_tables_while_they_exist(connection, files_directory):
    directory = files_directory / "2026"
    directory.mkdir()
    for name in ("rates.csv", "rates.parquet", "a[1].csv.gz", "a1.csv.gz", ".hidden.csv"):
        connect_plain_duckdb().execute(f"COPY (SELECT '{name}' AS name) TO '{directory}/{name}'")
    (directory / "broken.parquet").write_text("not Parquet")
    (directory / "notes.txt").write_text("not a table")
    list_sql = "SELECT table_name FROM information_schema.{} WHERE table_name LIKE '2026/%' ORDER BY ALL"
    names = [name for (name,) in connection.execute(list_sql.format("columns"))]
    assert names == ["2026/a1", "2026/a[1]", "2026/rates.csv", "2026/rates.parquet"]
    contents = [connection.execute(f'SELECT "{name}".name FROM files."{name}"').fetchall() for name in names]
    assert contents == [[("a1.csv.gz",)], [("a[1].csv.gz",)], [("rates.csv",)], [("rates.parquet",)]]
    assert ("2026/broken",) in connection.execute(list_sql.format("tables")).fetchall()
    for path in directory.iterdir():
        path.unlink()
    assert connection.execute(list_sql.format("tables")).fetchall() == []


def test_warehouse_table_hides_file_of_same_name(gateway, connection, files_directory):
    (files_directory / "shipments.csv").write_text("x\n1\n")
    try:
        assert connection.execute("SELECT count(*) FROM shipments").fetchone() == (200000,)
        assert connection.execute("SELECT count(*) FROM files.shipments").fetchone() == (1,)
        assert run_psql(gateway, r"\dt shipments") == ["wh|shipments|table|ann"]
    finally:
        (files_directory / "shipments.csv").unlink()


@pytest.mark.parametrize("name", ['"route_plan.csv"', "pg_tables"])
def test_cte_hides_file_and_catalog_view(connection, name):
    cte = f"WITH {name} AS (SELECT 7 AS X)"
    for sql in (f"{cte} FROM {name}", f"FROM ({cte} FROM (FROM {name}))", f"{cte} SELECT (FROM {name}) AS X"):
        cursor = connection.execute(sql)
        assert (cursor.description[0].name, cursor.fetchall()) == ("X", [(7,)])
    connection.execute(f"CREATE TEMP TABLE t (x INTEGER); {cte} INSERT INTO t FROM {name}")
    assert connection.execute("FROM t").fetchall() == [(7,)]


def test_qualified_file_is_source_of_write(connection):
    connection.execute("CREATE TEMP TABLE t AS FROM range(7)")
    sql = "DELETE FROM t USING wh.files.route_plan WHERE range = files.route_plan.route_id"
    assert connection.execute(sql).rowcount == 3


def test_duckdb_listings_still_work(connection):
    assert ("shipments",) in connection.execute("SHOW TABLES").fetchall()
    assert [row[0] for row in connection.execute("DESCRIBE shipments")] == SHIPMENT_COLUMNS
    views = connection.execute("SELECT schema_name, view_name FROM duckdb_views() WHERE schema_name <> 'main'")
    for schema_name, view_name in views.fetchall():
        connection.execute(f'FROM {schema_name}."{view_name}"')


def test_receive_function_of_type_compares_as_oid(connection):
    sql = """
        SELECT typname, proname FROM pg_type t JOIN pg_proc p ON p.oid = t.typreceive
        WHERE typreceive != 0 AND t.oid IN (23, 1007) ORDER BY 1
    """
    assert connection.execute(sql).fetchall() == [("_int4", "array_recv"), ("int4", "int4recv")]


def test_column_with_name_of_catalog_keeps_duckdb_dialect(connection):
    sql = """SELECT pg_type ~ 'b' AS Matches, "current_user" FROM (SELECT 'abc' AS pg_type, 7 AS "current_user")"""
    cursor = connection.execute(sql)
    assert (cursor.description[0].name, cursor.fetchone()) == ("Matches", (False, 7))
    assert connection.execute("SELECT current_user, current_schema").fetchone() == ("analyst", "wh")


def test_description_of_one_table_reads_no_other_file(gateway, files_directory):
    path = files_directory / "unread.csv"
    path.write_text("x\n" + "1\n" * 5_000_000)
    process = psutil.Process(gateway.process.pid)
    try:
        initial_byte_count = process.io_counters().read_chars
        assert len(run_psql(gateway, r"\d shipments")) == len(SHIPMENT_COLUMNS)
        with gateway.connect() as connection:
            connection.execute("FROM information_schema.columns WHERE table_name = 'route_plan'")
            connection.execute("FROM pg_class c JOIN pg_attribute a ON attrelid = c.oid WHERE relname LIKE 'ship%'")
            assert process.io_counters().read_chars - initial_byte_count < path.stat().st_size
            connection.execute("FROM pg_attribute")
            assert process.io_counters().read_chars - initial_byte_count >= path.stat().st_size
    finally:
        path.unlink()
