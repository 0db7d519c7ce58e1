"""A subquery within LATERAL can read a CTE that is correlated with the outer query."""

import duckdb
import pytest

from harness.queries import assert_same_rows

pytestmark = pytest.mark.shares_cluster


# Each value is a query and an equivalent reference query.
CASES = {
    "exists": (
        "SELECT p.route, x.has_earlier FROM (SELECT route::VARCHAR AS route FROM plan) p, LATERAL (WITH own AS "
        "(SELECT route::VARCHAR AS route, DATE '2026-01-01' + day_number AS shipped_on FROM wh.shipments s WHERE "
        "s.route::VARCHAR = p.route) SELECT EXISTS (SELECT 1 FROM own i WHERE i.route = o.route AND i.shipped_on <"
        " o.shipped_on) AS has_earlier FROM own o) x",
        "SELECT route::VARCHAR, day_number > 0 FROM wh.shipments",
    ),
}
CONTROLS = {
    "window": (
        "SELECT p.route, x.has_earlier FROM (SELECT route::VARCHAR AS route FROM plan) p, LATERAL (WITH own AS "
        "(SELECT route::VARCHAR AS route, DATE '2026-01-01' + day_number AS shipped_on FROM wh.shipments s WHERE "
        "s.route::VARCHAR = p.route) SELECT rank() OVER (ORDER BY shipped_on) > 1 AS has_earlier FROM own o) x",
        "SELECT route::VARCHAR, day_number > 0 FROM wh.shipments",
    ),
}


@pytest.mark.parametrize("case_name", CASES)
def test_correlated_cte_in_lateral(cluster, case_name):
    assert_same_rows(cluster, *CASES[case_name])


@pytest.mark.parametrize("case_name", CONTROLS)
def test_correlated_cte_in_lateral_control(cluster, case_name):
    assert_same_rows(cluster, *CONTROLS[case_name])


OWN = "SELECT id, day_number, weight_kg FROM wh.shipments s WHERE s.route = p.route"


@pytest.mark.parametrize(
    "subquery",
    [
        "EXISTS (FROM {own} i WHERE i.weight_kg < o.weight_kg)",
        "(SELECT count(*) FROM {own} i WHERE i.day_number <= o.day_number)",
        "(SELECT max(i.id) FROM {own} i WHERE i.weight_kg < o.weight_kg AND i.id > p.route)",
        "(SELECT i.id FROM {own} i WHERE i.weight_kg > o.weight_kg ORDER BY i.weight_kg, i.id LIMIT 1)",
        "o.id + 3 IN (SELECT DISTINCT i.id FROM {own} i WHERE i.weight_kg < o.weight_kg)",
        "(SELECT count(*) FROM {own} i JOIN {own} j ON i.id < j.id WHERE j.day_number < o.day_number)",
        "(SELECT sum(i.id) FROM {own} i)",
        "(SELECT sum(n) FROM (SELECT weight_kg % 3 AS k, count(*) AS n FROM {own} GROUP BY k) WHERE k < o.weight_kg)",
        "(SELECT count(*) FROM (FROM {own} WHERE id > 5) i WHERE i.id < o.id + p.route)",
    ],
)
def test_nested_subquery_reads_the_rows_of_its_outer_row(cluster, subquery):
    """All correlated columns are integers, so a join on the wrong one raises no error."""
    query = f"SELECT p.route, x.* FROM plan p, LATERAL ({{cte}} SELECT o.id, {subquery} FROM {{own}} o) x"
    assert_same_rows(
        cluster, query.format(cte=f"WITH own AS MATERIALIZED ({OWN})", own="own"), query.format(cte="", own=f"({OWN})")
    )


def test_two_correlated_columns(cluster):
    own = f"{OWN} AND s.day_number < p.last_day"
    query = """SELECT p.route, x.* FROM (SELECT route, route + 4 AS last_day FROM plan, range(2)) p, LATERAL (
        {cte} SELECT o.id,
        (SELECT count(*) FROM {own} i WHERE i.id < o.id AND i.weight_kg < o.weight_kg) FROM {own} o) x"""
    assert_same_rows(
        cluster, query.format(cte=f"WITH own AS MATERIALIZED ({own})", own="own"), query.format(cte="", own=f"({own})")
    )


def test_uncorrelated_limit_of_the_cte_is_refused(cluster):
    query = f"""SELECT x.* FROM plan p, LATERAL (WITH own AS MATERIALIZED ({OWN})
        SELECT (SELECT count(*) FROM (FROM own ORDER BY id LIMIT 3) i WHERE i.id < o.id) FROM own o) x"""
    with pytest.raises(duckdb.Error, match=r"UNSUPPORTED.*replace the reference"):
        assert_same_rows(cluster, query, "SELECT 1")
