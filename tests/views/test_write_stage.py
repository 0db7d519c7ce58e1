"""A view's segments are stored by the tasks of a write stage, and those of exactly one attempt count."""

import pytest

from harness.cluster import get_last_query

ROW_COUNT = 9_000_000
VIEW_SQL = "SELECT id, store FROM sales WHERE status = 'returned'"
QUERY = (
    "SELECT count(*), count(DISTINCT id), sum(id * store), sum(hash(id, store)) FROM wh.sales WHERE status = 'returned'"
)


@pytest.mark.parametrize("layout_arguments", [(), ("--cluster-by", "store")], ids=["unsorted", "sorted"])
def test_view_has_each_row_once_after_a_worker_dies_while_it_stores(start_cluster, monkeypatch, layout_arguments):
    cluster = start_cluster("--workers", 2, "--worker-threads", 2)
    rows_sql = f"""SELECT range AS id, range % 1000 AS store, if(range % 5 < 2, 'returned', 'sold') AS status
                   FROM range({ROW_COUNT})"""
    cluster.create_table("sales", rows_sql, *layout_arguments)
    cluster.kill_process("worker-1")
    with monkeypatch.context() as patch:
        patch.setenv("SPLITPLAN_CRASH_AT", "write.after_segment")
        cluster.start_processes()
    client = cluster.connect_client()
    expected = cluster.connect_oracle().execute(QUERY).fetchall()

    for _ in range(10):  # The restarted worker gets no task until the coordinator has reconnected.
        cluster.run_command("materialized-view", "create", "returns", "--query", VIEW_SQL)
        assert client.execute(QUERY).fetchall() == expected
        assert get_last_query(client)["materialized_views"] == "returns"
        if not cluster.is_process_runnable("worker-1"):
            break
        cluster.run_command("materialized-view", "drop", "returns")
    assert not cluster.is_process_runnable("worker-1")
    cluster.run_command("gc", "--retention", 0)
    assert client.execute(QUERY).fetchall() == expected
