"""After an acknowledged `load NAME --create`, an open session must resolve NAME as a new session does."""

import subprocess

import pytest

from harness.cluster import BINARY_PATH

pytestmark = pytest.mark.shares_cluster


def read_after_creation(cluster, table_name, directory, has_file):
    """Returns the rows that an open session and a new session read under table_name after its creation."""
    if has_file:
        (directory / table_name).write_text("origin\nfile\n")
    command = [BINARY_PATH, "sql", "--format", "csv"]
    options = {"env": cluster.environment, "cwd": directory, "text": True}
    sql = f'SELECT origin FROM "{table_name}";\n'
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, **options) as session:
        session.stdin.write("SELECT count(*) AS row_count FROM wh.existing;\n")
        session.stdin.flush()
        assert [session.stdout.readline(), session.stdout.readline()] == ["row_count\n", "1\n"]
        cluster.create_table(table_name, "SELECT 'table' AS origin")
        open_session_output = session.communicate(sql, timeout=60)[0]
    new_session = subprocess.run([*command, "-c", f"FROM wh.existing LIMIT 0; {sql}"], capture_output=True, **options)
    return open_session_output.split(), new_session.stdout.split()


@pytest.fixture(scope="module")
def warehouse(three_worker_cluster):
    three_worker_cluster.create_table("existing", "SELECT 1 AS id")
    return three_worker_cluster


def test_open_session_reads_new_table(warehouse, tmp_path):
    open_session_rows, new_session_rows = read_after_creation(warehouse, "routes.csv", tmp_path, has_file=True)
    assert open_session_rows == new_session_rows


def test_name_without_file_control(warehouse, tmp_path):
    open_session_rows, new_session_rows = read_after_creation(warehouse, "depots.csv", tmp_path, has_file=False)
    assert open_session_rows == new_session_rows == ["origin", "table"]
