"""I1, I2, I7: one slow call inside ICU is cancelled like any other, and does not stop the queries of other users."""

import duckdb
import pytest

from harness.commands import create_token
from harness.processes import kill_processes, measure_cpu_seconds

# ICU orders the combining characters in quadratic time.
COLLATION_CALL = "('a' || repeat(chr(769) || chr(803), 400000 + id)) COLLATE vi < name"
EDIT_DISTANCE_CALL = "levenshtein(repeat('a', 1000000 + id), repeat('b', 1000000 + id)) = 0"


@pytest.fixture
def small_cluster(start_cluster):
    cluster = start_cluster("--workers", 1, "--worker-threads", 1, "--worker-memory", "512MiB")
    cluster.create_table("customers", "SELECT i AS id, 'name' || i AS name FROM range(1000) t(i)")
    yield cluster
    kill_processes(cluster.list_pids("worker"))


def run_until_timeout(connection, predicate):
    cursor = connection.cursor()
    cursor.execute("SET splitplan_statement_timeout_seconds = 1")
    with pytest.raises(duckdb.Error, match="statement timeout"):
        cursor.execute(f"SELECT count(*) FROM wh.customers WHERE id = 1 AND {predicate}").fetchall()


def check_worker_becomes_idle(cluster, predicate):
    run_until_timeout(cluster.connect(), predicate)
    measure_cpu_seconds(cluster.list_pids("worker"), 5)
    cpu_seconds = measure_cpu_seconds(cluster.list_pids("worker"), 3)
    assert cpu_seconds < 0.3, f"the worker used cpu_seconds={cpu_seconds:.1f} from 5 to 8 s after the timeout"


def test_collation_stops_after_timeout(small_cluster):
    check_worker_becomes_idle(small_cluster, COLLATION_CALL)


def test_edit_distance_stops_after_timeout_control(small_cluster):
    check_worker_becomes_idle(small_cluster, EDIT_DISTANCE_CALL)


def check_other_user_is_served(cluster, predicate):
    first_user = cluster.connect(create_token(cluster, "first", "reader", "customers"))
    second_user = cluster.connect(create_token(cluster, "second", "reader", "customers"))
    # A worker of this size has room for 8 started tasks.
    for _ in range(8):
        run_until_timeout(first_user, predicate)
    second_user.execute("SET splitplan_statement_timeout_seconds = 10")
    assert second_user.execute("SELECT name FROM wh.customers WHERE id = 7").fetchall() == [("name7",)]


def test_other_user_is_served_after_collation_timeouts(small_cluster):
    check_other_user_is_served(small_cluster, COLLATION_CALL)


def test_other_user_is_served_after_edit_distance_timeouts_control(small_cluster):
    check_other_user_is_served(small_cluster, EDIT_DISTANCE_CALL)
