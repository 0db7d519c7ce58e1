"""A cast to a local ENUM beside a UDF's IN list or lateral join must still run under keys_only (A2, PA4)."""

import pytest

pytestmark = pytest.mark.shares_cluster


QUERIES = {
    "in_list": "SELECT id FROM wh.parcels WHERE to_upper(note) IN ('N1', 'N2', 'N3', 'N5', 'N7') AND {} ORDER BY ALL",
    "lateral_join": "SELECT id, word FROM wh.parcels, unnest(tokenize(note)) t(word) WHERE {} ORDER BY ALL",
}


@pytest.fixture(scope="module")
def parcels_cluster(small_cluster):
    small_cluster.create_table("parcels", "SELECT i AS id, 'n' || i % 9 AS note FROM range(100) t(i)")
    return small_cluster


def fetch_rows(connection, sql):
    connection.execute("CREATE TYPE customer AS ENUM ('n1', 'n2', 'private')")
    connection.create_function("to_upper", lambda text: text.upper(), ["VARCHAR"], "VARCHAR")
    return connection.create_function("tokenize", list, ["VARCHAR"], "VARCHAR[]").execute(sql).fetchall()


@pytest.mark.parametrize(
    "predicate", ["TRY_CAST(note AS customer) IS NOT NULL", "note < 'n3'"], ids=["enum", "control"]
)
@pytest.mark.parametrize("name", QUERIES)
def test_query_runs_under_keys_only(parcels_cluster, name, predicate):
    sql = QUERIES[name].format(predicate)
    connection = parcels_cluster.connect().execute("SET splitplan_upload_policy = 'keys_only'")
    assert fetch_rows(connection, sql) == fetch_rows(parcels_cluster.connect_oracle(), sql)


@pytest.mark.parametrize("name", QUERIES)
def test_folded_label_stays_on_client(parcels_cluster, name):
    sql = QUERIES[name].format("note <> enum_last(NULL::customer)")
    connection = parcels_cluster.connect().execute("SET splitplan_upload_policy = 'keys_only'")
    assert fetch_rows(connection, sql) == fetch_rows(parcels_cluster.connect_oracle(), sql)
