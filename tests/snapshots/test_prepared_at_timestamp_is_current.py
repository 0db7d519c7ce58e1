"""Each execution of a prepared AT (TIMESTAMP => t) reads the last snapshot committed not later than t (S2, S3)."""

from harness.configuration import TWO_WORKER_OPTIONS

QUERY = "SELECT count(*) FROM wh.shipments AT (TIMESTAMP => TIMESTAMP '2100-01-01')"


def count_rows_after_a_load(start_cluster, statement):
    cluster = start_cluster(*TWO_WORKER_OPTIONS)
    path = cluster.create_table("shipments", "SELECT range AS id FROM range(10)")
    connection = cluster.connect()
    connection.execute(f"PREPARE report AS {QUERY}")
    assert connection.execute(statement).fetchall() == [(10,)]
    cluster.run_command("load", "shipments", path)
    return connection.execute(statement).fetchall()


def test_prepared_execution_sees_an_acknowledged_commit(start_cluster):
    assert count_rows_after_a_load(start_cluster, "EXECUTE report") == [(20,)]


def test_unprepared_statement_control(start_cluster):
    assert count_rows_after_a_load(start_cluster, QUERY) == [(20,)]
