"""A predicate must not fail on a row that a UDF's IN list or lateral join excludes (A9, A2)."""

import pytest

from harness.cluster import get_last_query

pytestmark = pytest.mark.shares_cluster


IN_LIST = "to_upper(kind) IN ('NUMBERS', 'A', 'B', 'C', 'D')"
PREDICATES = {
    "list_cast": "list_contains(string_split(payload, ',')::INTEGER[], 4)",
    "struct_cast": "{'a': payload[1]}::STRUCT(a INTEGER) > {'a': 1}",
    "decimal_cast": "amount::DECIMAL(5, 2) > 1",
    "time_zone": "hour(created AT TIME ZONE zone) < 12",
    "substr_offset": "substr(payload, if(kind = 'words', 9000000000, 1)) <> 'x'",
    "date_part": "date_part(if(kind = 'words', zone, 'hour'), created) < 12",
    "try_time_zone": "TRY(hour(created AT TIME ZONE zone) < 12)",
    "timestamp_cast": "('2026-01-01 00:00:00 ' || zone)::TIMESTAMPTZ < created",
    "control": "payload[1]::INTEGER > 1",
}


@pytest.fixture(scope="module")
def events_cluster(small_cluster):
    small_cluster.create_table(
        "events",
        "SELECT i AS id, ['numbers', 'words'][1 + i % 2] AS kind, [i || ',4', 'x,y'][1 + i % 2] AS payload, "
        "[i, 100000][1 + i % 2] AS amount, ['UTC', 'unknown'][1 + i % 2] AS zone, "
        "TIMESTAMPTZ '2026-01-01 00:00:00+00' + to_hours(i) AS created FROM range(20) t(i)",
    )
    return small_cluster


def fetch_rows(connection, sql):
    connection.create_function("to_upper", lambda text: text.upper(), ["VARCHAR"], "VARCHAR")
    connection.create_function("list_tags", lambda text: [text] if text == "numbers" else [], ["VARCHAR"], "VARCHAR[]")
    return connection.execute(sql).fetchall()


@pytest.mark.parametrize("name", PREDICATES)
def test_in_list_guards_predicate(events_cluster, name):
    sql = f"SELECT id FROM wh.events WHERE {IN_LIST} AND {PREDICATES[name]} ORDER BY id"
    expected_rows = fetch_rows(events_cluster.connect_oracle(), sql)
    assert fetch_rows(events_cluster.connect(), sql) == expected_rows


@pytest.mark.parametrize("name", ["time_zone", "substr_offset", "date_part", "control"])
def test_lateral_join_guards_predicate(events_cluster, name):
    sql = f"SELECT id, tag FROM wh.events, unnest(list_tags(kind)) t(tag) WHERE {PREDICATES[name]} ORDER BY id"
    expected_rows = fetch_rows(events_cluster.connect_oracle(), sql)
    assert fetch_rows(events_cluster.connect(), sql) == expected_rows


@pytest.mark.parametrize(
    "sql",
    [
        pytest.param(
            f"SELECT id FROM wh.events WHERE {IN_LIST} AND {{}}",
            id="in_list",
            marks=pytest.mark.xfail(strict=True, reason="long_in_list_blocks_remote_filter"),
        ),
        pytest.param(
            "SELECT id, tag FROM wh.events, unnest(list_tags(kind)) t(tag) WHERE {}",
            id="lateral_join",
            marks=pytest.mark.xfail(strict=True, reason="lateral_udf_blocks_remote_filter"),
        ),
    ],
)
def test_regular_expression_reduces_download(events_cluster, sql):
    connection = events_cluster.connect()
    assert len(fetch_rows(connection, sql.format("regexp_matches(payload, '^[24],')"))) == 2
    assert get_last_query(connection)["rows_downloaded"] == 2


def test_regular_expression_in_subquery_reduces_lateral_download(events_cluster):
    connection = events_cluster.connect()
    sql = "SELECT id, tag FROM (FROM wh.events WHERE regexp_matches(payload, '^[24],')), unnest(list_tags(kind)) t(tag)"
    assert len(fetch_rows(connection, sql)) == 2
    assert get_last_query(connection)["rows_downloaded"] == 2
