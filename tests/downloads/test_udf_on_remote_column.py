"""A Python UDF on remote columns downloads its distinct arguments, and leaves the other operators in the cluster."""

import duckdb
import pytest

from harness.cluster import get_last_query
from harness.results import assert_results_equal, compute_download_bound, fetch_result

ROW_COUNT = 100_000
ORDERS_SQL = f"""
    SELECT i AS id, if(i = 77, 'unknown', if(i % 101 = 0, NULL, 'depot-' || hash(i) % 300)) AS depot,
           (hash(i, 1) % 50)::INTEGER AS route_id, md5(i::VARCHAR) AS note,
           if(i % 10 = 0, 'n/a', (i % 13)::VARCHAR) AS weight, ['0.0', '-0.0', '1.5', 'nan'][i % 4 + 1]::DOUBLE AS rate
    FROM range({ROW_COUNT}) t(i)"""
LOCAL_SQL = """
    CREATE TABLE depots AS SELECT 'DEPOT-' || i AS name, 'region ' || i % 3 AS region FROM range(300) t(i);
    CREATE TABLE routes AS SELECT i AS route_id, 'r' || i % 4 AS label FROM range(40) t(i);
    CREATE VIEW cleaned AS SELECT * REPLACE (clean(depot) AS depot) FROM wh.orders"""
GROUPED_SQL = "SELECT clean(depot), max(note) FROM wh.orders GROUP BY ALL"
QUERIES = {
    "rows_without_match": "SELECT id FROM cleaned LEFT JOIN depots ON depot = name WHERE name IS NULL AND depot > ''",
    "anti_join": "SELECT max(note), count(*) FROM cleaned ANTI JOIN depots ON depot = name",
    "not_in": "SELECT id, note FROM wh.orders WHERE clean(depot) NOT IN (SELECT name FROM depots)",
    "join": "SELECT region, max(note) FROM wh.orders JOIN depots ON clean(depot) = name GROUP BY ALL",
    "group_key": GROUPED_SQL,
    "count_of_groups": "SELECT count(*) FROM (SELECT clean(depot), count(*) FROM wh.orders GROUP BY ALL)",
    "distinct": "SELECT DISTINCT clean(depot) FROM wh.orders",
    "top_n": "SELECT id, note FROM wh.orders ORDER BY clean(depot) DESC, id LIMIT 3",
    "window": "SELECT note FROM wh.orders QUALIFY row_number() OVER (PARTITION BY clean(depot) ORDER BY id) = 1",
    "equality": "FROM wh.orders WHERE clean(depot) = 'UNKNOWN'",
    "inequality": "FROM wh.orders WHERE clean(depot) > 'E'",
    "limit": "FROM wh.orders WHERE clean(depot) LIKE 'U%' LIMIT 5",
    "in_list": "FROM wh.orders WHERE clean(depot) IN ('UNKNOWN', 'A', 'B', 'C', 'D', 'E') AND note ~ '.*[0-9].*'",
    "disjunction": "FROM wh.orders WHERE clean(depot) = 'UNKNOWN' OR id = 5",
    "null_argument": "SELECT render(depot), max(note) FROM wh.orders WHERE render(depot) < 'O' GROUP BY ALL",
    "computed_argument": "SELECT clean(note[1]), max(note) FROM wh.orders GROUP BY ALL",
    "other_operand": "SELECT max(clean(depot) || note) FROM wh.orders",
    "nested_calls": "SELECT render(lower(clean(depot))), max(note) FROM wh.orders GROUP BY ALL",
    "two_calls": "SELECT clean(weight), max(clean(depot) || note) FROM wh.orders GROUP BY ALL",
    "float_argument": "SELECT render_rate(rate), max(note) FROM wh.orders GROUP BY ALL",
    "mixed_columns": "SELECT clean(label || weight), max(note) FROM wh.orders JOIN routes USING (route_id) GROUP BY 1",
    "outer": "SELECT render(label || weight), max(note) FROM wh.orders LEFT JOIN routes USING (route_id) GROUP BY 1",
    "guarded_call": "SELECT sum(CASE WHEN weight <> 'n/a' THEN parse(weight) * id END), max(note) FROM wh.orders",
    "guarded_argument": "SELECT sum(if(id % 10 > 0, length(clean((weight::INT + 1)::VARCHAR)) * id, 0)) FROM wh.orders",
    "guarding_call": "SELECT max(note) FROM wh.orders WHERE is_number(weight) AND weight::INTEGER > 5",
    "lateral": "SELECT word, max(note) FROM wh.orders, unnest(string_split(clean(depot), '-')) t(word) GROUP BY 1",
    "empty_input": "SELECT clean(depot), max(note) FROM wh.orders WHERE note = '' GROUP BY ALL",
}


