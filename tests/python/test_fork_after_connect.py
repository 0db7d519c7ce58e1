"""A child of Python's default process pool must be able to open its own connection while the parent has one."""

import os
import signal
import subprocess
import sys

import pytest

from harness.cluster import REPOSITORY_ROOT

SCRIPT = """
import multiprocessing, sys
import splitplan

def count_rows(route_id):
    connection = splitplan.connect(config={"threads": 1})
    return connection.execute("SELECT count(*) FROM wh.routes WHERE route_id = ?", [route_id]).fetchone()[0]

if __name__ == "__main__":
    connection = splitplan.connect(config={"threads": 1})
    route_ids = [row[0] for row in connection.execute("SELECT route_id FROM wh.routes").fetchall()]
    with multiprocessing.get_context(sys.argv[1]).Pool(2) as pool:
        print(pool.map_async(count_rows, route_ids).get(timeout=45))
"""


@pytest.fixture(scope="module", autouse=True)
def create_routes(small_cluster):
    small_cluster.create_table("routes", "SELECT i AS route_id FROM range(4) t(i)")


def check_pool(cluster, start_method):
    script_path = cluster.directory / "pool.py"
    script_path.write_text(SCRIPT)
    process = subprocess.Popen(
        [sys.executable, "-B", script_path, start_method],
        env={**cluster.environment, "PYTHONPATH": str(REPOSITORY_ROOT / "python")},
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        start_new_session=True,
    )
    try:
        output, _ = process.communicate(timeout=55)
    except subprocess.TimeoutExpired:
        os.killpg(process.pid, signal.SIGKILL)
        output, _ = process.communicate()
    assert output.strip() == "[1, 1, 1, 1]"


def test_forked_pool(small_cluster):
    check_pool(small_cluster, "fork")


def test_spawned_pool_control(small_cluster):
    check_pool(small_cluster, "spawn")


FORK_SCRIPT = """
import os, sys
import duckdb, splitplan

COUNT_SQL = "SELECT count(*) FROM wh.routes"
connection = splitplan.connect(config={"threads": 1})
duckdb.execute("SET threads = 1")  # At exit, a child would crash when it joins the default connection's threads.
connection.execute("SET enable_progress_bar = false; " + sys.argv[1]).fetchone()
for _ in range(5):
    if os.fork() == 0:
        for open_connection in (lambda: connection, splitplan.connect):
            try:
                with open_connection() as child_connection:
                    print(child_connection.execute(COUNT_SQL).fetchone()[0], flush=True)
            except duckdb.Error as error:
                print("UNSUPPORTED" if "UNSUPPORTED" in str(error) else error, flush=True)
        sys.exit()
    print(os.wait()[1], flush=True)
print(len(connection.fetchall()), connection.execute(COUNT_SQL).fetchone()[0])
"""


@pytest.mark.parametrize(
    ("parent_sql", "child_output", "remaining_row_count"),
    [
        ("SELECT count(*) FROM wh.routes", "4", 0),
        ("BEGIN; FROM wh.routes", "4", 3),
        ("SELECT hash(route_id, i) FROM wh.routes, range(500000) t(i)", "UNSUPPORTED", 1999999),
    ],
    ids=["idle", "block", "unread_result"],
)
def test_child_does_not_disturb_parent(small_cluster, parent_sql, child_output, remaining_row_count):
    output = subprocess.check_output(
        [sys.executable, "-B", "-c", FORK_SCRIPT, parent_sql],
        env={**small_cluster.environment, "PYTHONPATH": str(REPOSITORY_ROOT / "python")},
        text=True,
        timeout=120,
    )
    assert output.split() == [child_output, child_output, "0"] * 5 + [str(remaining_row_count), "4"]
