"""An integer sum with ORDER BY beside a call with another order must not end the workers (I1, A1)."""

import duckdb

QUERY = (
    "SELECT depot, sum(weight ORDER BY weight), list(weight ORDER BY id)[1] FROM wh.shipments "
    "GROUP BY depot ORDER BY depot"
)


def check_query(start_cluster, setting):
    cluster = start_cluster("--workers", 3, "--worker-threads", 1, "--worker-memory", "1GiB")
    cluster.create_table(
        "shipments",
        "SELECT range AS id, 'depot ' || range % 9 AS depot, (hash(range) >> 24)::BIGINT AS weight FROM range(300000)",
    )
    connection, oracle = cluster.connect(), cluster.connect_oracle()
    connection.execute("SET splitplan_statement_timeout_seconds = 15")
    for session in (connection, oracle):
        session.execute(setting)
    try:
        result = connection.execute(QUERY).fetchall()
    except duckdb.Error as error:
        result = str(error)
    status = cluster.run_command("cluster", "status", "--data-dir", cluster.data_directory, check=False)
    assert status.returncode == 0, f"workers have ended; the query returned {result}"
    assert result == oracle.execute(QUERY).fetchall()


def test_sorted_sum(start_cluster):
    check_query(start_cluster, "SET disabled_optimizers = 'expression_rewriter'")


def test_sorted_sum_with_default_optimizers_control(start_cluster):
    check_query(start_cluster, "SET disabled_optimizers = ''")
