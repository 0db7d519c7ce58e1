"""`splitplan sql` prints every row, or exits with a nonzero status."""

import json

import pytest

from harness.tables import generate_table_name

pytestmark = pytest.mark.shares_cluster


ROW_COUNT = 5000


def run_export(cluster, output_format, nanoseconds):
    """Row 3000 has a timestamp of `nanoseconds` since the epoch."""
    table_name = generate_table_name()
    cluster.create_table(
        table_name,
        f"SELECT range AS id, make_timestamp_ns(if(range = 3000, {nanoseconds}, range)) AS valid_from "
        f"FROM range({ROW_COUNT})",
    )
    return cluster.run_command("sql", "--format", output_format, "-c", f"FROM wh.{table_name} ORDER BY id", check=False)


def count_rows(output, output_format):
    if output_format == "json":
        return len(json.loads(output))
    if output_format == "csv":
        return len(output.splitlines()) - 1
    return sum("1970-" in line or "1677-" in line for line in output.splitlines())


@pytest.mark.parametrize("output_format", ["csv", "json", "table"])
def test_output_is_complete_or_status_is_nonzero(cluster, output_format):
    result = run_export(cluster, output_format, -9223372036854775000)  # pandas.Timestamp.min.ceil("us")
    assert result.returncode != 0 or count_rows(result.stdout, output_format) == ROW_COUNT


@pytest.mark.parametrize("output_format", ["csv", "json", "table"])
def test_output_is_complete_control(cluster, output_format):
    result = run_export(cluster, output_format, 3000)
    assert (result.returncode, count_rows(result.stdout, output_format)) == (0, ROW_COUNT)


UNPRINTABLE = "make_timestamp_ns(-9223372036854775000 + range)"


@pytest.mark.parametrize("output_format", ["csv", "json", "table"])
@pytest.mark.parametrize(
    "script",
    [
        f"SELECT 1, {UNPRINTABLE} FROM range(1)",
        f"SELECT 1, [{{'valid_from': {UNPRINTABLE}}}] FROM range(1)",
        f"PREPARE export AS SELECT $1, {UNPRINTABLE} FROM range(1); EXECUTE export(1)",
        f"CREATE TABLE t (id INT, at_ns TIMESTAMP_NS); INSERT INTO t SELECT 1, {UNPRINTABLE} FROM range(1) RETURNING *",
    ],
    ids=["local", "nested", "prepared", "returning"],
)
def test_error_names_column(cluster, output_format, script):
    result = cluster.run_command("sql", "--format", output_format, "-c", script, check=False)
    assert result.returncode == 1
    assert "column 2 of the result cannot be printed" in result.stderr
