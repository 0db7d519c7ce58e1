"""`count(DISTINCT)` of strings must spill if they exceed a task's memory, as `SELECT DISTINCT` does."""

import pytest

from harness.cluster import manage_clusters

ROW_COUNT = 300_000


@pytest.fixture(scope="module")
def texts_cluster(tmp_path_factory):
    with manage_clusters(tmp_path_factory) as start:
        cluster = start("--workers", 1, "--worker-threads", 1, "--worker-memory", "512MiB")
        cluster.create_table("numbers", f"SELECT i AS id FROM range({ROW_COUNT}) t(i)")
        yield cluster


def test_long_strings_spill(texts_cluster):
    sql = "SELECT count(DISTINCT rpad(id::VARCHAR, 1000, 'x')) FROM wh.numbers"
    assert texts_cluster.connect().execute(sql).fetchall() == [(ROW_COUNT,)]


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT count(DISTINCT label) FROM texts WHERE label = 'missing'",
        "SELECT bucket, count(DISTINCT label) FROM texts GROUP BY bucket ORDER BY bucket",
        "SELECT bucket, count(DISTINCT CASE WHEN bucket = 1 THEN label END) FROM texts GROUP BY bucket ORDER BY bucket",
        "SELECT label, count(DISTINCT label) FROM texts GROUP BY label ORDER BY label NULLS FIRST LIMIT 3",
        "SELECT bucket, count(DISTINCT label) FROM texts GROUP BY ROLLUP (bucket) ORDER BY ALL",
    ],
    ids=["no_rows", "groups", "null_arguments", "argument_is_key", "rollup"],
)
def test_result_equals_duckdb(texts_cluster, sql):
    cte = "WITH texts AS (SELECT nullif(id % 3, 0) AS bucket, 'n' || nullif(id % 70001, 5) AS label FROM wh.numbers) "
    expected_rows = texts_cluster.connect_oracle().execute(cte + sql).fetchall()
    assert texts_cluster.connect().execute(cte + sql).fetchall() == expected_rows
