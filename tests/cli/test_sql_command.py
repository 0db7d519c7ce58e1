"""`splitplan sql`."""

import json
import os
import pty
import subprocess

import duckdb
import pytest

from harness.cluster import BINARY_PATH, connect_warehouse

QUERY = "FROM wh.notes ORDER BY id"


@pytest.fixture(scope="module", autouse=True)
def create_table(cluster):
    cluster.load_query("notes", "FROM (VALUES (1, 'a,b'), (2, NULL)) source(id, note)", "--create")


def test_output_formats(cluster):
    assert cluster.run_command("sql", "-c", QUERY, "--format", "csv").stdout == 'id,note\n1,"a,b"\n2,\n'
    rows = json.loads(cluster.run_command("sql", "-c", QUERY, "--format", "json").stdout)
    assert rows == [{"id": 1, "note": "a,b"}, {"id": 2, "note": None}]
    assert json.loads(cluster.run_command("sql", "-c", f"{QUERY} LIMIT 0", "--format", "json").stdout) == []
    assert cluster.run_command("sql", "-c", "FROM wh.notes, range(100)").stdout.count("a,b") == 100


def test_script_stops_at_the_first_error(cluster, tmp_path):
    script = "-- A comment.\nSELECT count(*) AS n FROM wh.notes;\nFROM wh.absent;\nSELECT 3"
    path = tmp_path / "script.sql"
    path.write_text(script)
    for arguments, standard_input in ((("-f", path), ""), (("-c", script), ""), ((), script)):
        result = cluster.run_command("sql", "--format", "csv", *arguments, input=standard_input, check=False)
        assert (result.returncode, result.stdout) == (1, "n\n2\n")


def test_url_is_refused_as_an_endpoint(cluster):
    endpoint = f"http://{cluster.endpoint}"
    assert "INVALID_ARGUMENT" in cluster.run_command("sql", "--endpoint", endpoint, "-c", QUERY, check=False).stderr
    with pytest.raises(duckdb.Error, match="INVALID_ARGUMENT"):
        connect_warehouse(endpoint, cluster.token)


def test_invalid_token_is_not_retryable(cluster):
    environment = {**cluster.get_environment(), "SPLITPLAN_TOKEN": "invalid"}
    result = cluster.run_command("sql", "-c", QUERY, env=environment, check=False)
    assert result.returncode == 1
    assert "UNAUTHENTICATED" in result.stderr


def test_interactive_shell_continues_after_an_error(cluster, tmp_path):
    controller, terminal = pty.openpty()
    os.write(controller, b"FROM wh.absent;\nSELECT sum(id) * 1111 FROM wh.notes;\n.quit\n")
    environment = {**cluster.get_environment(), "HOME": str(tmp_path), "TERM": "dumb"}
    result = cluster.run_command("sql", stdin=terminal, env=environment, check=False, timeout=120)
    os.close(controller)
    os.close(terminal)
    assert "3333" in result.stdout


@pytest.mark.parametrize(
    ("sql", "is_local"),
    [
        ("FROM 'ids.csv'", True),
        ("SELECT max(id) AS id FROM 'pairs.csv'", True),
        ("WITH ids AS (FROM read_csv('i*.csv', header = true)) FROM ids WHERE id IN (FROM 'ids.csv')", True),
        ("COPY (FROM 'ids.csv') TO '/dev/stdout'", True),
        ("CREATE TABLE notes AS FROM 'ids.csv'; UPDATE notes SET id = 2; FROM notes", True),
        ("CREATE TEMP TABLE ids (id INT); DROP TABLE IF EXISTS ids; FROM 'ids.csv'", True),
        ("DROP TABLE IF EXISTS memory.notes; DROP VIEW IF EXISTS ids; FROM 'ids.csv'", True),
        ("DROP TABLE IF EXISTS absent; FROM 'ids.csv'", False),
        ("SELECT 2 AS id", False),
        ("BEGIN; CREATE TABLE ids AS FROM 'ids.csv'; SELECT id FROM ids JOIN notes USING (id); COMMIT", False),
        ("CREATE MACRO get_id() AS (SELECT max(id) FROM notes); SELECT get_id() AS id", False),
        ("SELECT count(*) AS id FROM (DESCRIBE notes)", False),
        ("SELECT 2 AS id FROM (SHOW TABLES) WHERE name = 'notes'", False),
        ("SET splitplan_result_cache = false; FROM 'ids.csv'", False),
        ("SELECT max(id) AS id FROM notes AT (VERSION => 1)", False),
        ("USE WH; FROM 'ids.csv'", False),
        ("FROM 'ids.csv' WHERE id IN (SELECT id FROM notes)", False),
        ("WITH notes AS (SELECT id FROM notes) FROM notes JOIN 'ids.csv' USING (id)", False),
        ("FROM 'ids.csv' WHERE 'notes' IN (SELECT table_name FROM duckdb_tables)", False),
        ("SELECT id FROM 'ids.csv', duckdb_tables() WHERE table_name = 'notes'", False),
        ("FROM 'ids.csv' WHERE current_setting('splitplan_upload_policy') = 'as_needed'", False),
    ],
)
@pytest.mark.parametrize("option", ["-c", "-f"])
def test_only_a_script_on_local_data_skips_the_cluster(cluster, tmp_path, option, sql, is_local):
    (tmp_path / "script.sql").write_text(sql)
    (tmp_path / "ids.csv").write_text("id\n2\n")
    (tmp_path / "pairs.csv").write_text("id;note\n1;a\n2;b\n")
    arguments = ("sql", "--format", "csv", option, sql if option == "-c" else "script.sql")
    assert cluster.run_command(*arguments, cwd=tmp_path).stdout == "id\n2\n"
    environment = {**cluster.get_environment(), "SPLITPLAN_TOKEN": "invalid"}
    result = cluster.run_command(*arguments, cwd=tmp_path, env=environment, check=False)
    assert (result.returncode, "UNAUTHENTICATED" in result.stderr) == ((0, False) if is_local else (1, True))


