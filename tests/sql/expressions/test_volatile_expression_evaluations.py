"""Each occurrence of a volatile expression must be evaluated exactly once for each row."""

import itertools

import pytest

from harness.queries import assert_same_rows

pytestmark = pytest.mark.shares_cluster


# Each value is a query and an equivalent reference query.
CASES = {
    "having": (
        "SELECT min(bucket) FROM (SELECT floor(random() * 4) AS bucket, count(*) FROM wh.shipments, range(100) "
        "GROUP BY 1 HAVING bucket >= 1)",
        "SELECT 1",
    ),
    "in_list": (
        "SELECT count(*) FROM wh.shipments WHERE floor(random() * 2)::INTEGER * 10 IN (0, 10)",
        "SELECT 30",
    ),
    "not_in": (
        "SELECT count(*) FROM wh.shipments WHERE floor(random() * 2)::INTEGER + id NOT IN (id, id + 1)",
        "SELECT 0",
    ),
    "projected_in": (
        "SELECT bool_and(is_member) FROM (SELECT floor(random() * 2)::INTEGER * 10 IN (0, 10) AS "
        "is_member FROM wh.shipments)",
        "SELECT true",
    ),
    "outer_filter": (
        "SELECT min(bucket), max(route) FROM (SELECT floor(random() * 4) AS bucket, route, sum(id) FROM "
        "wh.shipments, range(100) GROUP BY 1, 2) WHERE bucket >= 1",
        "SELECT 1, 2",
    ),
}
CONTROLS = {
    "having": (
        "SELECT min(bucket) FROM (SELECT id % 4 AS bucket, count(*) FROM wh.shipments, range(100) GROUP BY 1 "
        "HAVING bucket >= 1)",
        "SELECT 1",
    ),
    "in_list": (
        "SELECT count(*) FROM wh.shipments WHERE id % 2 * 10 IN (0, 10)",
        "SELECT 30",
    ),
}


@pytest.mark.parametrize("case_name", CASES)
def test_volatile_expression_evaluations(cluster, case_name):
    assert_same_rows(cluster, *CASES[case_name])


@pytest.mark.parametrize("case_name", CONTROLS)
def test_volatile_expression_evaluations_control(cluster, case_name):
    assert_same_rows(cluster, *CONTROLS[case_name])


def test_nullif_draws_once(cluster):
    assert_same_rows(
        cluster, "SELECT count(*) FROM wh.shipments, range(100) WHERE nullif(floor(random() * 2), 1) = 1", "SELECT 0"
    )


@pytest.mark.parametrize(
    "expression",
    [
        "CASE floor(random() * 3) WHEN 0 THEN true WHEN 1 THEN true WHEN 2 THEN true ELSE false END",
        "CASE floor(random() * 2)::INTEGER WHEN 0 THEN true WHEN 1.0 THEN true ELSE false END",
        "coalesce(nullif(floor(random() * 2), 1), 0) = 0",
        "nullif(nullif(floor(random() * 3), 1), 2) IS DISTINCT FROM 1",
        "nullif(floor(random() * 2)::INTEGER + id, id + 0.0) IS DISTINCT FROM id",
        "(SELECT nullif(floor(random() * 2) + route, s.route) IS DISTINCT FROM route FROM plan WHERE route = s.route)",
    ],
)
@pytest.mark.parametrize(
    "query",
    [
        "SELECT count(*), sum(id) FROM wh.shipments s, range(100) WHERE {}",
        "SELECT count(*) FILTER ({0}), sum(if({0}, id, 0)) FROM wh.shipments s, range(100)",
        "SELECT count(*), sum(id) FROM (SELECT id, {} AS is_kept FROM wh.shipments s, range(100)) WHERE is_kept",
    ],
)
def test_case_operand_draws_once(cluster, query, expression):
    assert_same_rows(cluster, query.format(expression), "SELECT 3000, 43500")


def test_repeated_calls_draw_separately(cluster):
    expression = "CASE WHEN floor(random() * 2) = 1 THEN NULL ELSE floor(random() * 2) END"
    assert_same_rows(cluster, f"SELECT max({expression}) FROM wh.shipments, range(100)", "SELECT 1")


def test_operand_in_lambda_is_evaluated_once(cluster):
    sql = "SELECT count(*) FROM wh.shipments WHERE list_transform(range(id + 50), x -> nullif(random() < 0.5, true))"
    assert_same_rows(cluster, f"{sql}.list_contains(true)", "SELECT 0")


