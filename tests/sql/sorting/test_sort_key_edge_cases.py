"""Further cases in which a sort, or a copy of a plan, must neither change a value nor apply a collation twice."""

import pytest

pytestmark = pytest.mark.shares_cluster


# Danish sorts "AA" after "Z", so collating the hexadecimal digits of a collation key again changes their order.
NAMES = """
    SELECT i AS id, i % 3 AS route, chr((97 + hash(i) % 26)::INTEGER) || chr((192 + hash(-i) % 900)::INTEGER) AS name
    FROM range(3000) r(i)"""
SPLIT_NAMES = "(FROM wh.names WHERE id % 2 = 0 UNION ALL FROM wh.names WHERE id % 2 = 1)"
LOSSY_VALUES = [
    "to_days((31 + id)::INTEGER)",
    "-(id - id)::DOUBLE",
    "('10:00:00+0' || id % 5)::TIMETZ",
    "[-(0 * id)::REAL]",
]


@pytest.fixture(scope="module")
def warehouse(three_worker_cluster):
    three_worker_cluster.create_table("names", NAMES)
    return three_worker_cluster


@pytest.mark.parametrize(
    "query",
    [
        "SELECT arg_min(id, {key}), arg_max(id, {key}) FROM {source} GROUP BY route ORDER BY route",
        "SELECT first(id ORDER BY {key}, id) FROM {source} GROUP BY id % 50 ORDER BY id % 50",
        "SELECT id, rank() OVER (ORDER BY {key}) FROM {source} ORDER BY id",
        "SELECT id FROM {source} QUALIFY row_number() OVER (PARTITION BY id % 50 ORDER BY {key}, id) <= 2 ORDER BY id",
        "SELECT list(id ORDER BY {key}, id) FROM {source} GROUP BY route ORDER BY route",
        "SELECT id FROM {source} ORDER BY {key}, id",
    ],
)
@pytest.mark.parametrize(("setting", "key"), [("da", "name"), ("de", "name COLLATE da"), ("", "name COLLATE da")])
def test_collation_applies_once(warehouse, query, setting, key):
    connection = warehouse.connect().execute(f"SET default_collation = '{setting}'")
    expected_query = query.format(key="encode(icu_sort_key(name, 'da'))", source="wh.names")
    expected_rows = warehouse.connect_oracle().execute(expected_query).fetchall()
    assert connection.execute(query.format(key=key, source=SPLIT_NAMES)).fetchall() == expected_rows


@pytest.mark.parametrize("value", LOSSY_VALUES)
@pytest.mark.parametrize(
    "query",
    [
        "SELECT v FROM {0} EXCEPT ALL SELECT v FROM {0} WHERE id < 0",
        "SELECT unnest(list(v ORDER BY v)) AS v FROM {0} GROUP BY route",
        "SELECT v FROM (SELECT DISTINCT ON (v, id) v, id FROM {0} ORDER BY v, id, route)",
        "SELECT (SELECT v FROM wh.names n WHERE n.id < 3 AND v IS NOT NULL ORDER BY n.id LIMIT 1) AS v FROM {0}",
    ],
)
def test_sort_keeps_values(warehouse, query, value):
    source = f"(SELECT id, route, {value} AS v FROM wh.names WHERE id < 30)"
    connection = warehouse.connect()
    rows, expected_rows = (
        sorted(connection.execute(f"SELECT v::VARCHAR FROM ({sql})").fetchall())
        for sql in (query.format(source), f"FROM {source}")
    )
    assert rows == expected_rows


def test_large_membership_test_keeps_equal_intervals_apart(warehouse):
    connection = warehouse.connect().execute("SET splitplan_large_upload_bytes = 1")
    connection.execute(
        "CREATE TABLE terms AS SELECT if(i < 5000, INTERVAL 1 MONTH, INTERVAL 30 DAY) AS term FROM range(10000) r(i)"
    )
    query = """SELECT id FROM wh.names SEMI JOIN terms ON DATE '2026-01-01' + id::INTEGER = DATE '2026-01-01' + term
        ORDER BY id"""
    assert connection.execute(query).fetchall() == [(30,), (31,)]
