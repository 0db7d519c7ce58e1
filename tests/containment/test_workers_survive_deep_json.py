"""After a query overflows a worker's stack in an expression, the worker must keep answering other queries."""

import duckdb

ATTEMPT_COUNT = 30
NESTED_QUERY = "SELECT len(json_structure(repeat('[', {0} + id) || repeat(']', {0} + id))) FROM wh.numbers WHERE id < 2"
# It runs for longer than one interval of the worker's CPU timer.
OTHER_QUERY = "SELECT count(DISTINCT md5(repeat(id::VARCHAR || '-', 5000))) FROM wh.numbers"


def check_other_query(start_cluster, depth):
    cluster = start_cluster("--workers", 1, "--worker-threads", 1, "--worker-memory", "1GiB")
    cluster.create_table("numbers", "SELECT range AS id FROM range(3000)")
    with cluster.connect() as connection:
        connection.execute("SET splitplan_result_cache = false; SET splitplan_statement_timeout_seconds = 5")
        for _ in range(ATTEMPT_COUNT):
            try:
                connection.execute(NESTED_QUERY.format(depth)).fetchall()
            except duckdb.Error as error:
                if "statement timeout" in str(error):
                    break
    with cluster.connect() as connection:
        connection.execute("SET splitplan_statement_timeout_seconds = 8")
        assert connection.execute(OTHER_QUERY).fetchall() == [(3000,)]


def test_worker_answers_after_stack_overflow(start_cluster):
    check_other_query(start_cluster, depth=100_000)


def test_shallow_json_control(start_cluster):
    check_other_query(start_cluster, depth=10)
