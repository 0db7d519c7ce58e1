"""Who can connect, and what a connection can reach."""

import subprocess
from contextlib import ExitStack

import pytest

from gateway.freight import MAIN_QUERY, START_TIME
from gateway.wire_client import WireClient, encode_message, encode_startup
from harness.cluster import connect_plain_duckdb, wait_until
from harness.gateway import CLIENTS_DIRECTORY, run_gateway

FORBIDDEN_STATEMENTS = [
    "ATTACH ':memory:' AS other",
    "ATTACH 'splitplan:' AS other",
    "DETACH wh",
    "CREATE SECRET s (TYPE splitplan, ENDPOINT 'a:1', TOKEN 't')",
    "DROP SECRET IF EXISTS s",
    "FROM duckdb_secrets()",
    "INSTALL json",
    "LOAD json",
    "UPDATE EXTENSIONS",
    "COPY (SELECT 1) TO '{directory}/out.csv'",
    "EXPLAIN ANALYZE COPY (SELECT 1) TO '{directory}/out.csv'",
    "PREPARE p AS COPY (SELECT 1) TO '{directory}/out.csv'",
    "EXPORT DATABASE '{directory}/export'",
    "CALL enable_logging(storage = 'file', storage_path = '{directory}/log')",
    "PRAGMA enable_profiling",
    "SET profile_output = '{directory}/profile.json'",
    "SET log_query_path = '{directory}/log'",
    "SET temp_directory = '{directory}'",
    "SET splitplan_file_cache_directory = '{directory}'",
    "SET lock_configuration = false",
    "RESET memory_limit",
    "PRAGMA memory_limit = '100GB'",
    "EXPLAIN ANALYZE SET memory_limit = '100GB'",
]
READ_STATEMENTS = [
    "FROM '{path}'",
    "FROM read_csv(['{path}'])",
    "FROM read_text('{path}')",
    "FROM sniff_csv('{path}')",
    "FROM glob('{path}')",
    "FROM query('FROM read_blob(''{path}'')')",
    "CREATE TEMP TABLE t (secret TEXT); COPY t FROM '{path}'",
]


@pytest.fixture(scope="module")
def shared_gateway(warehouse):
    """Has no --files. Its environment and the default profile hold the root token."""
    warehouse.run_command("profile", "save", "default")
    with run_gateway(warehouse) as gateway:
        yield gateway


def assert_refused(connection, psycopg, sql):
    with pytest.raises(psycopg.Error) as error:
        connection.execute(sql)
    assert error.value.sqlstate == "42501" or "locked" in str(error.value), sql


@pytest.mark.parametrize("gateway_name", ["gateway", "shared_gateway"])
def test_attach_secrets_extensions_and_file_writes_are_refused(request, gateway_name, files_directory, psycopg):
    with request.getfixturevalue(gateway_name).connect() as connection:
        for sql in FORBIDDEN_STATEMENTS:
            assert_refused(connection, psycopg, sql.format(directory=files_directory))
    assert [path.name for path in files_directory.iterdir()] == ["route_plan.csv"]


def test_only_files_directory_is_readable(warehouse, tmp_path, psycopg):
    directory = tmp_path / "files"
    (directory / "inner").mkdir(parents=True)
    (tmp_path / "files2").mkdir()
    for path in (directory / "inner/open.csv", tmp_path / "secret.csv", tmp_path / "files2/secret.csv"):
        path.write_text("secret\nx\n")
    (directory / "link.csv").symlink_to(tmp_path / "secret.csv")
    (directory / "parent").symlink_to(tmp_path)
    paths = [f"{tmp_path}/secret.csv", f"{directory}2/secret.csv", f"file://{tmp_path}/secret.csv", "~/secret.csv"]
    paths += ["../secret.csv", "../absent.csv", "link.csv", "l*.csv", "parent/secret.csv", "*/../../*.csv", r"..\*.csv"]
    with run_gateway(warehouse, "--files", directory, HOME=str(tmp_path)) as gateway, gateway.connect() as connection:
        for sql in READ_STATEMENTS:
            for path in paths:
                assert_refused(connection, psycopg, sql.format(path=path))
        for path in ("inner/open.csv", f"{directory}/inner/*.csv", "inner/../inner/open.csv"):
            assert connection.execute(f"FROM '{path}'").fetchall() == [("x",)]
        tables = connection.execute("SELECT tablename FROM pg_tables WHERE schemaname = 'files'").fetchall()
        assert tables == [("inner/open",)]


def test_no_file_is_readable_without_files_option(shared_gateway, connection, files_directory, psycopg):
    connection.execute(MAIN_QUERY.format(start_time=f"'{START_TIME}'"))  # Adds the file to the shared file cache.
    connect_plain_duckdb().execute(f"COPY (SELECT 1) TO '{files_directory.parent}/a.parquet'")
    with shared_gateway.connect() as shared_connection:
        assert_refused(shared_connection, psycopg, f"FROM '{files_directory.parent}/a.parquet'")
        for sql in READ_STATEMENTS:
            assert_refused(shared_connection, psycopg, sql.format(path=files_directory / "route_plan.csv"))


