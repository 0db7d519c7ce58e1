"""A semi or anti join of local rows with a remote table on one inequality must not enumerate all matching pairs."""

import pytest

pytestmark = pytest.mark.shares_cluster


EVENTS = """
    SELECT i AS id, TIMESTAMP '2024-01-01' + to_seconds((hash(i) % 30000000)::BIGINT) AS scanned_at
    FROM range(2000000) t(i)"""
CREATE_CLAIMS = """
    CREATE TABLE claims AS SELECT TIMESTAMP '2023-12-01' + to_seconds((hash(i, 1) % 30000000)::BIGINT) AS filed_at
    FROM range(50000) t(i)"""
CONDITION = "wh.events ON filed_at >= scanned_at"


@pytest.fixture(scope="module")
def connections(cluster):
    cluster.create_table("events", EVENTS)
    connection = cluster.connect().execute(CREATE_CLAIMS).execute("SET splitplan_statement_timeout_seconds = 15")
    return connection, cluster.connect_oracle().execute("SET threads = 2").execute(CREATE_CLAIMS)


def check_count(connections, clauses):
    connection, oracle = connections
    query = f"SELECT count(*) FROM claims {clauses}"
    assert connection.execute(query).fetchall() == oracle.execute(query).fetchall()


@pytest.mark.parametrize("join_type", ["SEMI", "ANTI"])
def test_join_on_inequality(connections, join_type):
    check_count(connections, f"{join_type} JOIN {CONDITION}")


@pytest.mark.parametrize(
    "clauses", [f"ASOF JOIN {CONDITION}", "WHERE filed_at >= (SELECT min(scanned_at) FROM wh.events)"]
)
def test_equivalent_query_control(connections, clauses):
    check_count(connections, clauses)


@pytest.mark.parametrize(
    "clauses",
    [
        "WHERE EXISTS (FROM wh.events WHERE scanned_at < filed_at)",
        "WHERE NOT EXISTS (FROM wh.events WHERE scanned_at > filed_at + INTERVAL 40 DAY)",
        "WHERE filed_at > ANY (SELECT scanned_at FROM wh.events)",
        "SEMI JOIN wh.events ON filed_at <> scanned_at",
        "WHERE EXISTS (FROM wh.events WHERE scanned_at < filed_at) OR month(filed_at) = 12",
    ],
    ids=["exists", "not_exists", "any", "not_equal", "mark"],
)
def test_subquery_with_inequality(connections, clauses):
    connection, oracle = connections
    extremes = "WITH events AS (SELECT unnest([min(scanned_at), max(scanned_at)]) AS scanned_at FROM wh.events)"
    expected = oracle.execute(f"{extremes} SELECT count(*) FROM claims {clauses.replace('wh.', '')}").fetchall()
    assert connection.execute(f"SELECT count(*) FROM claims {clauses}").fetchall() == expected


@pytest.mark.parametrize("comparison", ["<", "<=", ">", ">=", "<>"])
def test_extremes_of_each_type_and_key(cluster, connections, comparison):
    """Each key has other extremes, and some have only NULLs or one value."""
    values = "CASE WHEN i % 7 > 0 AND i % 10 > 0 THEN if(i % 10 = 1, 3, i % 23 % (i % 10)) END"
    rows = f"""
        SELECT nullif(i % 10, 9) AS key, {values} AS number, if(number = 4, 'nan'::DOUBLE, number / 2) AS fraction,
               ['a', 'B', 'c', 'D'][number] AS letter  FROM range({{}}) t(i)"""
    table_name = f"readings_{comparison.encode().hex()}"
    cluster.create_table(table_name, rows.format(3000))
    connection, oracle = cluster.connect(), cluster.connect_oracle()
    for database in (connection, oracle):
        database.execute(f"CREATE TABLE limits AS SELECT * REPLACE ((key * 3) % 11 AS key) FROM ({rows.format(60)})")
    for column in ["number", "fraction", "letter", "letter COLLATE nocase", "number * INTERVAL 15 DAY"]:
        for join_type, key in [
            ("SEMI", "l.key = r.key"),
            ("ANTI", "l.key IS NOT DISTINCT FROM r.key"),
            ("ANTI", "true"),
        ]:
            condition = f"{key} AND l.{column} {comparison} r.{column}"
            matches = f"FROM wh.{table_name} r WHERE {condition}"
            negation = "NOT" if join_type == "ANTI" else ""
            select = "SELECT key, number FROM limits l"
            # Plain DuckDB's own semi join is wrong for a key beside an inequality.
            reference_sql = f"{select} WHERE {negation} (SELECT count(*) > 0 {matches}) ORDER BY ALL"
            expected = oracle.execute(reference_sql).fetchall()
            for clause in [
                f"{join_type} JOIN wh.{table_name} r ON {condition}",
                f"WHERE {negation} EXISTS ({matches})",
                f"WHERE key = 99 OR {negation} EXISTS ({matches})",
            ]:
                assert connection.execute(f"{select} {clause} ORDER BY ALL").fetchall() == expected, clause


