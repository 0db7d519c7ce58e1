"""`sql --format json` must print an array for each result of a script that has no dot command (C4)."""

import json

import pytest

pytestmark = pytest.mark.shares_cluster


@pytest.mark.parametrize("file_name", [".env", pytest.param("env", id="control")])
@pytest.mark.parametrize(
    "prefix", ["/*\n{} holds the token\n*/", "CREATE TABLE notes AS SELECT '\n{}\n';"], ids=["comment", "string"]
)
def test_empty_result_is_an_array(small_cluster, tmp_path, prefix, file_name):
    script_path = tmp_path / "script.sql"
    script_path.write_text(f"{prefix.format(file_name)}\nSELECT 1 AS id WHERE false;\nSELECT 2 AS id;\n")
    output = small_cluster.run_command("sql", "--format", "json", "-f", script_path).stdout
    assert [json.loads(line) for line in output.splitlines()] == [[], [{"id": 2}]]
