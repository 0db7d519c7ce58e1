"""A cast must not fail on a row that a preceding UDF in `nullif` or `CASE x WHEN` excludes (A1, A9)."""

import pytest

pytestmark = pytest.mark.shares_cluster


READINGS_SQL = "SELECT i AS id, CASE WHEN i % 10 = 0 THEN 'n/a' ELSE i::VARCHAR END AS weight FROM range(300) t(i)"


def classify_text(text):
    return "number" if text.isdigit() else "text"


@pytest.fixture(scope="module")
def connections(small_cluster):
    small_cluster.create_table("readings", READINGS_SQL)
    connections = small_cluster.connect(), small_cluster.connect_oracle()
    for connection in connections:
        connection.create_function("classify_text", classify_text, ["VARCHAR"], "VARCHAR", side_effects=True)
    return connections


def check_guard(connections, guard):
    connection, oracle = connections
    query = f"SELECT count(*) FROM wh.readings WHERE {guard} AND weight::INT > 5"
    assert oracle.execute(query).fetchall() == [(265,)]
    assert connection.execute(query).fetchall() == [(265,)]


@pytest.mark.parametrize(
    "guard",
    [
        "nullif(classify_text(weight), 'text') IS NOT NULL",
        "CASE classify_text(weight) WHEN 'number' THEN true WHEN 'text' THEN false END",
    ],
    ids=["nullif", "case"],
)
def test_guard_with_repeated_operand(connections, guard):
    check_guard(connections, guard)


def test_guard_with_comparison_control(connections):
    check_guard(connections, "classify_text(weight) = 'number'")