@pytest.mark.parametrize(
    "predicate",
    [
        "NOT list_transform(range(20), x -> nullif(floor(random() * 2) + x + id, x + id) = x + id).list_contains(true)",
        "CASE WHEN id = 0 THEN true ELSE nullif(floor(random() * 2)::INTEGER * (id // id), 1) IS DISTINCT FROM 1 END",
        "CASE floor(random() * 2) WHEN 0 THEN [id].list_transform(x -> x + route)[1] WHEN 1 THEN id + route END >= 0",
        "nullif(['a', 'b'][1 + floor(random() * 2)::INTEGER], 'A' COLLATE NOCASE) IS DISTINCT FROM 'a'",
        "nullif([{'n': floor(random() * 2)}], [{'n': 1}]) IS DISTINCT FROM [{'n': 1}]",
        "CASE floor(random() * 2) WHEN 0 THEN NULL WHEN 1 THEN NULL END IS NULL",
        "NOT ('2' LIKE '2%%' ESCAPE if(random() < 2, '%', '!'))",
        "'2%' LIKE '2%%' ESCAPE if(random() < 0.5, '%', '!')",
        "date_part(if(random() < 0.5, 'epoch', 'year'), to_timestamp(1970)) = 1970",
    ],
)
def test_predicate_holds_for_every_draw(cluster, predicate):
    assert_same_rows(cluster, f"SELECT count(*) FROM wh.shipments, range(100) WHERE {predicate}", "SELECT 3000")


@pytest.mark.parametrize(
    "predicate",
    [
        "nullif((SELECT floor(random() * 2) + id + range * 0), id) IS DISTINCT FROM id",
        "nullif((SELECT random() + range * 0 + id * 0) < 0.5, true) IS NOT TRUE",
        "CASE EXISTS (SELECT 1 WHERE random() + range * id * 0 < 0.5) WHEN true THEN true WHEN false THEN true END",
        "CASE (SELECT range % 2 FROM range(100) ORDER BY random() LIMIT 1) WHEN 0 THEN true WHEN 1 THEN true END",
    ],
)
def test_subquery_operand_is_drawn_once(cluster, predicate):
    test_predicate_holds_for_every_draw(cluster, predicate)


@pytest.mark.parametrize(
    "condition",
    ["nullif(floor(random() * 2), 1) + 100 * id = 100 * range + 1", "nullif(floor(random() * 2) + id, range) = range"],
)
def test_operand_in_join_condition_is_evaluated_once(cluster, condition):
    sql = f"SELECT count(range) FROM wh.shipments LEFT JOIN range(30) ON {condition}"
    assert_same_rows(cluster, sql, "SELECT 0")


def test_guarded_udf_is_called_once_for_each_row(cluster):
    assert_same_rows(cluster, "SELECT count(*) FROM wh.shipments", "SELECT 30")
    connection, counter = cluster.connect(), itertools.count()
    connection.create_function("next_number", lambda _: next(counter), ["INTEGER"], "INTEGER", side_effects=True)
    sql = "SELECT sum(CASE WHEN id < 10 THEN nullif(next_number(id), -1) END) FROM wh.shipments"
    assert connection.execute(sql).fetchall() == [(45,)]
    assert next(counter) == 10


@pytest.mark.parametrize(
    ("call", "reference_call"),
    [
        (
            "fill(if(id IN (3, 4), DATE '2026-01-20' - id + floor(random())::INTEGER, NULL)) OVER (ORDER BY id)",
            "DATE '2026-01-20' - id",
        ),
        (
            "count(*) OVER (ORDER BY id ROWS BETWEEN 5 + floor(random() * 2)::INTEGER FOLLOWING AND 2 FOLLOWING)",
            "0",
        ),
        ("count(*) OVER (ORDER BY random() RANGE BETWEEN 1e-15 PRECEDING AND 1e-15 FOLLOWING)", "1"),
        ("count(*) OVER (ORDER BY random() RANGE BETWEEN 0.5 FOLLOWING AND 0.1 FOLLOWING)", "0"),
    ],
)
def test_window_operand_is_evaluated_once(cluster, call, reference_call):
    assert_same_rows(cluster, *(f"SELECT id, {item} FROM wh.shipments" for item in (call, reference_call)))


def test_cast_of_two_tables_stays_behind_guard(cluster):
    sql = """
        SELECT count(*) FROM wh.shipments JOIN (SELECT route, if(route = 1, 'x', '1') AS code FROM plan) USING (route)
        WHERE nullif(floor(random()) + length(code) + id * 0 + (code = 'x')::INTEGER, 2) = 1
          AND (code || id)::INTEGER > 0"""
    assert_same_rows(cluster, sql, "SELECT 20")


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT max(CASE WHEN (SELECT floor(random() * 2) + range * 0) = 1 THEN NULL "
        "ELSE (SELECT floor(random() * 2) + range * 0) END) FROM wh.shipments, range(1000)",
        "WITH draws AS NOT MATERIALIZED (SELECT floor(random() * 2) AS n FROM range(100)) "
        "SELECT max(CASE WHEN a.n = 1 THEN NULL ELSE b.n END) FROM wh.shipments, draws a, draws b",
    ],
)
def test_repeated_subqueries_draw_separately(cluster, sql):
    assert_same_rows(cluster, sql, "SELECT 1")


