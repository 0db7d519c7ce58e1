"""Views that an earlier release stored and this one would refuse change no answer, and fail no query or compaction."""

import json

import pytest

from harness.cluster import get_last_query
from harness.stored_databases import INTERVAL_COUNTS, SALES_ROWS, UNUSABLE_VIEW_QUERIES, run_stored_cluster
from harness.tables import write_parquet


@pytest.fixture
def upgraded_cluster(tmp_path):
    write_parquet(tmp_path / "sales.parquet", SALES_ROWS)
    with run_stored_cluster("c996b9a_unusable_views", tmp_path) as cluster:
        yield cluster


def test_unusable_views_are_skipped_and_reported(upgraded_cluster):
    cluster = upgraded_cluster
    views = json.loads(cluster.run_command("materialized-view", "list").stdout)
    assert {view["name"] for view in views if "unusable_reason" in view} == set(UNUSABLE_VIEW_QUERIES)

    cluster.run_command("load", "sales", cluster.directory / "sales.parquet", "--allow-missing-columns")
    cluster.run_command("compact", "sales")
    client, oracle = cluster.connect(), cluster.connect_oracle()
    oracle.execute("INSERT INTO wh.sales FROM wh.sales")
    for sql, expected_views in [
        ("SELECT date_trunc('month', sold_at), count(*) FROM wh.sales GROUP BY 1 ORDER BY 1", "monthly"),
        (f"SELECT store, {INTERVAL_COUNTS} FROM wh.sales GROUP BY 1 ORDER BY 1", ""),
    ]:
        # Plain DuckDB would compute one count for both intervals.
        reference_sql = sql.replace("INTERVAL 30 DAY", "INTERVAL 29 DAY + INTERVAL 1 DAY")
        assert client.execute(sql).fetchall() == oracle.execute(reference_sql).fetchall()
        assert get_last_query(client)["materialized_views"] == expected_views
    assert "unusable" in client.execute("EXPLAIN SELECT sum(id) FROM wh.sales").fetchone()[1]
    for name in UNUSABLE_VIEW_QUERIES:
        cluster.run_command("materialized-view", "drop", name)
