"""IN, ANY and ALL must convert a TIMESTAMP or DATE to TIMESTAMPTZ in the session's time zone, as a comparison does."""

import pytest

pytestmark = pytest.mark.shares_cluster


# Each pair is equivalent by definition, because cutoffs has one row without NULLs.
PREDICATES = [
    ("shipped_at IN (SELECT local_time FROM wh.cutoffs)", "shipped_at = (SELECT local_time FROM wh.cutoffs)"),
    ("shipped_at > ANY (SELECT local_time FROM wh.cutoffs)", "shipped_at > (SELECT local_time FROM wh.cutoffs)"),
    ("shipped_at <= ALL (SELECT local_time FROM wh.cutoffs)", "shipped_at <= (SELECT local_time FROM wh.cutoffs)"),
    ("shipped_at IN (SELECT local_date FROM wh.cutoffs)", "shipped_at = (SELECT local_date FROM wh.cutoffs)"),
    (
        "shipped_at IN (SELECT local_time FROM wh.cutoffs WHERE id > 0)",
        "shipped_at = (SELECT local_time FROM wh.cutoffs)",
    ),
    ("shipped_at IN (SELECT TIMESTAMP '2026-01-02 08:00')", "shipped_at = TIMESTAMP '2026-01-02 08:00'"),
]


@pytest.fixture(scope="module")
def warehouse(three_worker_cluster):
    three_worker_cluster.create_table(
        "shipments",
        "SELECT i AS id, TIMESTAMPTZ '2026-01-01 00:00:00+00' + to_minutes(30 * i) AS shipped_at "
        "FROM range(200) source(i)",
    )
    three_worker_cluster.create_table(
        "cutoffs", "SELECT TIMESTAMP '2026-01-02 08:00' AS local_time, DATE '2026-01-02' AS local_date"
    )
    return three_worker_cluster


def assert_equal_rows(cluster, time_zone, predicates):
    connection = cluster.connect()
    connection.execute(f"SET TimeZone = '{time_zone}'")
    sql = "SELECT count(*), min(id), max(id) FROM wh.shipments WHERE {}"
    actual, expected = (connection.execute(sql.format(predicate)).fetchall() for predicate in predicates)
    assert expected[0][0] > 0
    assert actual == expected


@pytest.mark.parametrize("predicates", PREDICATES, ids=["in", "any", "all", "in_date", "correlated", "local"])
def test_quantified_comparison_uses_session_time_zone(warehouse, predicates):
    assert_equal_rows(warehouse, "Asia/Kolkata", predicates)


@pytest.mark.parametrize("predicates", PREDICATES, ids=["in", "any", "all", "in_date", "correlated", "local"])
def test_quantified_comparison_in_utc_control(warehouse, predicates):
    assert_equal_rows(warehouse, "UTC", predicates)
