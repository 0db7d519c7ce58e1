"""An outer `LIMIT` must end a statement early although its input has a larger `LIMIT` (A1, A2, W1)."""

import threading

import pytest

CONFIG = {"threads": 1, "memory_limit": "1GB", "max_temp_directory_size": "1GB"}
TIMEOUT_SECONDS = 15
CANDIDATES_SQL = "FROM wh.shipments WHERE identity(lane) = 4 {limit}"
PREVIEWS = {
    "filter": "FROM ({candidates}) WHERE id % 2 = 0 LIMIT 5",
    "join": "FROM ({candidates}) JOIN range(9) lanes(lane) USING (lane) LIMIT 5",
    "row_number": "SELECT row_number() OVER (), * FROM ({candidates}) LIMIT 5",
}


@pytest.fixture(scope="module", autouse=True)
def create_shipments(small_cluster):
    small_cluster.create_table(
        "shipments", "SELECT range AS id, range % 9 AS lane, md5(range::VARCHAR) AS note FROM range(600000)"
    )


@pytest.fixture
def connection(small_cluster):
    with small_cluster.connect_client(**CONFIG) as connection:
        connection.create_function("identity", lambda value: value, ["BIGINT"], "BIGINT")
        timer = threading.Timer(TIMEOUT_SECONDS, connection.interrupt)
        timer.start()
        yield connection
        timer.cancel()


@pytest.mark.parametrize("limit", [pytest.param("LIMIT 50000", id="large"), pytest.param("LIMIT 100", id="control")])
@pytest.mark.parametrize("name", PREVIEWS)
def test_preview_ends_download(connection, name, limit):
    sql = PREVIEWS[name].format(candidates=CANDIDATES_SQL.format(limit=limit))
    assert len(connection.execute(sql).fetchall()) == 5


@pytest.mark.parametrize(
    "limit", [pytest.param("LIMIT 100000000", id="large"), pytest.param("LIMIT 1000", id="control")]
)
def test_outer_limit_ends_recursion(connection, limit):
    sql = f"""WITH RECURSIVE steps(n) AS (SELECT max(lane) FROM wh.shipments UNION ALL SELECT n + 1 FROM steps)
              FROM (FROM steps {limit}) WHERE n % 100 = 0 LIMIT 1"""
    assert connection.execute(sql).fetchall() == [(100,)]
