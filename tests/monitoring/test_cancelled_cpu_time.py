"""The history has the CPU time of the tasks that were running when their query was cancelled."""

import duckdb
import pytest

from harness.cluster import wait_until


def test_history_includes_unfinished_tasks(cluster, client):
    cluster.create_table("labels", "SELECT 'label' || range AS label FROM range(200_000)")
    client.execute("SET splitplan_statement_timeout_seconds = 10")
    with pytest.raises(duckdb.Error, match="LIMIT_EXCEEDED"):
        client.execute("SELECT sum(damerau_levenshtein(repeat(label, 200), repeat('xy', 1000))) FROM wh.labels")
    client.execute("RESET splitplan_statement_timeout_seconds")
    sql = "SELECT cpu_microseconds FROM splitplan_query_history() WHERE error_code = 'LIMIT_EXCEEDED'"
    [(cpu_microseconds,)] = wait_until(lambda: client.execute(sql).fetchall())
    assert cpu_microseconds > 500_000
