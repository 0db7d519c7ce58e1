"""`splitplan sql` must print all of a text with chr(0) as CSV, or fail (C4)."""

import pytest

PIVOT_SQL = "PIVOT wh.labels ON label USING sum(weight)"
SETTINGS_SQL = "SET threads = 1; SET memory_limit = '1GB'; SET max_temp_directory_size = '1GB';\n"
OPEN_BUG = pytest.mark.xfail(reason="sql_output_still_truncates_at_nul", strict=True, raises=AssertionError)


@pytest.fixture(scope="module")
def warehouse(small_cluster):
    small_cluster.create_table(
        "labels", "SELECT 'a' || chr(0) || ['x', 'y'][range + 1] AS label, 1 AS weight FROM range(2)"
    )
    return small_cluster


@pytest.mark.parametrize(
    ("output_format", "script"),
    [
        pytest.param("csv", PIVOT_SQL, id="pivot_header"),
        pytest.param("json", PIVOT_SQL, id="pivot_key"),
        pytest.param("table", ".mode csv\nSELECT label FROM wh.labels", id="mode_command", marks=OPEN_BUG),
        pytest.param("csv", "SELECT label FROM wh.labels", id="control"),
    ],
)
def test_text_is_complete_or_refused(warehouse, tmp_path, output_format, script):
    path = tmp_path / "script.sql"
    path.write_text(f"{SETTINGS_SQL}{script};\n")
    result = warehouse.run_command("sql", "--format", output_format, "-f", path, check=False, timeout=60)
    assert "chr(0)" in result.stderr or ("x" in result.stdout and "y" in result.stdout), result.stdout + result.stderr
