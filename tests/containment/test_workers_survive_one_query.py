"""I1: a reader's query on which DuckDB 1.4.3 crashes does not stop the queries of other users."""

import contextlib

import duckdb
import pytest

from harness.commands import create_token
from harness.processes import is_running
from harness.tables import generate_table_name


def check_other_user_after(start_cluster, rows, query):
    cluster = start_cluster("--workers", 3, "--worker-threads", 1, "--worker-memory", "512MiB")
    cluster.create_table("events", rows)
    cluster.create_table("shipments", "SELECT i AS id FROM range(1000) t(i)")
    first_user = cluster.connect(create_token(cluster, "first", "reader", "events"))
    first_user.execute("SET splitplan_statement_timeout_seconds = 15")
    with contextlib.suppress(duckdb.Error):
        first_user.execute(query).fetchall()
    exited_count = sum(not is_running(pid) for pid in cluster.list_pids("worker"))
    assert exited_count == 0, f"exited_count={exited_count} of 3 workers"
    assert cluster.count_crashes() == 0
    second_user = cluster.connect(create_token(cluster, "second", "reader", "shipments"))
    assert second_user.execute("SELECT sum(id) FROM wh.shipments").fetchall() == [(499500,)]


def make_document_rows(depth):
    return f"SELECT repeat('[', {depth}) || '1' || repeat(']', {depth}) AS payload"


JSON_EXPRESSIONS = ["json_structure(payload)", "json_contains(payload, '7')", "payload::JSON::VARIANT"]


@pytest.mark.parametrize("expression", JSON_EXPRESSIONS)
def test_deep_json_ends_no_worker(start_cluster, expression):
    check_other_user_after(start_cluster, make_document_rows(300_000), f"SELECT max(hash({expression})) FROM wh.events")


def test_shallow_json_ends_no_worker_control(start_cluster):
    arguments = ", ".join(JSON_EXPRESSIONS)
    check_other_user_after(start_cluster, make_document_rows(30), f"SELECT max(hash({arguments})) FROM wh.events")


def make_mask_rows(inner_mask):
    return f"SELECT [i, 2, 3] AS weights, [{inner_mask}] AS is_delivered, [true] AS is_late FROM range(10) t(i)"


MASK_QUERY = "SELECT list_where(list_where(weights, is_delivered), is_late) FROM wh.events"


def test_selection_from_empty_selection_ends_no_worker(start_cluster):
    check_other_user_after(start_cluster, make_mask_rows("false"), MASK_QUERY)


def test_selection_from_nonempty_selection_ends_no_worker_control(start_cluster):
    check_other_user_after(start_cluster, make_mask_rows("true"), MASK_QUERY)


@pytest.mark.parametrize("element", ["i", "'text ' || i", "{'id': i}", "[i]"])
def test_selection_from_empty_lists_has_nulls(small_cluster, element):
    table_name = generate_table_name()
    small_cluster.create_table(table_name, f"SELECT [{element}] AS items, [false] AS mask FROM range(10) t(i)")
    empty = "list_where(items, mask)"
    query = f"SELECT list_where({empty}, [true]), list_select({empty}, [1, 2]), list_select(items[2:], [1])"
    rows = small_cluster.connect().execute(f"{query} FROM wh.{table_name}").fetchall()
    assert rows == [([None], [None, None], [None])] * 10
