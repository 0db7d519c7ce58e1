"""Evaluating an expression on the client, or binding it again in the cluster, changes no result and no error."""

import duckdb
import pytest

from harness.cluster import get_last_query
from harness.results import assert_results_equal, fetch_result

pytestmark = pytest.mark.shares_cluster


EVENTS_SQL = """
    SELECT i % 100 AS site_id, i % 3 AS weight, if(i % 2 = 0, i::VARCHAR, 'none') AS tag,
           '{"n":' || tag || '}' AS document, if(i % 2 = 0, '{"n":' || weight || '}', tag) AS weight_document,
           TIMESTAMPTZ '2026-01-01 00:00:00Z' + to_hours(i % 100) AS occurred_at
    FROM range(5000) source(i)"""
# `payload` and `code` are invalid only in rows without an event, and `mixed` in every second row.
SITES_SQL = """
    SELECT i AS site_id, if(i < 100, '{"n":' || i % 4 || '}', 'secret') AS payload,
           if(i % 2 = 0, payload, 'secret') AS mixed, if(i < 100, 65 + i % 5, -1)::INTEGER AS code,
           TIMESTAMPTZ '2026-01-01 00:00:00Z' + to_hours(i) AS opened_at
    FROM range(50, 5000) source(i)"""
JOIN = "wh.events JOIN sites USING (site_id)"
OUTER_JOIN = "wh.events LEFT JOIN sites USING (site_id)"


@pytest.fixture(scope="module", autouse=True)
def load_events(cluster):
    cluster.load_query("events", EVENTS_SQL, "--create")


@pytest.fixture
def connections(client, plain_duckdb, tmp_path):
    """The hybrid connection and the reference. The former reads `sites` from Parquet dictionaries."""
    path = tmp_path / "sites.parquet"
    plain_duckdb.execute(f"COPY ({SITES_SQL}) TO '{path}'")
    plain_duckdb.execute(f"ATTACH ':memory:' AS wh; CREATE TABLE wh.events AS {EVENTS_SQL}")
    plain_duckdb.execute(f"CREATE VIEW sites AS {SITES_SQL}")
    return client.execute(f"CREATE VIEW sites AS FROM '{path}'"), plain_duckdb


def assert_equal_to_plain_duckdb(connections, sql):
    assert_results_equal(*(fetch_result(connection, sql) for connection in connections), is_ordered=False)


@pytest.mark.parametrize(
    "sql",
    [
        f"SELECT chr(code), payload ->> 'n', count(*) FROM {JOIN} GROUP BY ALL",
        f"SELECT TRY(mixed ->> 'n'), count(*) FROM {JOIN} GROUP BY ALL",
        f"SELECT max(chr(code)), count(payload ->> 'missing') FROM {JOIN}",
        f"SELECT weight, CASE WHEN events.site_id % 2 = 0 THEN mixed ->> 'n' END FROM {JOIN}",
        f"SELECT lower(c), n FROM (SELECT chr(code) AS c, count(*) AS n FROM {JOIN} GROUP BY 1) ORDER BY 1 LIMIT 3",
        f"SELECT chr(code), weight FROM {OUTER_JOIN}",
    ],
)
def test_excluded_invalid_value_fails_nothing_and_stays_private(connections, sql):
    connections[0].execute("SET splitplan_upload_policy = 'keys_only'")
    assert_equal_to_plain_duckdb(connections, sql)


@pytest.mark.parametrize(
    "expression",
    ["TRY((mixed ->> 'n')::INTEGER * weight)", "CASE WHEN json_valid(mixed) THEN (mixed ->> 'n')::INTEGER END"],
)
def test_remote_guard_covers_a_local_subexpression(connections, expression):
    assert_equal_to_plain_duckdb(connections, f"SELECT sum({expression}) FROM {JOIN}")
    assert_equal_to_plain_duckdb(connections, f"SELECT count(*) FROM {JOIN} WHERE {expression} = 2 OR weight = 1")


