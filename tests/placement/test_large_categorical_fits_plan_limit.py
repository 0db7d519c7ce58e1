"""A pandas Categorical with many labels must join as the same column of strings does."""

import pandas
import pytest

pytestmark = pytest.mark.shares_cluster


LABEL_COUNT = 300_000
QUERIES = {
    "arg_max": "SELECT arg_max(customer, weight)::VARCHAR FROM wh.shipments JOIN customers USING (id)",
    "lag": (
        "SELECT lag(customer) OVER (ORDER BY weight)::VARCHAR FROM wh.shipments "
        "JOIN customers USING (id) ORDER BY weight"
    ),
}


@pytest.fixture(scope="module")
def warehouse(three_worker_cluster):
    three_worker_cluster.create_table("shipments", "SELECT i AS id, i * 37 % 100 AS weight FROM range(100) source(i)")
    return three_worker_cluster


def assert_equal_to_duckdb(cluster, sql, is_categorical):
    labels = pandas.Index([f"{index:032x}" for index in range(LABEL_COUNT)], dtype=object)
    column = (
        pandas.Categorical.from_codes(range(LABEL_COUNT), labels)
        if is_categorical
        else pandas.Series(labels, dtype=object)
    )
    frame = pandas.DataFrame({"id": range(LABEL_COUNT), "customer": column})
    expected, actual = (
        connection.register("customers", frame).execute(sql).fetchall()
        for connection in (cluster.connect_oracle(), cluster.connect())
    )
    assert actual == expected


@pytest.mark.parametrize("query_name", QUERIES)
def test_categorical_column(warehouse, query_name):
    assert_equal_to_duckdb(warehouse, QUERIES[query_name], is_categorical=True)


@pytest.mark.parametrize("query_name", QUERIES)
def test_string_column_control(warehouse, query_name):
    assert_equal_to_duckdb(warehouse, QUERIES[query_name], is_categorical=False)


@pytest.mark.xfail(reason="large_categorical_exceeds_plan_limit", strict=True)
def test_categorical_inside_a_nested_value(warehouse):
    sql = "SELECT list(customer ORDER BY weight) FROM wh.shipments JOIN customers USING (id)"
    assert_equal_to_duckdb(warehouse, sql, is_categorical=True)
