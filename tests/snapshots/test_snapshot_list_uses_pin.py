"""In a BEGIN block, splitplan_snapshots must describe the block's snapshot."""

RECONCILIATION_SQL = """
    SELECT (SELECT count(*) FROM wh.{0}),
           (SELECT sum(added_row_count - removed_row_count) FROM splitplan_snapshots('wh') WHERE table_name = '{0}')
"""


def reconcile_row_counts(cluster, table_name, has_concurrent_commit):
    path = cluster.create_table(table_name, "SELECT i AS shipment_id FROM range(10) t(i)")
    connection = cluster.connect()
    connection.execute("BEGIN")
    connection.execute(f"SELECT count(*) FROM wh.{table_name}").fetchall()
    if has_concurrent_commit:
        cluster.run_command("load", table_name, path)
    assert connection.execute(RECONCILIATION_SQL.format(table_name)).fetchone() == (10, 10)


def test_snapshot_list_matches_pinned_table(small_cluster):
    reconcile_row_counts(small_cluster, "shipments", has_concurrent_commit=True)


def test_without_commit_control(small_cluster):
    reconcile_row_counts(small_cluster, "routes", has_concurrent_commit=False)