@pytest.mark.parametrize(
    ("predicate", "downloaded_rows"),
    [
        ("tag::INTEGER > 4000 AND weight = 1", "weight = 1 AND coalesce(TRY_CAST(tag AS INTEGER) > 4000, true)"),
        ("(document ->> 'n')::INTEGER > 4000", "coalesce(TRY_CAST(tag AS INTEGER) > 4000, true)"),
        ("(weight_document ->> 'n')::INTEGER = 1", "weight = 1 OR tag = 'none'"),
        ("nullif(tag, 'none')::INTEGER = 8", "tag = '8'"),
    ],
)
def test_cast_after_a_client_function_downloads_only_matching_and_invalid_rows(connections, predicate, downloaded_rows):
    client, reference = connections
    client.create_function("is_number", lambda text: text.isdigit(), ["VARCHAR"], "BOOLEAN")
    expected = fetch_result(reference, f"SELECT tag FROM wh.events WHERE if(tag = 'none', false, {predicate})")
    for disabled_passes in ("", "tabulate_client_functions"):  # The second downloads the rows.
        client.execute(f"SET splitplan_disabled_passes = '{disabled_passes}'")
        actual = fetch_result(client, f"SELECT tag FROM wh.events WHERE is_number(tag) AND {predicate}")
        assert_results_equal(actual, expected, is_ordered=False)
    ((row_count,),) = reference.execute(f"SELECT count(*) FROM wh.events WHERE {downloaded_rows}").fetchall()
    assert get_last_query(client)["rows_downloaded"] == row_count


def test_cast_fails_on_a_row_that_the_client_function_accepts(client):
    client.create_function("is_text", lambda text: True, ["VARCHAR"], "BOOLEAN")
    with pytest.raises(duckdb.Error, match="Conversion Error: Could not convert string 'none'"):
        client.execute("SELECT tag FROM wh.events WHERE is_text(tag) AND tag::INTEGER = 8").fetchall()


@pytest.mark.parametrize(
    "template",
    [
        "SELECT {value} FROM {join}",
        "SELECT count({value}) FROM {join}",
        "SELECT DISTINCT {value} FROM {join}",
        "SELECT max(upper({value})), min(lower({value})) FROM {join}",
        "SELECT upper(v), count(*) FROM (SELECT {value} AS v FROM {join}) GROUP BY 1",
        "SELECT hex(w), count(*) FROM (SELECT upper(v) AS w FROM (SELECT {value} AS v FROM {join})) GROUP BY 1",
        "SELECT c || v, count(*) FROM (SELECT chr(code) AS c, {value} AS v FROM {join}) GROUP BY 1",
        "SELECT upper(v), sum(n) FROM (SELECT {value} AS v, count(*) AS n FROM {join} GROUP BY 1) GROUP BY 1",
    ],
)
def test_used_value_fails_only_if_it_is_invalid(connections, template):
    client = connections[0].execute("SET splitplan_upload_policy = 'keys_only'")
    assert_equal_to_plain_duckdb(connections, template.format(value="payload ->> 'n'", join=JOIN))
    with pytest.raises(duckdb.Error, match="QUERY_FAILED"):
        client.execute(template.format(value="mixed ->> 'n'", join=JOIN)).fetchall()


@pytest.mark.parametrize(
    ("expression", "reference_expression"),
    [
        ("coalesce(payload ->> 'n', 'none')", "payload ->> 'n'"),
        ("TRY(coalesce(mixed ->> 'n', 'none'))", "if(json_valid(mixed), mixed ->> 'n', NULL)"),
        ("TRY(coalesce(tag::HUGEINT, 0))", "TRY_CAST(tag AS HUGEINT)"),
        ("TRY(if(weight = 0, 0, coalesce(tag::HUGEINT, 0)))", "if(weight = 0, 0, TRY_CAST(tag AS HUGEINT))"),
    ],
)
def test_coalesce_under_try_with_invalid_rows(connections, expression, reference_expression):
    """Plain DuckDB 1.4.3 corrupts its heap on TRY(coalesce(...)), so the reference must not evaluate that."""
    actual, expected = (
        fetch_result(connection, f"SELECT {value} AS v, count(*) FROM {JOIN} GROUP BY 1")
        for connection, value in zip(connections, [expression, reference_expression], strict=True)
    )
    assert_results_equal(actual, expected, is_ordered=False)


def test_failure_does_not_modify_an_input_column_with_nulls(connections):
    for connection in connections:
        connection.execute("CREATE TABLE codes AS FROM (VALUES (1, 65), (3, -5), (4, NULL)) source(site_id, code)")
    join = "wh.events JOIN codes USING (site_id)"
    assert_equal_to_plain_duckdb(connections, f"SELECT code, if(events.site_id = 1, chr(code), 'x') FROM {join}")
    with pytest.raises(duckdb.Error, match="QUERY_FAILED"):
        connections[0].execute(f"SELECT chr(code) FROM {join}").fetchall()


def test_failing_try_in_the_filter_of_a_local_scan_selects_the_matching_rows(connections):
    sql = """SELECT code, count(*) FROM wh.events JOIN sites ON events.site_id = sites.site_id % 100
             WHERE TRY(chr(code)) IS NULL GROUP BY ALL"""
    assert_equal_to_plain_duckdb(connections, sql)


