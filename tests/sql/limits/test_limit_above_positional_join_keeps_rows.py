"""A filter above a `LIMIT` must keep its rows if the limit reads a `POSITIONAL JOIN` of groups (A2)."""

import pytest

CONFIG = {"memory_limit": "1GB", "max_temp_directory_size": "1GB"}
GROUPS = "(SELECT id FROM wh.shipments GROUP BY id)"
INPUTS = {
    "positional_join": f"FROM {GROUPS} POSITIONAL JOIN (SELECT range AS n FROM range(30000)) LIMIT 100",
    "control_without_limit": f"FROM {GROUPS} POSITIONAL JOIN (SELECT range AS n FROM range(100))",
    "control_without_positional_join": f"SELECT id, row_number() OVER () - 1 AS n FROM {GROUPS} LIMIT 100",
}


@pytest.fixture(scope="module")
def loaded_cluster(small_cluster):
    small_cluster.create_table("shipments", "SELECT range AS id FROM range(30000)")
    return small_cluster


@pytest.mark.parametrize("thread_count", [1, 3])
@pytest.mark.parametrize("name", INPUTS)
def test_filter_keeps_rows(loaded_cluster, name, thread_count):
    with loaded_cluster.connect_client(threads=thread_count, **CONFIG) as connection:
        rows = connection.execute(f"SELECT count(*), sum(n) FROM ({INPUTS[name]}) WHERE n % 10 = 0").fetchall()
    assert rows == [(10, 450)]
