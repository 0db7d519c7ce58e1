"""`--replace-where` must delete exactly the rows that a query with the same predicate selects."""

import pytest

pytestmark = pytest.mark.shares_cluster


# Every tenth contract is open. A date part of an infinite time is NULL.
CONTRACTS_SQL = """
    SELECT i AS id, CASE WHEN i % 10 = 0 THEN {open_end}
        ELSE TIMESTAMP '2026-01-01' + to_hours(i * 7) END::{type} AS ends_at
    FROM range(1000) AS t(i)"""
CASES = {
    "month_range": ("DATE", "month(ends_at) BETWEEN 1 AND 12"),
    "month_not_null": ("TIMESTAMP", "month(ends_at) IS NOT NULL"),
    "hour_range": ("TIMESTAMP", "id < 500 AND hour(ends_at) >= 0"),
    "month_null": ("DATE", "month(ends_at) IS NULL"),
}


def check_deletion(cluster, table, type_name, predicate, open_end):
    cluster.create_table(table, CONTRACTS_SQL.format(open_end=open_end, type=type_name))
    client = cluster.connect()
    expected = client.execute(f"SELECT count(*), sum(id) FROM wh.{table} WHERE ({predicate}) IS NOT TRUE").fetchall()
    oracle = cluster.connect_oracle().execute("PRAGMA disable_optimizer")
    assert (
        oracle.execute(f"SELECT count(*), sum(id) FROM wh.{table} WHERE ({predicate}) IS NOT TRUE").fetchall()
        == expected
    )
    cluster.run_command("load", table, "--replace-where", predicate)
    assert client.execute(f"SELECT count(*), sum(id) FROM wh.{table}").fetchall() == expected


@pytest.mark.parametrize("name", CASES)
def test_deletion_with_infinite_times(small_cluster, name):
    check_deletion(small_cluster, name, *CASES[name], open_end="TIMESTAMP 'infinity'")


@pytest.mark.parametrize("name", CASES)
def test_deletion_with_null_times_control(small_cluster, name):
    check_deletion(small_cluster, name + "_control", *CASES[name], open_end="NULL")