# The definition of `v` is not NULL for unmatched rows, so it stays in the cluster. `v || code` is, and moves.
DERIVED_VALUE_TEMPLATES = [
    "SELECT v || code, count(*) FROM (SELECT {value} AS v, code FROM {join}) GROUP BY 1",
    "SELECT hex(w || code) FROM (SELECT upper(v) AS w, code FROM (SELECT {value} AS v, code FROM {join}))",
    "SELECT v || code, n FROM (SELECT {value} AS v, code, count(*) AS n FROM {join} GROUP BY 1, 2)",
]


@pytest.mark.parametrize("template", DERIVED_VALUE_TEMPLATES)
@pytest.mark.parametrize(
    "value",
    [
        "CASE WHEN json_valid(mixed) THEN mixed ->> 'n' END",
        "CASE WHEN json_valid(mixed) THEN mixed ->> 'n' ELSE 'none' END",
        "CASE WHEN json_valid(mixed) AND (mixed ->> 'n') = '2' THEN 'two' ELSE 'other' END",
        "coalesce(CASE WHEN json_valid(mixed) THEN mixed ->> 'n' END, 'none')",
        "coalesce(if(json_valid(mixed), NULL, 'invalid'), mixed ->> 'n')",
        "TRY(upper(coalesce(mixed ->> 'n', 'none')))",
        "coalesce(payload ->> 'n', 'none')",
        "chr(coalesce(code, 63))",
    ],
)
def test_derived_value_above_an_outer_join_keeps_its_guard(connections, template, value):
    client, reference = connections
    sql = template.format(value=value, join=OUTER_JOIN)
    assert_equal_to_plain_duckdb(connections, sql)
    assert get_last_query(client)["rows_downloaded"] == len(fetch_result(reference, sql).rows)


@pytest.mark.parametrize("template", DERIVED_VALUE_TEMPLATES)
@pytest.mark.parametrize(
    "value",
    [
        "CASE WHEN code > 66 THEN mixed ->> 'n' ELSE 'none' END",
        "CASE WHEN (mixed ->> 'n') = '2' THEN 'two' ELSE 'other' END",
        "concat(TRY(chr(code)), mixed ->> 'n')",
        "coalesce(mixed ->> 'n', 'none')",
        "(coalesce(mixed, '[]') ->> 'n') IS NULL",
    ],
)
def test_derived_value_above_an_outer_join_keeps_its_error(connections, template, value):
    sql = template.format(value=f"({value})::VARCHAR", join=OUTER_JOIN)
    for connection, message in zip(connections, ["QUERY_FAILED", "Malformed JSON"], strict=True):
        with pytest.raises(duckdb.Error, match=message):
            connection.execute(sql).fetchall()


@pytest.mark.parametrize(
    ("setting", "sql"),
    [
        ("TimeZone = 'Asia/Tokyo'", f"SELECT DISTINCT hour(opened_at), hour(occurred_at) FROM {JOIN}"),
        ("ieee_floating_point_ops = false", "SELECT min((weight + 1) / 0) FROM wh.events"),
        (
            "scalar_subquery_error_on_multiple_rows = false",
            "SELECT sum((SELECT e.site_id + 1 FROM wh.events e WHERE e.site_id = sites.site_id)) FROM sites",
        ),
    ],
)
def test_prepared_statement_after_a_setting_changes(connections, setting, sql):
    for connection in connections:
        # A statement that reads a file is bound again for each execution.
        connection.execute(f"DROP VIEW sites; CREATE TABLE sites AS {SITES_SQL}")
        connection.execute(f"SET TimeZone = 'UTC'; PREPARE statement AS {sql}; SET {setting}")
    assert_equal_to_plain_duckdb(connections, "EXECUTE statement")


def test_prepared_statement_with_a_large_upload_keeps_its_time_zone(connections):
    for connection in connections:
        connection.execute("""
            CREATE TABLE large AS SELECT i AS site_id, hash(i) AS amount FROM range(50000) source(i);
            SET TimeZone = 'UTC';
            PREPARE statement AS SELECT hour(occurred_at), sum(amount)
            FROM (FROM wh.events WHERE site_id + weight < 3) JOIN large USING (site_id) GROUP BY 1""")
    connections[0].execute("SET splitplan_large_upload_bytes = 1000; EXECUTE statement").fetchall()
    assert get_last_query(connections[0])["upload_strategy"] == "local_join"
    assert_equal_to_plain_duckdb(connections, "SET TimeZone = 'Asia/Tokyo'; EXECUTE statement")
