"""`A UNION ALL (B UNION ALL C)` that runs on the client must return the rows of every branch (A1, A2, B3)."""

import pytest

from harness.cluster import connect_plain_duckdb

CONFIG = {"memory_limit": "1GB", "max_temp_directory_size": "1GB"}
SORTED_BRANCHES = {
    "local_and_remote": "(SELECT id FROM (FROM '{path}' UNION ALL FROM wh.shipments) ORDER BY id)",
    "udf": "(SELECT score(id) AS id FROM wh.shipments ORDER BY 1 LIMIT 5)",
}
ROW_COUNTS = {"local_and_remote": 10 + 10 + 50, "udf": 10 + 10 + 5}
NESTED_SQL = "WITH later AS (FROM '{path}' UNION ALL BRANCH) FROM '{path}' UNION ALL FROM later"
FLAT_SQL = "FROM '{path}' UNION ALL FROM '{path}' UNION ALL BRANCH"
BRANCHES = pytest.mark.parametrize("branch_name", SORTED_BRANCHES)


@pytest.fixture(scope="module")
def path(small_cluster, tmp_path_factory):
    small_cluster.create_table("shipments", "SELECT 100 + range AS id FROM range(40)")
    path = tmp_path_factory.mktemp("local") / "plan.parquet"
    connect_plain_duckdb(threads=1, **CONFIG).execute(f"COPY (SELECT range AS id FROM range(10)) TO '{path}'")
    return path


def check_row_count(cluster, path, sql, branch_name, thread_count):
    with cluster.connect_client(threads=thread_count, **CONFIG) as connection:
        connection.create_function("score", lambda value: 3 * value, ["BIGINT"], "BIGINT")
        rows = connection.execute(sql.replace("BRANCH", SORTED_BRANCHES[branch_name]).format(path=path)).fetchall()
    assert len(rows) == ROW_COUNTS[branch_name]


@BRANCHES
def test_nested_union_with_two_threads(small_cluster, path, branch_name):
    check_row_count(small_cluster, path, NESTED_SQL, branch_name, thread_count=2)


@pytest.mark.parametrize("suffix", ["", " LIMIT 5000 OFFSET 12"])
def test_branches_keep_their_order(small_cluster, path, suffix):
    branch = SORTED_BRANCHES["local_and_remote"]
    sql = f"FROM '{{path}}' UNION ALL (SELECT id + 1 FROM ({branch} UNION ALL (FROM '{{path}}' UNION ALL {branch})))"
    results = []
    for thread_count in (1, 4):
        with small_cluster.connect_client(threads=thread_count, **CONFIG) as connection:
            statement = sql.format(path=path) + suffix
            results += [connection.execute(statement).fetchall(), connection.sql(statement).fetchall()]
    assert len(results[0]) == (108 if suffix else 120)
    assert results == [results[0]] * 4


@BRANCHES
def test_nested_union_with_one_thread_control(small_cluster, path, branch_name):
    check_row_count(small_cluster, path, NESTED_SQL, branch_name, thread_count=1)


@BRANCHES
def test_flat_union_with_two_threads_control(small_cluster, path, branch_name):
    check_row_count(small_cluster, path, FLAT_SQL, branch_name, thread_count=2)
