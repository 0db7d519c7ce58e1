"""An IN list in a predicate with a cast must be optimized as usual, also if the query has a DISTINCT."""

import pytest

from harness.cluster import get_last_query

pytestmark = pytest.mark.shares_cluster


SHIPMENTS_SQL = """
    SELECT i AS id, (i % 100)::INTEGER AS route_id, DATE '2024-01-01' + (i // 10000)::INTEGER AS day,
        md5(i::VARCHAR) AS note
    FROM range(600000) t(i)"""
ID_COUNT = 50_000


@pytest.fixture(scope="module")
def connection(small_cluster):
    small_cluster.create_table("shipments", SHIPMENTS_SQL, "--cluster-by", "day")
    connection = small_cluster.connect()
    connection.execute("CREATE TABLE plan AS SELECT i::INTEGER AS route_id FROM range(100) t(i)")
    connection.create_function("normalize_note", lambda note: note.upper(), ["VARCHAR"], "VARCHAR")
    return connection


def check_long_list(connection, route_query):
    ids = ", ".join(str(10 * index) for index in range(ID_COUNT))
    query = f"SELECT count(*) FROM wh.shipments JOIN ({route_query}) USING (route_id) WHERE id::INTEGER IN ({ids})"
    assert connection.execute(query).fetchall() == [(ID_COUNT,)]


def test_long_list_beside_distinct(connection):
    check_long_list(connection, "SELECT DISTINCT route_id FROM plan")


def test_long_list_without_distinct_control(connection):
    check_long_list(connection, "SELECT route_id FROM plan")


def check_download(connection, day_count):
    days = ", ".join(f"'2024-01-{day:02}'" for day in range(1, day_count + 1))
    notes = "SELECT DISTINCT day, normalize_note(note) AS note FROM wh.shipments"
    row_count = len(connection.execute(f"FROM ({notes}) WHERE day IN ({days})").fetchall())
    assert row_count == 10_000 * day_count
    assert get_last_query(connection)["rows_downloaded"] == 2 * row_count  # The arguments, and the result.


def test_five_dates_are_filtered_below_udf(connection):
    check_download(connection, day_count=5)


def test_four_dates_are_filtered_below_udf_control(connection):
    check_download(connection, day_count=4)


def check_upload(cluster, keyword):
    connection = cluster.connect()
    connection.execute("CREATE TABLE plan AS SELECT i::INTEGER AS route_id, i / 1 AS rate FROM range(100) t(i)")
    connection.execute("SET splitplan_upload_policy = 'keys_only'")
    query = f"""SELECT count(*) FROM wh.shipments LEFT JOIN (SELECT {keyword} * FROM plan) USING (route_id)
                WHERE rate::INTEGER IN (1, 2, 3, 4, 5)"""
    assert connection.execute(query).fetchall() == [(30_000,)]


def test_local_predicate_uploads_no_value(small_cluster, connection):
    check_upload(small_cluster, "DISTINCT")


def test_local_predicate_without_distinct_control(small_cluster, connection):
    check_upload(small_cluster, "")
