"""A hash join must keep its matches if a list key follows a constant key, and another key is NULL in some rows."""

import pytest

pytestmark = pytest.mark.shares_cluster


KEYS = ["[7, 8]", "[7, 8]::INTEGER[2]", "{'n': 1, 'tags': [7]}", "MAP {1: 2}", "[]::INTEGER[]"]
BASKETS_SQL = "SELECT 1 AS shop, {} AS tags, [NULL, NULL, 4, 4, 5, NULL, 6] AS items"
ITEMS_SQL = "(SELECT shop, tags, unnest(items) AS item FROM {})"


@pytest.fixture(scope="module")
def client(small_cluster):
    small_cluster.create_table("baskets", BASKETS_SQL.format(KEYS[0]))
    return small_cluster.connect()


@pytest.mark.parametrize(
    ("join", "expected_count"), [("JOIN", 6), ("LEFT JOIN", 9), ("SEMI JOIN", 4), ("ANTI JOIN", 3)]
)
@pytest.mark.parametrize("key", KEYS)
def test_local_join(client, key, join, expected_count):
    client.execute(f"CREATE OR REPLACE TABLE baskets AS {BASKETS_SQL.format(key)}")
    items = ITEMS_SQL.format("baskets")
    sql = f"SELECT count(*), (SELECT count(*) FROM wh.baskets) FROM {items} a {join} {items} b USING (shop, tags, item)"
    assert client.execute(sql).fetchall() == [(expected_count, 1)]


def test_remote_join(client):
    items = ITEMS_SQL.format("wh.baskets")
    assert client.execute(f"SELECT count(*) FROM {items} a JOIN {items} b USING (shop, tags, item)").fetchall() == [
        (6,)
    ]


def test_correlated_join(client):
    items = "(SELECT unnest(items) AS item)"
    sql = f"SELECT (SELECT count(*) FROM {items} a JOIN {items} b USING (item)) FROM wh.baskets"
    assert client.execute(sql).fetchall() == [(6,)]