@pytest.mark.parametrize(
    "condition",
    [
        "filed_at >= scanned_at AND day(filed_at) <= id",
        "filed_at >= scanned_at AND day(filed_at) <= id AND day(filed_at) % 2 = id % 2",
        "filed_at::VARCHAR COLLATE nocase >= scanned_at::VARCHAR",
    ],
    ids=["two_inequalities", "key", "collation"],
)
def test_join_on_several_conditions(cluster, connections, condition):
    """Among the events whose id exceeds every day of a month, only the earliest of each parity can add a match."""
    connection, oracle = cluster.connect().execute(CREATE_CLAIMS), connections[1]
    connection.execute("SET splitplan_statement_timeout_seconds = 120")
    match_count = oracle.execute(f"""
        WITH events AS MATERIALIZED (
            FROM wh.events QUALIFY scanned_at = min(scanned_at) OVER (PARTITION BY least(id, 32), id % 2))
        SELECT count(DISTINCT claims.rowid) FROM claims JOIN events ON {condition}""").fetchone()[0]
    for clauses, expected in [
        (f"SEMI JOIN wh.events ON {condition}", match_count),
        (f"WHERE NOT EXISTS (FROM wh.events WHERE {condition})", 50_000 - match_count),
    ]:
        assert connection.execute(f"SELECT count(*) FROM claims {clauses}").fetchall() == [(expected,)]


@pytest.mark.parametrize("key", ["true", "l.key = r.key", "l.key % 3 = r.key % 3", "l.key IS NOT DISTINCT FROM r.key"])
def test_two_inequalities_of_each_type(cluster, key):
    rows = """
        SELECT nullif(i % 10, 9) AS key, nullif(hash(i, {0}) % 400, 7)::INTEGER AS number,
               if(number % 50 = 4, 'nan'::DOUBLE, number / 2) AS fraction, chr(65 + number % 58) AS letter,
               nullif(hash(-i, {0}) % 300, 3)::INTEGER AS weight FROM range({0}) t(i)"""
    table_name = f"samples_{len(key)}"
    cluster.create_table(table_name, rows.format(300))
    connection, oracle = cluster.connect(), cluster.connect_oracle()
    for database in (connection, oracle):
        database.execute(f"CREATE TABLE limits AS {rows.format(60)}")
    for column in ["number", "fraction", "letter", "letter COLLATE nocase", "number * INTERVAL 15 DAY"]:
        for further_term in ["l.weight >= r.weight + 200", "l.weight <> r.weight", "(l.weight + r.weight) % 90 = 0"]:
            condition = f"{key} AND l.{column} > r.{column} AND {further_term}"
            matches = f"FROM wh.{table_name} r WHERE {condition}"
            for join_type, negation in [("SEMI", ""), ("ANTI", "NOT")]:
                select = "SELECT key, number, weight FROM limits l"
                reference_sql = f"{select} WHERE {negation} (SELECT count(*) > 0 {matches}) ORDER BY ALL"
                expected = oracle.execute(reference_sql).fetchall()
                for clause in [
                    f"{join_type} JOIN wh.{table_name} r ON {condition}",
                    f"WHERE {negation} EXISTS ({matches})",
                    f"WHERE key = 99 OR {negation} EXISTS ({matches})",
                ]:
                    assert connection.execute(f"{select} {clause} ORDER BY ALL").fetchall() == expected, clause


@pytest.mark.xfail(reason="local_semi_join_enumerates_all_pairs", strict=True)
def test_join_on_inequality_of_intervals(cluster, connections):
    connection = cluster.connect().execute(CREATE_CLAIMS).execute("SET splitplan_statement_timeout_seconds = 3")
    sql = "SELECT count(*) FROM claims SEMI JOIN wh.events ON filed_at - TIMESTAMP '2024-01-01' >= to_seconds(id)"
    assert connection.execute(sql).fetchone()[0] > 0
