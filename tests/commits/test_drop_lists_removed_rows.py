"""`splitplan_snapshots` lists the rows that a drop removes (S4)."""

import pytest


@pytest.mark.parametrize("table_name", ["dropped", "control"])
def test_removed_rows_are_listed(small_cluster, table_name):
    small_cluster.create_table(table_name, "SELECT range AS id FROM range(10)")
    if table_name == "dropped":
        small_cluster.run_command("table", "drop", table_name, timeout=60)
    else:
        small_cluster.run_command("load", table_name, "--replace-where", "id >= 0", timeout=60)
    with small_cluster.connect_client(threads=1, memory_limit="512MB", max_temp_directory_size="1GB") as client:
        sql = "SELECT sum(added_row_count), sum(removed_row_count) FROM splitplan_snapshots('wh') WHERE table_name = ?"
        assert client.execute(sql, [table_name]).fetchone() == (10, 10)
