"""A cast of one text value to a struct with a JSON field must not end the workers."""

import subprocess

ROWS_SQL = (
    ""
    "SELECT i AS id, [{{'tags': '[1]', 'size': 1}}, {{'tags': NULL, 'size': NULL}}, NULL]"
    "[1 + i % 3]::{} AS details FROM range(30000) AS t(i)"
)
QUERY = "SELECT count(*) FROM wh.parcels WHERE details <> (SELECT text FROM wh.defaults)::{}"


def count_other_details(start_cluster, type_name):
    cluster = start_cluster("--workers", 2, "--worker-threads", 1, "--worker-memory", "1GiB")
    cluster.create_table("parcels", ROWS_SQL.format(type_name))
    cluster.create_table("defaults", "SELECT '{tags: NULL, size: NULL}' AS text")
    for _ in range(3):
        try:
            output = cluster.run_command(
                "sql", "--format", "csv", "-c", QUERY.format(type_name), check=False, timeout=15
            ).stdout
        except subprocess.TimeoutExpired:
            output = "timeout"
        status = cluster.run_command("cluster", "status", "--data-dir", cluster.data_directory, check=False)
        assert status.returncode == 0, status.stderr
        assert output.split()[-1:] == ["10000"]


def test_struct_with_json_field(start_cluster):
    count_other_details(start_cluster, "STRUCT(tags JSON, size INTEGER)")


def test_struct_with_varchar_field_control(start_cluster):
    count_other_details(start_cluster, "STRUCT(tags VARCHAR, size INTEGER)")
