"""A local scan below an aggregate must not apply a join's filter of the previous iteration or execution (A1, A2)."""

import itertools

import pytest

CONFIG = {"threads": 3, "memory_limit": "1GB", "max_temp_directory_size": "1GB"}
EXECUTION_COUNT = 50  # The result depends on a race between the scan and the join's build.
EVENT_IDS = itertools.count(1)
CASES = ["", pytest.param("join_filter_pushdown", id="control")]
LEGS_SQL = "CREATE TABLE legs AS SELECT range AS origin, range + 1 AS destination FROM range(2500)"
RECURSIVE_SQL = """WITH RECURSIVE stops(id) AS (
                       SELECT 0::BIGINT UNION ALL
                       SELECT destination FROM (SELECT DISTINCT * FROM legs) JOIN stops ON origin = id WHERE id < 20)
                   SELECT count(*) FROM stops JOIN wh.shipments USING (id)"""
PREPARED_SQL = """PREPARE count_legs AS SELECT count(*) FROM (SELECT DISTINCT * FROM legs)
                  JOIN (SELECT identity(max(id)) AS id FROM wh.events) ON origin = id"""


@pytest.fixture(scope="module", autouse=True)
def create_tables(small_cluster):
    small_cluster.create_table("shipments", "SELECT range AS id FROM range(100)")
    small_cluster.create_table("events", "SELECT 0::BIGINT AS id")


@pytest.fixture
def connection(small_cluster, disabled_optimizers):
    with small_cluster.connect_client(**CONFIG) as connection:
        connection.create_function("identity", lambda value: value, ["BIGINT"], "BIGINT")
        yield connection.execute(f"{LEGS_SQL}; SET disabled_optimizers = '{disabled_optimizers}'")


@pytest.mark.parametrize("disabled_optimizers", CASES)
def test_recursion_reaches_every_stop(connection):
    counts = [connection.execute(RECURSIVE_SQL).fetchall()[0][0] for _ in range(EXECUTION_COUNT)]
    assert set(counts) == {21}, f"wrong_count={EXECUTION_COUNT - counts.count(21)}"


@pytest.mark.parametrize("disabled_optimizers", CASES)
def test_prepared_statement_sees_new_key(small_cluster, connection):
    connection.execute(PREPARED_SQL)
    counts = []
    for _ in range(15):
        small_cluster.load_query("events", f"SELECT {next(EVENT_IDS)} AS id")
        counts.append(connection.execute("EXECUTE count_legs").fetchall()[0][0])
    assert set(counts) == {1}, f"counts={counts}"
