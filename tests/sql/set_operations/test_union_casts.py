"""A TRY_CAST that fails on a UNION's member makes that UNION NULL. Plain DuckDB 1.4.3 returns uninitialized memory."""

import pytest

SOURCE = "union_value(code := text)::UNION(code VARCHAR, amount BIGINT)"
TARGET = "UNION(code INTEGER, amount BIGINT)"
# A constructor, its type, and the accessor of the element.
CONTAINERS = [
    ("%s", "%s", ""),
    ("{'field': %s}", "STRUCT(field %s)", ".field"),
    ("[%s]", "%s[]", "[1]"),
    ("array_value(%s)", "%s[1]", "[1]"),
    ("MAP {'key': %s}", "MAP(VARCHAR, %s)", "['key']"),
    ("{'key': %s}", "MAP(VARCHAR, %s)", "['key']"),
    ("union_value(items := [%s])", "UNION(other DATE, items %s[])", ".items[1]"),
]


@pytest.fixture(scope="module", autouse=True)
def load_codes(cluster):
    cluster.load_query("codes", "FROM (VALUES (0, '7'), (1, 'invalid'), (2, NULL), (3, '9')) t(id, text)", "--create")


@pytest.mark.parametrize(("constructor", "container_type", "accessor"), CONTAINERS)
@pytest.mark.parametrize("source", ["wh.codes", "local_codes SEMI JOIN wh.codes USING (id)"])
def test_failed_member_makes_only_its_row_null(client, source, constructor, container_type, accessor):
    client.execute("CREATE TABLE local_codes AS FROM wh.codes")
    element = f"(TRY_CAST({constructor % SOURCE} AS {container_type % TARGET})){accessor}"
    rows = client.execute(f"""SELECT union_tag(element), element.code, element.amount
                              FROM (SELECT id, {element} AS element FROM {source}) ORDER BY id""").fetchall()
    assert rows == [("code", 7, None), (None, None, None), ("code", None, None), ("code", 9, None)]


@pytest.mark.parametrize(
    ("expression", "null_ids"),
    [
        (f"TRY_CAST({SOURCE} AS {TARGET})", [1]),
        (f"list_transform([{SOURCE}], lambda item: TRY_CAST(item AS {TARGET}))[1]", [1]),
        (f"TRY_CAST(union_value(code := 'invalid') AS {TARGET})", [0, 1, 2, 3]),
        ("TRY_CAST(if(id = 3, DATE '999999-01-01', DATE '2020-01-01') AS UNION(time TIMESTAMP, amount BIGINT))", [3]),
    ],
)
def test_failed_cast_in_predicate(client, expression, null_ids):
    query = f"SELECT list(id ORDER BY id) FROM wh.codes WHERE {expression} IS NULL"
    assert client.execute(query).fetchall() == [(null_ids,)]