def define_local_objects(connection):
    connection.create_function("clean", lambda text: text.upper(), ["VARCHAR"], "VARCHAR")
    connection.create_function("parse", lambda text: int(text), ["VARCHAR"], "BIGINT")
    connection.create_function("is_number", lambda text: text.isdigit(), ["VARCHAR"], "BOOLEAN")
    for name, argument_type in [("render", "VARCHAR"), ("render_rate", "DOUBLE")]:
        connection.create_function(name, lambda value: repr(value), [argument_type], "VARCHAR", null_handling="special")
    return connection.execute(LOCAL_SQL)


@pytest.fixture(scope="module")
def oracle(small_cluster):
    small_cluster.create_table("orders", ORDERS_SQL)
    with small_cluster.connect_oracle() as connection:
        yield define_local_objects(connection)


@pytest.fixture
def connection(small_cluster, oracle):
    with small_cluster.connect() as hybrid:
        yield define_local_objects(hybrid)


def check_result(connection, oracle, sql):
    expected = fetch_result(oracle, sql)
    assert_results_equal(fetch_result(connection, sql), expected, is_ordered=False)
    return expected


@pytest.mark.parametrize("name", QUERIES)
def test_only_distinct_arguments_are_downloaded(connection, oracle, name):
    expected = check_result(connection, oracle, QUERIES[name])
    statistics = get_last_query(connection)
    assert statistics["bytes_downloaded"] <= compute_download_bound(expected)
    assert statistics["rows_downloaded"] < 1000


@pytest.mark.parametrize("name", QUERIES)
def test_keys_only_reports_no_violation(connection, oracle, name):
    connection.execute("SET splitplan_upload_policy = 'keys_only'; SET splitplan_max_download_bytes = 1e9")
    check_result(connection, oracle, QUERIES[name])
    if name in ("group_key", "distinct", "top_n", "equality", "inequality"):
        assert get_last_query(connection)["rows_downloaded"] < 1000


def test_function_is_called_once_for_each_argument_that_passes_the_filters(connection):
    arguments = []
    connection.create_function("record", lambda text: arguments.append(text) or text, ["VARCHAR"], "VARCHAR")
    connection.execute("SELECT count(DISTINCT record(weight)) FROM wh.orders WHERE weight LIKE '1%'").fetchall()
    assert sorted(arguments) == ["1", "10", "11", "12"]


def test_function_with_side_effects_is_called_for_each_row(connection):
    calls = []
    connection.create_function("record", lambda text: calls.append(text) or 1, ["VARCHAR"], "BIGINT", side_effects=True)
    assert connection.execute("SELECT sum(record(weight)) FROM wh.orders WHERE id < 500").fetchall() == [(500,)]
    assert len(calls) == 500


@pytest.mark.parametrize("call", ["parse(weight)", "length(clean((weight::INTEGER)::VARCHAR))"])
def test_error_on_an_unguarded_row_is_raised(connection, call):
    with pytest.raises(duckdb.Error, match="n/a"):
        connection.execute(f"SELECT sum({call}) FROM wh.orders").fetchall()


def test_prepared_statement_sees_new_and_deleted_rows(small_cluster, connection):
    small_cluster.create_table("scans", "SELECT 'a' AS code")
    connection.execute("PREPARE counts AS SELECT clean(code), count(*) FROM wh.scans GROUP BY ALL ORDER BY ALL")
    assert connection.execute("EXECUTE counts").fetchall() == [("A", 1)]
    small_cluster.load_query("scans", "SELECT unnest(['A', 'b', 'c']) AS code")
    small_cluster.run_command("load", "scans", "--replace-where", "code = 'c'")
    assert connection.execute("EXECUTE counts").fetchall() == [("A", 2), ("B", 1)]


def test_disabled_pass_downloads_the_rows(connection, oracle):
    connection.execute("SET splitplan_disabled_passes = 'tabulate_client_functions'")
    with pytest.raises(duckdb.Error, match="DOWNLOAD_LIMIT_EXCEEDED"):
        connection.execute(GROUPED_SQL).fetchall()
    check_result(connection.execute("SET splitplan_max_download_bytes = 1e9"), oracle, GROUPED_SQL)
    assert get_last_query(connection)["rows_downloaded"] == ROW_COUNT


@pytest.mark.xfail(reason="udf_join_does_not_reduce_other_calls", strict=True, raises=AssertionError)
def test_join_on_one_call_reduces_arguments_of_another(connection, oracle):
    rows = "SELECT clean(depot) AS depot, clean(note) AS note FROM wh.orders WHERE id < 20000"
    check_result(connection, oracle, f"SELECT max(note) FROM ({rows}) JOIN depots ON depot = name || 'x'")
    assert get_last_query(connection)["rows_downloaded"] < 1000
