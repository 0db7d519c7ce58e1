"""A view must give the table's answer after a dropped table is rolled back twice (V1, L15, B3)."""

import pytest

from harness.commands import get_snapshot_id
from harness.configuration import start_small_cluster

VIEW = "SELECT route_id, date_trunc('month', shipped_on), count(*), sum(charge) FROM shipments GROUP BY ALL"
QUERY = "SELECT month(shipped_on), count(*), sum(charge) FROM wh.shipments GROUP BY ALL ORDER BY ALL"
MONTH_ROW_COUNT = 280_000


def load_month(cluster, month):
    """Each month has 70,000 groups, which is above the size at which view segments are concatenated."""
    rows = (
        f"SELECT {month} * 1000000 + i AS id, i % 70000 AS route_id, make_date(2026, {month}, 1) AS shipped_on, "
        f"10 AS charge FROM range({MONTH_ROW_COUNT}) AS numbers(i)"
    )
    cluster.create_table("shipments", rows, "--partition-by", "date_trunc('month', shipped_on)")
    cluster.run_command("materialized-view", "create", "monthly", "--query", VIEW)  # Waits for the view's update.
    return get_snapshot_id(cluster, "shipments")


def check_view_after_rollbacks(start_cluster, drops_table, deleted_month):
    cluster = start_small_cluster(start_cluster)
    early_snapshot_id = load_month(cluster, 1)
    late_snapshot_id = load_month(cluster, 2)
    if drops_table:
        cluster.run_command("table", "drop", "shipments")
    cluster.run_command("table", "rollback", "shipments", "--snapshot", early_snapshot_id)
    cluster.run_command("table", "rollback", "shipments", "--snapshot", late_snapshot_id)
    load_month(cluster, 3)
    deletion = cluster.run_command("load", "shipments", "--replace-where", f"id = {deleted_month}000000", check=False)
    assert deletion.returncode == 0, deletion.stderr
    cluster.run_command("materialized-view", "create", "monthly", "--query", VIEW)

    row_counts = {month: MONTH_ROW_COUNT - (month == deleted_month) for month in (1, 2, 3)}
    with cluster.connect() as client:
        rows = client.execute(QUERY).fetchall()
        assert client.execute("SELECT materialized_views FROM splitplan_last_query()").fetchone() == ("monthly",)
    assert rows == [(month, row_count, 10 * row_count) for month, row_count in row_counts.items()]


@pytest.mark.parametrize("deleted_month", [2, 3])
def test_view_is_exact_after_drop_and_two_rollbacks(start_cluster, deleted_month):
    check_view_after_rollbacks(start_cluster, drops_table=True, deleted_month=deleted_month)


def test_view_is_exact_after_two_rollbacks_control(start_cluster):
    check_view_after_rollbacks(start_cluster, drops_table=False, deleted_month=3)
