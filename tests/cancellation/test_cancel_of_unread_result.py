"""I2, C7: a query is cancelled although its client is between two fetches."""

import json
import time

import duckdb
import pytest

from harness.cluster import manage_clusters
from harness.commands import create_token
from harness.polling import poll_until

ROW_COUNT = 4_000_000


@pytest.fixture(scope="module")
def small_cluster(tmp_path_factory):
    with manage_clusters(tmp_path_factory) as start_cluster:
        cluster = start_cluster("--workers", 1, "--worker-threads", 2, "--worker-memory", "1GiB")
        cluster.create_table("scans", f"SELECT i AS id, md5(i::VARCHAR) AS parcel FROM range({ROW_COUNT}) t(i)")
        yield cluster


def list_query_ids(connection):
    return [row[0] for row in connection.execute("SELECT query_id FROM splitplan_queries()").fetchall()]


def start_download(cluster, user):
    """Returns a connection with an unread result, and a second one of the same user."""
    token = create_token(cluster, user, "reader", "scans")
    connection = cluster.connect(token)
    connection.execute("BEGIN")
    connection.execute("FROM wh.scans").fetchmany(10)
    time.sleep(3)
    return connection, cluster.connect(token)


def check_query_ends(cluster, user, stop_query):
    connection, observer = start_download(cluster, user)
    assert list_query_ids(observer)
    stop_query(connection)
    assert poll_until(lambda: not list_query_ids(observer), timeout_seconds=5), "the query still runs after 5 s"


def test_interrupt_cancels_unread_result(small_cluster):
    check_query_ends(small_cluster, "interrupting", lambda connection: connection.interrupt())


def test_close_cancels_unread_result_control(small_cluster):
    check_query_ends(small_cluster, "closing", lambda connection: connection.close())


def check_interrupt_releases_pin(cluster, user, query):
    def has_pin():
        return any(pin["holder"] == f"user:{user}" for pin in json.loads(cluster.run_command("pins").stdout))

    connection = cluster.connect(create_token(cluster, user, "reader", "scans"))
    connection.execute(query).fetchmany(10)
    assert has_pin()
    connection.interrupt()
    assert poll_until(lambda: not has_pin(), timeout_seconds=10), "the pin still exists after 10 s"
    assert connection.execute("SELECT count(*) FROM wh.scans").fetchall() == [(ROW_COUNT,)]


def test_interrupt_releases_pin_of_unread_result(small_cluster):
    check_interrupt_releases_pin(small_cluster, "pinning", "FROM wh.scans")


def test_interrupt_releases_pin_of_at_clause(small_cluster):
    check_interrupt_releases_pin(small_cluster, "pinning_past", "FROM wh.scans AT (VERSION => 1)")


def test_interrupt_releases_pin_of_received_result(small_cluster):
    check_interrupt_releases_pin(
        small_cluster,
        "pinning_received",
        "FROM (FROM wh.scans AT (VERSION => 1) LIMIT 5), (FROM range(9000000) WHERE random() < 2)",
    )


def check_cancellation_is_kept(cluster, user, other_cancel_count):
    connection, observer = start_download(cluster, user)
    (query_id,) = list_query_ids(observer)
    assert observer.execute(f"FROM splitplan_cancel('{query_id}')").fetchall() == [(True,)]
    other_user = cluster.connect(create_token(cluster, "other", "reader", "scans"))
    for index in range(other_cancel_count):
        other_user.execute(f"FROM splitplan_cancel('unknown{index}')").fetchall()
    with pytest.raises(duckdb.Error, match="CANCELLED"):  # noqa: PT012 (any fetch can raise)
        while connection.fetchmany(100_000):
            pass


def test_cancellation_outlasts_many_other_cancellations(small_cluster):
    check_cancellation_is_kept(small_cluster, "many", other_cancel_count=70)


def test_cancellation_outlasts_few_other_cancellations_control(small_cluster):
    check_cancellation_is_kept(small_cluster, "few", other_cancel_count=10)
