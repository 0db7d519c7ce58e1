"""I4, I1: a short query does not wait for the memory of long ones."""

import time

import pytest

from harness.commands import create_reader_token
from harness.queries import connect_uncached, repeat_queries

ROW_COUNT = 6_000_000
DURATION_SECONDS = 60
MAX_SECONDS = 15
# Each takes under 0.5 s on the idle worker.
SHORT_QUERIES = [
    "SELECT count(DISTINCT (amount, parent_id)) FROM wh.events WHERE id < 300000",
    """SELECT count(*), max(row_count) FROM (SELECT route, id % 3000, count(*) AS row_count
       FROM wh.events WHERE id < 600000 GROUP BY CUBE (route, id % 3000))""",
]
ORDINARY_QUERIES = [
    f"SELECT count(DISTINCT (amount, parent_id)) FROM wh.events WHERE id < {100_000 + 90_000 * index}"
    for index in range(24)
]
# These need as much CPU time as the aggregates and the long queries, but no memory.
CPU_QUERIES = [
    f"SELECT count(*) FROM wh.events WHERE id < {100_000 + 90_000 * index} AND md5(id::VARCHAR) LIKE '00%'"
    for index in range(24)
] + ["SELECT sum(levenshtein(repeat(route, 20), repeat(id::VARCHAR, 12))) FROM wh.events"] * 5
LONG_JOIN = """SELECT sum(levenshtein(repeat(a.route, 20), repeat(b.route, 20)))
               FROM wh.events a JOIN wh.events b ON a.parent_id = b.id"""
PAIRS = "FROM wh.customers a, wh.customers b"
LONG_QUERIES = [LONG_JOIN] * 3 + [
    f"SELECT count(DISTINCT (a.id, b.id)) {PAIRS} WHERE levenshtein(repeat(a.name, 3), b.name) > 0",
    f"SELECT len(list(levenshtein(repeat(a.name, 5), repeat(b.name, 5)))) {PAIRS}",
]


def check_short_queries(start_cluster, other_queries):
    cluster = start_cluster("--workers", 1, "--worker-threads", 2, "--worker-memory", "2GiB")
    cluster.create_table(
        "events",
        f"""SELECT i AS id, i * 7919 % {ROW_COUNT} AS parent_id, i * 31 % 100000007 AS amount, 'r' || i % 977 AS route
            FROM range({ROW_COUNT}) t(i)""",
        "--threads",
        2,
    )
    cluster.create_table("customers", "SELECT i AS id, 'c' || i % 60000 AS name FROM range(120000) t(i)")

    def create_sessions(user_prefix, queries):
        tokens = [
            create_reader_token(cluster, f"{user_prefix}_{index}", "events", "customers")
            for index in range(len(queries))
        ]
        return [(connect_uncached(cluster, token), query) for token, query in zip(tokens, queries, strict=False)]

    short_sessions = create_sessions("short", SHORT_QUERIES)
    for connection, query in short_sessions:
        connection.execute(f"SET splitplan_statement_timeout_seconds = {MAX_SECONDS}")
        connection.execute(query).fetchall()
    with repeat_queries(create_sessions("other", other_queries)):
        time.sleep(10)
        with repeat_queries(short_sessions) as outcomes:
            time.sleep(DURATION_SECONDS)
    durations = sorted(round(duration, 1) for duration, _ in outcomes)
    print(f"query_count={len(durations)} median_seconds={durations[len(durations) // 2]} slowest={durations[-5:]}")
    assert [str(result) for _, result in outcomes if not isinstance(result, list)] == []


@pytest.mark.xfail(reason="short_query_waits_for_memory", strict=False)
def test_short_queries_beside_aggregates_and_long_queries(start_cluster):
    check_short_queries(start_cluster, LONG_QUERIES + ORDINARY_QUERIES)


def test_short_queries_beside_queries_without_state_control(start_cluster):
    check_short_queries(start_cluster, CPU_QUERIES)
