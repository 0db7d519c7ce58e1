"""I4, I1: a short query does not wait for the admission slots of long ones."""

import time

from harness.commands import create_reader_token
from harness.polling import poll_until
from harness.queries import connect_uncached, repeat_queries

MAX_RUNNING_QUERIES = 512  # The default.
LONG_QUERY = "SELECT sum(hash(a.id, b.id)) FROM wh.shipments a, wh.shipments b"


def check_short_query(start_cluster, long_query_count):
    cluster = start_cluster("--workers", 1, "--worker-threads", 2, "--worker-memory", "2GiB")
    cluster.create_table("shipments", "SELECT i AS id FROM range(100000) t(i)")
    first, second, third = (
        connect_uncached(cluster, create_reader_token(cluster, user, "shipments"))
        for user in ("first", "second", "third")
    )
    administrator = cluster.connect()
    sessions = [((first, second)[index % 2].cursor(), LONG_QUERY) for index in range(long_query_count)]

    def count_running_queries():
        return administrator.execute("SELECT count(*) FROM splitplan_queries() WHERE state = 'running'").fetchone()[0]

    with repeat_queries(sessions):
        assert poll_until(lambda: count_running_queries() == long_query_count, 120), count_running_queries()
        time.sleep(5)
        start_time = time.monotonic()
        third.execute("SET splitplan_statement_timeout_seconds = 60")
        try:
            assert third.execute("SELECT sum(id) FROM wh.shipments WHERE id < 1000").fetchall() == [(499500,)]
        finally:
            print(f"seconds={time.monotonic() - start_time:.1f}")
        assert time.monotonic() - start_time < 20


def test_short_query_beside_two_users_with_all_slots(start_cluster):
    check_short_query(start_cluster, MAX_RUNNING_QUERIES)


def test_short_query_with_one_free_slot_control(start_cluster):
    check_short_query(start_cluster, MAX_RUNNING_QUERIES - 1)
