"""`sql --format json` must print an array for an empty result that precedes `.print` (C4)."""

import pytest

pytestmark = pytest.mark.shares_cluster


OPEN_BUG = pytest.mark.xfail(reason="print_command_removes_empty_array", strict=True, raises=AssertionError)


@pytest.mark.parametrize(
    "command", [pytest.param(".print section", marks=OPEN_BUG), pytest.param(".bail off", id="control")]
)
def test_each_empty_result_is_an_array(small_cluster, tmp_path, command):
    script_path = tmp_path / "script.sql"
    script_path.write_text(f"SELECT 1 AS id WHERE false;\n{command}\nSELECT 2 AS id WHERE false;\n")
    output = small_cluster.run_command("sql", "--format", "json", "-f", script_path).stdout
    assert output.splitlines().count("[]") == 2
