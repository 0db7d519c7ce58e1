"""A PIVOT without a remote table must not need the cluster, also after `USE wh`."""

import pytest

from harness.configuration import ONE_WORKER_OPTIONS


@pytest.mark.parametrize("database_name", ["wh", pytest.param("memory", id="control")])
def test_local_pivot_runs_without_cluster(start_cluster, tmp_path, database_name):
    cluster = start_cluster(*ONE_WORKER_OPTIONS)
    cluster.create_table("routes", "SELECT 1 AS route_id")
    path = tmp_path / "plan.csv"
    path.write_text("route_id,kind,amount\n1,a,5\n1,b,6\n")
    with cluster.connect() as connection:
        connection.execute(f"FROM wh.routes; USE {database_name}")
        cluster.stop_processes()
        assert connection.execute(f"SELECT sum(amount) FROM read_csv('{path}')").fetchall() == [(11,)]
        assert connection.execute(f"PIVOT read_csv('{path}') ON kind USING sum(amount)").fetchall() == [(1, 5, 6)]
