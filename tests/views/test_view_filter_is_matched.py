"""A materialized view must answer its own query, whatever the form of its filter (V2)."""

import uuid

import pytest

QUERY = "SELECT store, count(*) AS order_count FROM orders WHERE {} GROUP BY store"


@pytest.fixture(scope="module", autouse=True)
def create_orders(small_cluster):
    small_cluster.create_table(
        "orders",
        "SELECT i % 5 AS store, i % 13 AS status, DATE '2024-01-01' + (i % 900)::INTEGER AS day FROM range(20000) r(i)",
    )


def run_with_view(cluster, view_query, query):
    """Checks the rows of `query`, and returns True if it has read the view."""
    view_name = f"v_{uuid.uuid4().hex[:8]}"
    cluster.run_command("materialized-view", "create", view_name, "--query", view_query)
    connection = cluster.connect()
    connection.execute("USE wh")
    rows = connection.execute(query).fetchall()
    last_query = connection.execute("FROM splitplan_last_query()").fetchone()
    cluster.run_command("materialized-view", "drop", view_name)
    assert sorted(rows) == sorted(cluster.connect_oracle().execute("USE wh").execute(query).fetchall())
    return view_name in last_query


def check_view_is_used(cluster, condition):
    assert run_with_view(cluster, QUERY.format(condition), QUERY.format(condition))


@pytest.mark.parametrize(
    "condition",
    [
        "status IN (1, 3, 5, 7, 9)",
        "year(day) BETWEEN 2024 AND 2025",
        "1 = 1 AND status > 2",
        "status NOT IN (1, 3, 5, 7, 9)",
        "status NOT IN (1, 3)",
        "status IN (1, 2, 3, 4, 5)",
        "status IN (1, 3, 5, 7, NULL)",
        "month(day) IN (1, 3)",
        "month(day) IN (1, 3, 5, 7, 9) AND status IN (1, 3, 5, 7, 9)",
        "status IN (1, 3, 5, 7, 9) OR month(day) IN (1, 3) OR year(day) BETWEEN 2020 AND 2024",
        "year(day) > 2023 AND year(day) < 2026",
        "year(day) NOT BETWEEN 2020 AND 2024",
        "status::VARCHAR IN ('1', '3', '5', '7', '9')",
    ],
)
def test_view_answers_its_query(small_cluster, condition):
    check_view_is_used(small_cluster, condition)


@pytest.mark.parametrize("condition", ["status IN (1, 3, 5, 7)", "status BETWEEN 2 AND 7", "status > 2"])
def test_other_filter_control(small_cluster, condition):
    check_view_is_used(small_cluster, condition)


@pytest.mark.parametrize(
    ("view_condition", "condition"),
    [
        ("status IN (1, 3, 5, 7, 9, 11)", "status IN (1, 3, 5, 7, 9)"),
        ("status IN (1, 3, 5, 7, 9)", "status IN (1, 3, 5, 7, 11)"),
        ("status IN (1, 3, 5, 7, 9)", "status NOT IN (1, 3, 5, 7, 9)"),
        ("status NOT IN (1, 3, 5, 7, NULL)", "status NOT IN (1, 3, 5, 7, 9)"),
        ("year(day) BETWEEN 2024 AND 2025", "year(day) >= 2024"),
        ("year(day) >= 2024", "year(day) BETWEEN 2024 AND 2025"),
    ],
)
def test_view_with_other_rows_is_not_used(small_cluster, view_condition, condition):
    assert not run_with_view(small_cluster, QUERY.format(view_condition), QUERY.format(condition))


@pytest.mark.parametrize("values", ["11, 1, 3, 5, 7, 9, 9", "1, 3, 5, 7, 9"])
def test_projection_view_with_list(small_cluster, values):
    query = "SELECT store, status FROM orders WHERE status IN ({})"
    assert run_with_view(small_cluster, query.format("1, 3, 5, 7, 9, 11"), query.format(values))
