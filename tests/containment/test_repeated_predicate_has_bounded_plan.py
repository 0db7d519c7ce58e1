"""A filter above several layers of CASE expressions must run beside a UDF's IN list or lateral join (A2)."""

import pytest

SOURCES = {
    "in_list": "SELECT id AS score FROM wh.parcels WHERE to_upper(note) IN ('N1', 'N2', 'N3', 'N5', 'N7')",
    "lateral_join": "SELECT id AS score, word FROM wh.parcels, unnest(tokenize(note)) t(word)",
    "control": "SELECT id AS score FROM wh.parcels WHERE to_upper(note) IN ('N1', 'N2', 'N3', 'N5')",
}
LAYER_COUNT = 11


@pytest.fixture(scope="module")
def parcels_cluster(small_cluster):
    small_cluster.create_table("parcels", "SELECT i AS id, 'n' || i % 9 AS note FROM range(100) t(i)")
    return small_cluster


def fetch_rows(connection, sql):
    connection.create_function("to_upper", lambda text: text.upper(), ["VARCHAR"], "VARCHAR")
    return connection.create_function("tokenize", list, ["VARCHAR"], "VARCHAR[]").execute(sql).fetchall()


@pytest.mark.parametrize("name", SOURCES)
def test_filter_above_case_layers(parcels_cluster, name):
    sql = SOURCES[name]
    for divisor in range(2, 2 + LAYER_COUNT):
        sql = f"SELECT CASE WHEN score % {divisor} = 0 THEN score + 1 ELSE score - 1 END AS score FROM ({sql})"
    sql = f"SELECT count(*) FROM ({sql}) WHERE score % 3 = 1"
    assert fetch_rows(parcels_cluster.connect(), sql) == fetch_rows(parcels_cluster.connect_oracle(), sql)
