"""The upload cache on disk must not give a new session the answer for a Parquet file's previous content."""

import os
import shutil
import time

import pytest

from harness.cluster import connect_plain_duckdb

pytestmark = pytest.mark.shares_cluster


ROW_COUNT = 600_000  # Inputs of at least 500,000 scanned rows are stored in the cache directory.


@pytest.fixture(scope="module")
def source_paths(small_cluster, tmp_path_factory):
    small_cluster.create_table("routes", "SELECT i AS route_id FROM range(1000) t(i)")
    paths = [tmp_path_factory.mktemp("scenario") / "plan.parquet" for _ in range(2)]
    for scenario, path in enumerate(paths, start=1):
        rows_sql = f"SELECT i % 1000 AS route_id, {scenario} AS scenario FROM range({ROW_COUNT}) t(i)"
        connect_plain_duckdb().execute(f"COPY ({rows_sql}) TO '{path}'")
    assert paths[0].stat().st_size == paths[1].stat().st_size
    return paths


def count_in_new_session(cluster, source_paths, path, rewrite_delay_seconds):
    """Rewrites path in place between two queries of one session, and then repeats the query in a new session."""
    sql = f"SELECT count(*) FROM '{path}' JOIN wh.routes USING (route_id) WHERE scenario = 2"
    first_session = cluster.connect()
    time.sleep(1.02 - time.time() % 1)
    shutil.copyfile(source_paths[0], path)
    first_second = int(os.stat(path).st_mtime)
    first_session.execute(f"SELECT count(*) FROM '{path}'").fetchall()
    time.sleep(rewrite_delay_seconds)
    shutil.copyfile(source_paths[1], path)
    assert (int(os.stat(path).st_mtime) == first_second) == (rewrite_delay_seconds == 0)
    time.sleep(2)
    first_session.execute(sql).fetchall()
    first_session.close()
    assert cluster.connect_oracle().execute(sql).fetchone()[0] == ROW_COUNT
    return cluster.connect().execute(sql).fetchone()[0]


def test_new_session_reads_rewritten_file(small_cluster, source_paths, tmp_path):
    assert count_in_new_session(small_cluster, source_paths, tmp_path / "plan.parquet", 0) == ROW_COUNT


def test_rewrite_in_later_second_control(small_cluster, source_paths, tmp_path):
    assert count_in_new_session(small_cluster, source_paths, tmp_path / "plan.parquet", 1.1) == ROW_COUNT