def test_files_option_accepts_only_token_of_its_user(gateway, warehouse):
    with WireClient(gateway, logs_in=False) as client:
        password = encode_message(b"p", warehouse.create_token("colleague"))
        assert client.summarize_exchange(encode_startup(), password) == ["R", "28P01"]


@pytest.mark.parametrize("password", ["", " ", "\n", "wrong", "a', PROFILE 'default"])
def test_invalid_password_never_falls_back_to_saved_token(shared_gateway, password):
    with WireClient(shared_gateway, logs_in=False) as client:
        assert client.summarize_exchange(encode_startup(), encode_message(b"p", password)) == ["R", "28P01"]


def test_each_connection_has_its_own_grants_and_state(shared_gateway, warehouse, psycopg):
    warehouse.load_query("public_rates", "SELECT 1 AS x", "--create")
    token = warehouse.create_token("guest", "--tables", "public_rates")
    with shared_gateway.connect() as owner, shared_gateway.connect(password=token) as guest:
        owner.execute("CREATE TABLE memory.private AS FROM shipments LIMIT 1; SET GLOBAL default_order = 'desc'")
        assert guest.execute("SELECT tablename FROM pg_tables").fetchall() == [("public_rates",)]
        assert guest.execute("FROM range(2) ORDER BY 1").fetchall() == [(0,), (1,)]
        for name in ("shipments", "memory.private"):
            with pytest.raises(psycopg.errors.UndefinedTable):
                guest.execute(f"FROM {name}")


def test_file_values_stay_private_and_download_is_bounded(connection, psycopg):
    connection.execute("SET splitplan_upload_policy = 'keys_only'")
    connection.execute(MAIN_QUERY.format(start_time=f"'{START_TIME}'"))
    rows_uploaded, bytes_downloaded = connection.execute(
        "SELECT rows_uploaded, bytes_downloaded FROM splitplan_last_query()"
    ).fetchone()
    assert rows_uploaded == 50000
    assert bytes_downloaded < 64 << 10
    with pytest.raises(psycopg.errors.InsufficientPrivilege, match="UPLOAD_POLICY_VIOLATION"):
        connection.execute("SELECT max(region || tracking_code) FROM shipments JOIN route_plan USING (route_id)")


def test_other_address_than_loopback_requires_tls(warehouse):
    result = warehouse.run_command("gateway", "--listen", "0.0.0.0:0", check=False)
    assert result.returncode == 1
    assert "--tls-certificate" in result.stderr


def test_files_option_requires_token(warehouse, tmp_path):
    environment = {"SPLITPLAN_ENDPOINT": warehouse.endpoint, "XDG_CONFIG_HOME": str(tmp_path)}
    result = warehouse.run_command(
        "gateway", "--listen", "127.0.0.1:0", "--files", tmp_path, check=False, env=environment
    )
    assert result.returncode == 1
    assert "SPLITPLAN_TOKEN" in result.stderr


def test_certificate_makes_tls_mandatory(warehouse, tmp_path, psycopg):
    certificate, key = tmp_path / "certificate.pem", tmp_path / "key.pem"
    command = [
        CLIENTS_DIRECTORY / "bin/openssl",
        "req",
        "-x509",
        "-newkey",
        "ec",
        "-pkeyopt",
        "ec_paramgen_curve:P-256",
    ]
    command += ["-nodes", "-subj", "/CN=gateway", "-addext", "subjectAltName=IP:127.0.0.1"]
    subprocess.run([*command, "-out", certificate, "-keyout", key], check=True, capture_output=True)
    with run_gateway(warehouse, "--tls-certificate", certificate, "--tls-key", key) as gateway:
        with gateway.connect(sslmode="verify-full", sslrootcert=str(certificate)) as connection:
            assert len(connection.execute("SELECT shipment_id FROM shipments").fetchall()) == 200000
        with pytest.raises(psycopg.OperationalError, match="requires TLS"):
            gateway.connect(sslmode="disable")


def test_connection_beyond_limit_is_refused_until_one_closes(warehouse):
    def log_in():
        with WireClient(gateway, logs_in=False) as client:
            return client.summarize_exchange(encode_startup(), encode_message(b"p", gateway.token))[-1]

    with run_gateway(warehouse, "--max-connections", 20) as gateway, ExitStack() as stack:
        connections = [stack.enter_context(gateway.connect()) for _ in range(20)]
        assert log_in() == "53300"
        assert {connection.execute("SELECT count(*) FROM shipments").fetchone() for connection in connections} == {
            (200000,)
        }
        connections[0].close()
        wait_until(lambda: log_in() == "Z")
