"""I4, I13: no query starves, and the largest queries keep 8% of a saturated worker."""

import time

from harness.commands import create_reader_token
from harness.queries import connect_uncached, repeat_queries

SHORT_QUERY = "SELECT count(*) FROM wh.depots WHERE md5(id::VARCHAR) LIKE '00%'"
LONG_QUERY = "SELECT count(*) FROM wh.shipments WHERE md5(id::VARCHAR) LIKE '00%'"
# The long query needs 2 to 3 s of CPU time, which is 38 s at a share of 8%.
TIMEOUT_SECONDS = 120


def check_long_query(start_cluster, user_count):
    cluster = start_cluster("--workers", 1, "--worker-threads", 1, "--worker-memory", "2GiB")
    cluster.create_table("depots", "SELECT i AS id FROM range(60000) t(i)")
    cluster.create_table("shipments", "SELECT i AS id FROM range(10000000) t(i)", "--threads", 2)
    tokens = [create_reader_token(cluster, f"analyst_{index}", "depots") for index in range(user_count)]
    sessions = [(connect_uncached(cluster, token), SHORT_QUERY) for token in tokens]
    connection = connect_uncached(cluster)
    connection.execute(f"SET splitplan_statement_timeout_seconds = {TIMEOUT_SECONDS}")
    start_time = time.monotonic()
    expected_rows = connection.execute(LONG_QUERY).fetchall()
    print(f"idle_seconds={time.monotonic() - start_time:.1f}")
    with repeat_queries(sessions) as outcomes:
        time.sleep(10)
        start_time = time.monotonic()
        try:
            assert connection.execute(LONG_QUERY).fetchall() == expected_rows
        finally:
            print(f"seconds={time.monotonic() - start_time:.1f} short_query_count={len(outcomes)}")


def test_long_query_beside_many_short_ones(start_cluster):
    check_long_query(start_cluster, user_count=48)


def test_long_query_on_idle_worker_control(start_cluster):
    check_long_query(start_cluster, user_count=0)
