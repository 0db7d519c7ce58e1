"""A function that sorts a list must apply the collation of its elements, also if the list is computed."""

import pytest

pytestmark = pytest.mark.shares_cluster


LISTS = [
    "[upper(name) COLLATE de, 'B']",
    "[upper(name COLLATE de), name || 'x', 'B']",
    "[name COLLATE nocase, 'B', 'c']",
]


@pytest.fixture(scope="module")
def warehouse(three_worker_cluster):
    three_worker_cluster.create_table("names", "FROM (VALUES ('b'), ('A'), ('ä'), ('Z')) t(name)")
    return three_worker_cluster


@pytest.mark.parametrize("names", LISTS)
@pytest.mark.parametrize("call", ["list_sort({})", "array_reverse_sort({})", "list_grade_up({})", "list_sort({})[1]"])
@pytest.mark.parametrize("default_collation", ["", "da"])
def test_computed_list_keeps_its_collation(warehouse, default_collation, call, names):
    query = f"SET default_collation = '{default_collation}'; SELECT {call.format(names)} FROM wh.names ORDER BY name"
    assert warehouse.connect().execute(query).fetchall() == warehouse.connect_oracle().execute(query).fetchall()
