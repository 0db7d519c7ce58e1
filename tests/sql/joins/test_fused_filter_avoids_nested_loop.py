"""A filter on a remote table must not make an inequality join fail, or an ASOF join compare all pairs of rows."""

import pytest

SHIPMENTS = """
    SELECT i AS id, (i % 50)::INTEGER AS lane, TIMESTAMP '2024-01-01' + to_hours(i % 1000) AS shipped,
           TIMESTAMP '2024-01-01' + to_hours(i % 1000 + i % 97) AS delivered
    FROM range(100000) t(i)"""
LIMITS = "CREATE TABLE limits AS SELECT to_hours(24 * (1 + i % 8)) AS allowed FROM range(1000) t(i)"
QUERIES = {
    "any": "SELECT count(*) FROM wh.shipments WHERE {} AND delivered - shipped > ANY (SELECT allowed FROM limits)",
    "all": "SELECT count(*) FROM wh.shipments WHERE {} AND delivered - shipped < ALL (SELECT allowed FROM limits)",
    "semi": "SELECT count(*) FROM wh.shipments SEMI JOIN limits ON delivered - shipped > allowed WHERE {}",
    "anti": "SELECT count(*) FROM wh.shipments ANTI JOIN limits ON delivered - shipped > allowed WHERE {}",
}


@pytest.fixture(scope="module")
def connections(cluster):
    cluster.create_table("shipments", SHIPMENTS)
    return cluster.connect().execute(LIMITS), cluster.connect_oracle().execute(LIMITS)


def check_query(connections, query):
    connection, oracle = connections
    expected = oracle.execute(query).fetchall()
    assert connection.execute(query).fetchall() == expected


@pytest.mark.parametrize("name", QUERIES)
def test_interval_join_of_filtered_table(connections, name):
    check_query(connections, QUERIES[name].format("lane < 20"))


@pytest.mark.parametrize("name", QUERIES)
def test_interval_join_of_unfiltered_table_control(connections, name):
    check_query(connections, QUERIES[name].format("true"))


def check_asof_join(start_cluster, predicate):
    cluster = start_cluster("--workers", 2, "--worker-threads", 1, "--worker-memory", "512MiB")
    cluster.create_table("shipments", SHIPMENTS.replace("range(100000)", "range(6000000)"))
    # An index of these rows exceeds a task's memory, so the task is repeated with DuckDB's ASOF join.
    create_prices = """
        CREATE TABLE prices AS
        SELECT TIMESTAMP '2024-01-01' + to_seconds(i) AS valid_from, i % 1000 AS price FROM range(2000000) t(i)"""
    query = f"""
        SELECT count(*), sum(price) FROM wh.shipments ASOF LEFT JOIN prices ON shipped >= valid_from
            WHERE {predicate}"""
    expected = cluster.connect_oracle().execute("SET threads = 2").execute(create_prices).execute(query).fetchall()
    connection = cluster.connect().execute(create_prices)
    connection.execute("SET splitplan_statement_timeout_seconds = 40")
    assert connection.execute(query).fetchall() == expected


def test_asof_join_of_filtered_table(start_cluster):
    check_asof_join(start_cluster, "lane < 20")


def test_asof_join_of_unfiltered_table_control(start_cluster):
    check_asof_join(start_cluster, "true")
