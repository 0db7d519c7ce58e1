"""Pruning must keep the rows on which the addition of an infinite constant gives NaN."""

import pytest

pytestmark = pytest.mark.shares_cluster


PREDICATES = [
    "'inf'::DOUBLE - factor * 1e308 > 'inf'",
    "'inf'::DOUBLE - factor * 1e308 = 'nan'",
    "'inf'::DOUBLE + factor * 1e308 > 'inf'",
    "'inf'::DOUBLE - bound > 'inf'",
    "bound + 'inf'::DOUBLE = 'nan'",
]


@pytest.fixture(scope="module")
def warehouse(three_worker_cluster):
    three_worker_cluster.create_table(
        "readings",
        "SELECT (i - 50)::DOUBLE AS factor, ['-inf', '1', 'inf'][1 + i % 3]::DOUBLE AS bound FROM range(100) source(i)",
    )
    return three_worker_cluster


def assert_equal_to_duckdb(cluster, sql):
    expected = cluster.connect_oracle().execute(sql).fetchall()
    assert expected != [(0,)]
    assert cluster.connect().execute(sql).fetchall() == expected


@pytest.mark.parametrize("predicate", PREDICATES)
def test_filter_keeps_matching_rows(warehouse, predicate):
    assert_equal_to_duckdb(warehouse, f"SELECT count(*) FROM wh.readings WHERE {predicate}")


@pytest.mark.parametrize("predicate", PREDICATES)
def test_predicate_as_value_control(warehouse, predicate):
    assert_equal_to_duckdb(warehouse, f"SELECT sum(({predicate})::INTEGER) FROM wh.readings")
