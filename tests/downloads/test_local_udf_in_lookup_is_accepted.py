"""A UDF on a local column of a lookup subquery must leave the aggregate in the cluster (A2, B1)."""

import pytest


@pytest.fixture(scope="module")
def route_id_type():
    """The cast to the BIGINT of plan.route_id keeps the delim join in the plan."""
    return "INTEGER"


LOOKUP_QUERY = """
    SELECT (SELECT {} FROM {} p WHERE p.route_id = s.route_id) AS label, sum(charge), max(note)
    FROM wh.shipments s GROUP BY label
"""


def test_udf_in_lookup_subquery(check_statement):
    check_statement(LOOKUP_QUERY.format("clean(region)", "plan"))


def test_udf_in_derived_table_of_lookup_subquery(check_statement):
    check_statement(LOOKUP_QUERY.format("region", "(SELECT route_id, clean(region) AS region FROM plan)"))


def test_built_in_function_control(check_statement):
    check_statement(LOOKUP_QUERY.format("upper(region)", "plan"))


def test_left_join_control(check_statement):
    check_statement(
        "SELECT clean(region), sum(charge), max(note) FROM wh.shipments LEFT JOIN plan USING (route_id) GROUP BY 1"
    )


@pytest.mark.parametrize(
    "sql",
    [
        LOOKUP_QUERY.format("count(clean(region))", "plan"),
        LOOKUP_QUERY.format("max(clean(region))", "plan").replace("p.route_id =", "p.route_id <"),
        LOOKUP_QUERY.format("clean(region)", "plan").replace("GROUP BY", "JOIN plan o ON o.route_id = charge GROUP BY"),
    ],
    ids=["count", "inequality", "outer_rows_with_local_table"],
)
def test_udf_in_other_subqueries(check_statement, sql):
    check_statement(sql)


@pytest.mark.xfail(reason="local_udf_in_lookup_is_refused", strict=True)
def test_udf_in_two_lookup_subqueries(check_statement):
    check_statement("""
        SELECT (SELECT clean(region) FROM plan p WHERE p.route_id = s.route_id),
               (SELECT clean(region) FROM plan p WHERE p.route_id = s.route_id + 1), sum(charge), max(note)
        FROM wh.shipments s GROUP BY 1, 2
    """)