@pytest.mark.parametrize("sql", ["DROP TABLE IF EXISTS notes", "ALTER TABLE IF EXISTS main.notes RENAME TO other"])
def test_conditional_change_of_a_remote_table_is_refused(cluster, sql):
    assert "UNSUPPORTED" in cluster.run_command("sql", "-c", f"FROM range(1); {sql}", check=False).stderr


@pytest.mark.parametrize(("source", "token"), [("range(2)", "invalid"), ("notes", None)])
def test_script_from_a_closed_pipe_connects_only_if_needed(cluster, source, token):
    reader, writer = os.pipe()
    os.write(writer, f"SELECT count(*) AS n FROM {source}".encode())
    os.close(writer)
    environment = {**cluster.get_environment(), "SPLITPLAN_TOKEN": token or cluster.token}
    with open(reader) as script:
        assert cluster.run_command("sql", "--format", "csv", stdin=script, env=environment).stdout == "n\n2\n"


def test_pipe_is_read_once_when_a_later_table_is_remote(cluster):
    sql = "SELECT count(*) AS n FROM read_csv('/dev/stdin') JOIN notes USING (id)"
    result = cluster.run_command("sql", "--format", "csv", "-c", sql, input="id\n" + "2\n" * 50000)
    assert result.stdout == "n\n50000\n"


def test_local_script_reports_its_own_error_without_the_cluster(cluster, tmp_path):
    (tmp_path / "rates.csv").write_text("id;rate\n1;2,5\n2;3,25\n")
    sql = "CREATE VIEW rates AS FROM 'rates.csv'; SELECT sum(rate) FROM rates"
    environment = {**cluster.get_environment(), "SPLITPLAN_TOKEN": "invalid"}
    result = cluster.run_command("sql", "-c", sql, cwd=tmp_path, env=environment, check=False)
    assert result.returncode == 1
    assert "decimal_separator" in result.stderr


@pytest.mark.parametrize(
    ("sql", "expected_names"),
    [
        ("ATTACH 'saved.duckdb'; CREATE TABLE saved.numbers AS FROM range(3)", ["saved.duckdb"]),
        ("SET threads = 1; SET memory_limit = '40MB'; CREATE TABLE numbers AS FROM range(10000000)", []),
    ],
)
def test_local_script_leaves_no_log_or_spill_file(cluster, tmp_path, sql, expected_names):
    cluster.run_command("sql", "-c", sql, cwd=tmp_path)
    assert [path.name for path in tmp_path.iterdir()] == expected_names


@pytest.mark.parametrize("arguments", [("sql", "--format", "csv", "-c", QUERY), ("files", "notes")])
def test_output_to_a_file_is_complete_or_fails(cluster, tmp_path, arguments):
    for path, expected_status in ((tmp_path / "output", 0), ("/dev/full", 1)):
        with open(path, "w") as output:
            status = subprocess.call([BINARY_PATH, *arguments], stdout=output, env=cluster.get_environment())
        assert status == expected_status
    assert (tmp_path / "output").read_text() == cluster.run_command(*arguments).stdout
