"""`splitplan sql --format csv|json` must print a whole string, or fail (C4, A1)."""

import pytest

pytestmark = pytest.mark.shares_cluster


@pytest.fixture(scope="module")
def warehouse(small_cluster):
    small_cluster.create_table("notes", "SELECT i AS id, 'head' || chr(i::INT) || 'tail' AS note FROM range(2) r(i)")
    return small_cluster


def run_query(cluster, output_format, sql):
    return cluster.run_command("sql", "--format", output_format, "-c", sql, check=False)


@pytest.mark.parametrize("output_format", ["csv", "json"])
@pytest.mark.parametrize(
    "sql",
    [
        "SELECT id, note FROM wh.notes WHERE id = 0",
        "SELECT id, [note] FROM wh.notes WHERE id = 0",
        "SELECT 0, 'head' || chr(0) || 'tail'",
        "PREPARE statement AS SELECT id, note FROM wh.notes WHERE id = $1; EXECUTE statement(0)",
    ],
    ids=["remote", "list", "local", "prepared"],
)
def test_string_with_nul_is_refused(warehouse, output_format, sql):
    result = run_query(warehouse, output_format, sql)
    assert result.returncode == 1
    assert "column 2 of the result cannot be printed: it contains chr(0)" in result.stderr


@pytest.mark.parametrize("output_format", ["csv", "json"])
def test_other_control_character_control(warehouse, output_format):
    result = run_query(warehouse, output_format, "FROM wh.notes WHERE id = 1")
    assert result.returncode == 0, result.stderr
    assert "tail" in result.stdout


def test_table_shows_nul(warehouse):
    assert r"head\0tail" in run_query(warehouse, "table", "FROM wh.notes").stdout
