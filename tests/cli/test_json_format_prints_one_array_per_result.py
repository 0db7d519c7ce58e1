"""`sql --format json` must print one array for each query whose result goes to standard output."""

import json

import pytest

pytestmark = pytest.mark.shares_cluster


COUNT_QUERY = "SELECT count(*) AS row_count FROM wh.shipments;"


@pytest.fixture(scope="module")
def loaded_cluster(small_cluster):
    small_cluster.create_table("shipments", "SELECT i AS route_id FROM range(10) r(i)")
    return small_cluster


@pytest.mark.parametrize(
    "prefix",
    [
        pytest.param(".once {directory}/saved.json\nFROM wh.shipments;", id="once"),
        pytest.param(".output {directory}/saved.json\nFROM wh.shipments;\n.output", id="output"),
        pytest.param(".import --csv {directory}/plan.csv plan", id="import"),
        pytest.param("COPY wh.shipments TO '{directory}/saved.json';", id="control"),
    ],
)
def test_output_is_one_array(loaded_cluster, tmp_path, prefix):
    (tmp_path / "plan.csv").write_text("route_id\n1\n")
    script_path = tmp_path / "script.sql"
    script_path.write_text(f"{prefix.format(directory=tmp_path)}\n{COUNT_QUERY}\n")
    output = loaded_cluster.run_command("sql", "--format", "json", "-f", script_path).stdout
    assert [json.loads(line) for line in output.splitlines()] == [[{"row_count": 10}]]


@pytest.mark.parametrize(
    "command",
    [
        ".timer off",
        pytest.param(".output", marks=pytest.mark.xfail(reason="json_format_prints_spurious_array", strict=True)),
    ],
)
def test_empty_result_beside_dot_command_is_an_array(loaded_cluster, command):
    script = f"{command}\nFROM wh.shipments WHERE route_id < 0;\n{COUNT_QUERY}\n"
    script_path = loaded_cluster.directory / "empty_result.sql"
    script_path.write_text(script)
    output = loaded_cluster.run_command("sql", "--format", "json", "-f", script_path).stdout
    assert [json.loads(line) for line in output.splitlines()] == [[], [{"row_count": 10}]]


@pytest.mark.xfail(reason="json_format_prints_spurious_array", strict=True)
def test_output_of_large_script_is_one_array(loaded_cluster, tmp_path):
    script_path = tmp_path / "script.sql"
    padding = f"-- {'x' * 1021}\n" * 4096
    script_path.write_text(f".once {tmp_path}/saved.json\nFROM wh.shipments;\n{COUNT_QUERY}\n{padding}")
    output = loaded_cluster.run_command("sql", "--format", "json", "-f", script_path).stdout
    assert [json.loads(line) for line in output.splitlines()] == [[{"row_count": 10}]]
