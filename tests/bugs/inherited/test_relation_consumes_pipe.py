"""A Python relation on a pipe must return all of its rows."""

import subprocess

import pytest


def count_rows(cluster, runs_other_statement):
    with cluster.connect() as connection, subprocess.Popen(["seq", "1000"], stdout=subprocess.PIPE) as producer:
        relation = connection.sql(f"SELECT count(*) FROM read_csv('/dev/fd/{producer.stdout.fileno()}')")
        if runs_other_statement:
            connection.execute("SELECT 1").fetchall()
        return relation.fetchone()[0]


@pytest.mark.xfail(reason="relation_consumes_pipe", strict=True)
def test_relation_after_other_statement(small_cluster):
    assert count_rows(small_cluster, runs_other_statement=True) == 1000


def test_relation_control(small_cluster):
    assert count_rows(small_cluster, runs_other_statement=False) == 1000
