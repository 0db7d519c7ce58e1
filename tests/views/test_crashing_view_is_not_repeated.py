"""I1, F2, V5: a row on which a view's expression fails must not end workers, least of all after each restart."""

from harness.polling import poll_until
from harness.processes import is_running

OPTIONS = ("--workers", 2, "--worker-threads", 1, "--worker-memory", "1GiB")


def have_workers_exited(cluster):
    return not any(map(is_running, cluster.list_pids("worker")))


def check_workers_after_load(start_cluster, view_key, initial_rows, appended_rows):
    cluster = start_cluster(*OPTIONS)
    cluster.create_table("shipments", "SELECT i AS id FROM range(1000) t(i)")
    cluster.create_table("events", initial_rows)
    view_query = f"SELECT {view_key} AS key, count(*) FROM events GROUP BY ALL"
    cluster.run_command("materialized-view", "create", "event_counts", "--query", view_query)
    batch_path = cluster.directory / "batch.parquet"
    cluster.connect_oracle().execute(f"COPY ({appended_rows}) TO '{batch_path}'")
    cluster.run_command("load", "events", batch_path)
    # No query runs. `cluster up` restarts the workers that have exited.
    outage_count = 0
    while outage_count < 3 and poll_until(
        lambda: have_workers_exited(cluster), timeout_seconds=30 if outage_count else 15
    ):
        outage_count += 1
        cluster.run_command("cluster", "up", "--data-dir", cluster.data_directory, check=False)
        cluster.read_state()
    assert outage_count == 0, f"every worker exited outage_count={outage_count} times without any query"
    assert cluster.connect().execute("SELECT sum(id) FROM wh.shipments").fetchall() == [(499500,)]


def check_nested_document(start_cluster, depth):
    rows = "SELECT repeat('[', {0}) || '1' || repeat(']', {0}) AS payload"
    check_workers_after_load(start_cluster, "json_structure(payload)::VARCHAR", rows.format(1), rows.format(depth))


def test_deep_document_under_view_ends_no_worker(start_cluster):
    check_nested_document(start_cluster, depth=100_000)


def test_shallow_document_under_view_ends_no_worker_control(start_cluster):
    check_nested_document(start_cluster, depth=100)


def check_list_masks(start_cluster, is_delivered):
    rows = "SELECT [i, 2, 3] AS weights, [{}] AS is_delivered, [true] AS is_late FROM range(10) t(i)"
    view_key = "list_where(list_where(weights, is_delivered), is_late)[1]"
    check_workers_after_load(start_cluster, view_key, rows.format("true"), rows.format(is_delivered))


def test_batch_without_selected_elements_ends_no_worker(start_cluster):
    check_list_masks(start_cluster, is_delivered="false")


def test_batch_with_selected_elements_ends_no_worker_control(start_cluster):
    check_list_masks(start_cluster, is_delivered="true")
