"""`splitplan sql --format csv|json` runs a script and writes each result itself."""

import csv
import io
import json
import os
import signal
import subprocess

import pytest

from harness.cluster import BINARY_PATH

VALUES_SQL = r"""
    SELECT 1 AS "a,""b", 1.50 AS price, 1e30 AS large, 'nan'::DOUBLE AS undefined, '-inf'::FLOAT AS lowest,
           NULL AS missing, '' AS empty, ' é"' || chr(10) || chr(1) || '\' AS text, [1, NULL] AS list,
           '{"a": 1}'::JSON AS document, '\x00'::BLOB AS bytes, DATE '2026-01-02' AS day, 2 ** 100 AS power,
           18446744073709551615::UBIGINT AS highest, 'it''s' AS quoted, true AS flag, {'a': 'x'} AS fields
    FROM range(3000)"""


@pytest.fixture(scope="module", autouse=True)
def create_notes(small_cluster):
    small_cluster.create_table("notes", "SELECT i AS id, 'head' || chr(i::INT) || 'tail' AS note FROM range(2) r(i)")


def run_script(cluster, output_format, script, **options):
    return cluster.run_command("sql", "--format", output_format, input=script, **options)


def parse_arrays(output):
    return [json.loads(line) for line in output.splitlines()]


@pytest.mark.parametrize("output_format", ["csv", "json"])
def test_output_equals_that_of_the_duckdb_shell(small_cluster, output_format):
    command = [BINARY_PATH.parents[1] / "libexec/duckdb", f"-{output_format}", "-nullvalue", "", "-c", VALUES_SQL]
    assert run_script(small_cluster, output_format, VALUES_SQL).stdout == subprocess.check_output(command, text=True)


def test_decimal_without_integer_digits_is_valid_json(small_cluster):
    output = run_script(small_cluster, "json", "SELECT 0.5::DECIMAL(2, 2) AS a, -a AS b").stdout
    assert json.loads(output) == [{"a": 0.5, "b": -0.5}]


@pytest.mark.parametrize(
    ("sql", "expected_text"),
    [
        ("SELECT note FROM wh.notes WHERE id = 0", "head\0tail"),
        ("SELECT [note] AS note FROM wh.notes WHERE id = 0", "[head\0tail]"),
        ("PRAGMA disable_optimizer; SELECT 'head' || chr(0) || 'tail' AS note", "head\0tail"),
        ("PREPARE find AS SELECT note FROM wh.notes WHERE id = $1; EXECUTE find(0)", "head\0tail"),
    ],
    ids=["remote", "list", "local", "prepared"],
)
def test_text_with_nul_is_complete(small_cluster, sql, expected_text):
    assert list(csv.reader(io.StringIO(run_script(small_cluster, "csv", sql).stdout))) == [["note"], [expected_text]]
    assert json.loads(run_script(small_cluster, "json", sql).stdout) == [{"note": expected_text}]


def test_table_shows_nul(small_cluster):
    assert r"head\0tail" in run_script(small_cluster, "table", "FROM wh.notes").stdout


@pytest.mark.parametrize("command", [".once saved.json", ".output", ".print section", ".import plan.csv plan"])
@pytest.mark.parametrize("option", ["-c", "-f"])
def test_dot_command_is_refused_with_a_hint(small_cluster, tmp_path, option, command):
    script = f"SET threads = 1;\n{command}\nFROM wh.notes;\n"
    (tmp_path / "script.sql").write_text(script)
    arguments = ("sql", "--format", "json", option, script if option == "-c" else "script.sql")
    result = small_cluster.run_command(*arguments, cwd=tmp_path, check=False)
    assert (result.returncode, result.stdout) == (1, "")
    assert "use COPY instead of .once" in result.stderr


def test_statements_end_only_at_a_semicolon_outside_literals_and_comments(small_cluster):
    script = f"""#!/usr/bin/env splitplan
        SELECT ';
        ;' AS "a;"; -- it's a comment;
        /* ; */ SELECT $tag$;'$tag$ AS b;; SET integer_division = true; SELECT 3 / 2 AS c
        WHERE getenv('SPLITPLAN_TOKEN') <> ''; {"-- padding" * 500_000}
        FROM wh.notes WHERE id < 0"""
    expected_arrays = [[{"a;": ";\n        ;"}], [{"b": ";'"}], [{"c": 1}], []]
    assert parse_arrays(run_script(small_cluster, "json", script).stdout) == expected_arrays


def test_command_with_a_syntax_error_runs_no_statement(small_cluster):
    result = small_cluster.run_command("sql", "--format", "csv", "-c", "SELECT 1; SELEC 2", check=False)
    assert (result.returncode, result.stdout) == (1, "")
    assert "Parser Error" in result.stderr


def test_open_stream_gets_each_result_and_an_interrupt_ends_the_script(small_cluster):
    command = [BINARY_PATH, "sql", "--format", "json"]
    options = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True, "start_new_session": True}
    with subprocess.Popen(command, env=small_cluster.environment, **options) as process:
        print("FROM wh.notes WHERE id < 0;", file=process.stdin, flush=True)
        assert process.stdout.readline() == "[]\n"
        print("SELECT max(hash(range)) FROM range(1_000_000_000_000);", file=process.stdin, flush=True)
        os.killpg(process.pid, signal.SIGINT)
        assert process.stdout.read() == ""
        assert process.wait() != 0