def test_argument_of_built_in_macro_is_evaluated_once(cluster):
    sql = "SELECT count(*) FROM wh.shipments, range(100) WHERE fmod(random() * 10, 3) NOT BETWEEN 0 AND 3"
    assert_same_rows(cluster, sql, "SELECT 0")


DRAW = "floor(random() * 2)::INTEGER"


@pytest.mark.parametrize(
    "predicate",
    [
        f"fmod(10, 3 + {DRAW}) IN (1, 2)",
        f"fmod(10 + id * 12 + 12 * {DRAW}, 3 + {DRAW}) IN (1, 2)",
        "fmod(fmod(random() * 100, 7), 3) BETWEEN 0 AND 3",
        "list_max(list_transform(range(9), x -> abs(fmod(random() * 10 + x + id, 3) - 1.5))) <= 1.5",
        f"round_even(2.5 + {DRAW} * 0.3, 0) IN (2, 3) AND round_even([2.5, 1.0][1 + {DRAW}], 0) IN (1, 2)",
        f"roundbankers([2.5, 1.0][1 + {DRAW}]::DOUBLE, route * 0) IN (1, 2)",
        f"split_part('a,b', ',', [1, NULL][1 + {DRAW}]) IS DISTINCT FROM ''",
        f"split_part(['a,b', NULL][1 + {DRAW}], ',', 1) IS DISTINCT FROM ''",
        f"array_pop_back([[1, 2], [3, 4, 5]][1 + {DRAW}]) IN ([1], [3, 4])",
        f"len(list_intersect([id, id + 1], [id + {DRAW}, route - 5])) = 1",
        f"list_transform(range(5), x -> len(array_intersect([x, x + 1], [x + {DRAW}, -1 - id]))) = [1, 1, 1, 1, 1]",
        "fmod((SELECT random() * 10 + id + range), 3) BETWEEN 0 AND 3",
        "fmod((SELECT random() * 1000) + random(), 3) BETWEEN 0 AND 3",
        "fmod((SELECT range FROM range(1000) USING SAMPLE 1), 3) BETWEEN 0 AND 2",
        f"coalesce(nullif(nullif((SELECT {DRAW} + {DRAW} + range * 0), 1), 2), 0) = 0",
        f"nullif({DRAW} + id * 0 IN (SELECT route FROM plan WHERE route > 0), true) IS NOT TRUE",
    ],
)
def test_macro_argument_is_drawn_once(cluster, predicate):
    test_predicate_holds_for_every_draw(cluster, predicate)


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT round(weighted_avg(1, random()) * wavg(id * 0 + 1, 1 + random()), 9) FROM wh.shipments",
        f"SELECT DISTINCT weighted_avg([1, NULL][1 + {DRAW}], id + 1) FROM wh.shipments, range(100) GROUP BY route",
        "SELECT (count(*) = 1500)::INTEGER FROM (SELECT nullif(nullif(ntile(2) OVER (ORDER BY random()), 1), 3) "
        "AS tile FROM wh.shipments, range(100)) WHERE tile = 2",
    ],
)
def test_aggregate_and_window_arguments_are_drawn_once(cluster, sql):
    assert_same_rows(cluster, sql, "SELECT 1")


@pytest.mark.parametrize(
    ("definition", "expression"),
    [
        (f"draw() AS {DRAW}", "draw() - 1 * floor(draw() / 1)"),
        (f"draw() AS {DRAW}", "CASE WHEN draw() = 1 THEN NULL ELSE draw() END"),
        (f"draw(x) AS (SELECT {DRAW} + x * 0)", "CASE WHEN draw(range) = 1 THEN NULL ELSE draw(range) END"),
        (f"draw(x) AS (SELECT {DRAW} + x * 0)", "CASE WHEN draw(range) = 1 THEN 0 WHEN draw(range) = 1 THEN 1 END"),
        (f"draw(x) AS {DRAW} - x", "draw(draw(0))"),
    ],
)
def test_calls_of_user_macro_draw_separately(cluster, definition, expression):
    assert_same_rows(cluster, "SELECT count(*) FROM wh.shipments", "SELECT 30")
    connection = cluster.connect().execute(f"CREATE MACRO {definition}")
    assert connection.execute(f"SELECT max({expression}) FROM wh.shipments, range(200)").fetchall() == [(1,)]
