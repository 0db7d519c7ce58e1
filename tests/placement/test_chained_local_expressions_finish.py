"""B1, A1, A2: a chain of CTEs that each recode a column is planned in about the time that DuckDB needs."""

import subprocess

import pytest

from harness.cluster import BINARY_PATH, manage_clusters

MAX_CLIENT_DATA_BYTES = 2 << 30


@pytest.fixture(scope="module")
def small_cluster(tmp_path_factory):
    with manage_clusters(tmp_path_factory) as start_cluster:
        cluster = start_cluster("--workers", 1, "--worker-threads", 1, "--worker-memory", "1GiB")
        cluster.create_table("shipments", "SELECT i % 100 AS route_id, 'r' || (i % 30) AS region FROM range(1000) t(i)")
        routes = "".join(f"{route_id},r{route_id % 30}\n" for route_id in range(100))
        (cluster.directory / "routes.csv").write_text("route_id,region\n" + routes)
        yield cluster


def check_recoding_chain(cluster, region_column, step_count):
    steps = [
        f"step0 AS (SELECT {region_column} FROM wh.shipments s "
        f"JOIN '{cluster.directory}/routes.csv' r USING (route_id))"
    ]
    for index in range(step_count):
        recoded = f"CASE WHEN region = 'r{index}' THEN 'north' ELSE region END"
        steps.append(f"step{index + 1} AS (SELECT {recoded} AS region FROM step{index})")
    query = (
        f"WITH {', '.join(steps)} SELECT region, count(*) AS row_count FROM step{step_count} "
        "GROUP BY region ORDER BY region"
    )
    expected_lines = [f"{region},{count}" for region, count in cluster.connect_oracle().execute(query).fetchall()]
    command = ["prlimit", f"--data={MAX_CLIENT_DATA_BYTES}", BINARY_PATH, "sql", "--format", "csv", "-c"]
    try:
        result = subprocess.run(
            [*command, f"SET threads = 1; {query}"], env=cluster.environment, text=True, capture_output=True, timeout=25
        )
    except subprocess.TimeoutExpired:
        result = None
    assert result is not None, "the statement did not end within 25 s"
    assert result.returncode == 0, result.stderr[:300]
    assert result.stdout.splitlines()[1:] == expected_lines


def test_long_chain_over_local_column_finishes(small_cluster):
    check_recoding_chain(small_cluster, "r.region", step_count=24)


def test_long_chain_over_remote_column_finishes(small_cluster):
    check_recoding_chain(small_cluster, "s.region", step_count=24)


@pytest.mark.parametrize("region_column", ["r.region", "s.region"])
def test_short_chain_finishes_control(small_cluster, region_column):
    check_recoding_chain(small_cluster, region_column, step_count=6)
