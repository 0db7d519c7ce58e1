"""Placement: results equal plain DuckDB, downloads are bounded and private columns stay on the client."""

import re
from pathlib import Path

import duckdb
import pandas as pd
import pytest

from harness.cluster import connect_plain_duckdb, connect_warehouse, get_last_query
from harness.explain import list_operators
from harness.proxy import CountingProxy
from harness.results import assert_results_equal, compute_download_bound, fetch_result

REMOTE_TABLES = {
    "events": """
        SELECT i AS event_id, nullif(hash(i) % 2000, 7)::INTEGER AS site_id, 'kind-' || i % 4 AS kind,
               (hash(i, 1) % 10000 / 100)::DECIMAL(9, 2) AS amount, md5(i::VARCHAR) AS code,
               TIMESTAMPTZ '2026-03-07 00:00:00Z' + to_seconds(i * 3) AS occurred_at
        FROM range(100000) r(i)""",
    "sites": "SELECT i::INTEGER AS site_id, (i // 3)::INTEGER AS parent_id, 'site-' || i AS name FROM range(2000) r(i)",
}
PLAN_SQL = """
    SELECT nullif(hash(i, 2) % 2500, hash(0::BIGINT, 2) % 2500) AS site_id,
           'secret-label-' || nullif(i % 7, 5) AS label, 'secret-note-' || md5(i::VARCHAR) AS note,
           i * 3 % 100 AS quota, DATE '2026-01-01' + (i % 3)::INTEGER AS day
    FROM range(600) r(i)"""
TAGS_SQL = """
    CREATE TABLE tags(site_id INTEGER, priority ENUM('low', 'high', 'critical'), nickname VARCHAR COLLATE NOCASE,
                      score DOUBLE, duration INTERVAL, items INTEGER[], point STRUCT(x INTEGER, y VARCHAR),
                      pair INTEGER[2]);
    INSERT INTO tags
    SELECT i * 3, ['low', 'high', 'critical', NULL][i % 4 + 1], ['a', 'B', 'A', 'b', 'C'][i % 5 + 1],
           ['0', '-0', 'nan', '1.5', NULL][i % 5 + 1], ['1 month', '30 days', '1 day'][i % 3 + 1],
           CASE WHEN i % 6 > 0 THEN range(i % 4) END, {x: i, y: repeat('y', i)}, [i, NULL]
    FROM range(40) r(i)"""
CASES = re.findall(
    r"^-- (\w+)([ a-z]*)\n([^-].*?);$",
    (Path(__file__).parents[1] / "sql" / "placement.sql").read_text(),
    re.MULTILINE | re.DOTALL,
)
LABEL_TOTALS = "SELECT p.label, sum(e.amount) AS total FROM wh.events e JOIN plan p USING (site_id) GROUP BY 1"


@pytest.fixture(scope="module")
def plan_path(cluster, tmp_path_factory):
    for name, sql in REMOTE_TABLES.items():
        cluster.load_query(name, sql, "--create")
    path = tmp_path_factory.mktemp("placement") / "plan.csv"
    connect_plain_duckdb().execute(f"COPY ({PLAN_SQL}) TO '{path}'")
    return path


def create_local_objects(connection, plan_path):
    connection.execute(f"CREATE VIEW plan AS FROM '{plan_path}'; {TAGS_SQL}")
    connection.execute("CREATE MACRO twice(x) AS x * 2; SET TimeZone = 'America/Chicago'")
    connection.create_function("client_hash", lambda value: value * 31 % 7, ["BIGINT"], "BIGINT")
    return connection


@pytest.fixture
def hybrid(client, plan_path):
    return create_local_objects(client, plan_path)


@pytest.fixture(scope="module")
def reference(plan_path):
    with connect_plain_duckdb(threads=4) as connection:
        connection.execute("ATTACH ':memory:' AS wh")
        for name, sql in REMOTE_TABLES.items():
            connection.execute(f"CREATE TABLE wh.{name} AS {sql}")
        yield create_local_objects(connection, plan_path)


@pytest.mark.parametrize(("flags", "sql"), [pytest.param(flags, sql, id=name) for name, flags, sql in CASES])
def test_query_equals_plain_duckdb(hybrid, reference, flags, sql):
    if "private" in flags:
        hybrid.execute("SET splitplan_upload_policy = 'keys_only'")
        uploads = [operator["extra_info"] for operator in list_operators(hybrid, sql) if "UPLOAD" in operator["name"]]
        assert not re.search(r"(label|note) \((value|join key)\)", str(uploads))
    result = fetch_result(reference, sql)
    assert result.rows
    for _ in range(2):  # The second run reuses the encoded inputs.
        assert_results_equal(fetch_result(hybrid, sql), result, is_ordered="ordered" in flags)
    if "intermediate" not in flags:
        assert get_last_query(hybrid)["bytes_downloaded"] <= compute_download_bound(result)


def test_timestamp_subquery_is_converted_in_the_session_time_zone(hybrid, reference):
    sql = "SELECT event_id FROM wh.events WHERE occurred_at IN (SELECT (day + INTERVAL 66 DAY){} FROM plan)"
    expected = fetch_result(reference, sql.format("::TIMESTAMPTZ"))
    assert expected.rows
    assert_results_equal(fetch_result(hybrid, sql.format("")), expected, is_ordered=False)


def test_infinite_variance_fails(hybrid):
    with pytest.raises(duckdb.Error, match="QUERY_FAILED"):
        hybrid.execute("""
            SELECT var_pop(x) FROM (SELECT event_id * 1e200 AS x FROM wh.events WHERE event_id = 1
                                    UNION ALL SELECT site_id FROM wh.sites WHERE site_id = 1)""")


def test_private_values_do_not_affect_the_bytes_on_the_socket(cluster, plan_path):
    def count_uploaded_bytes(select_list):
        with CountingProxy(cluster.endpoint) as proxy, connect_warehouse(proxy.endpoint, cluster.token) as connection:
            connection.execute(
                "CREATE TABLE p AS SELECT i AS site_id, sha256(i::VARCHAR) AS note FROM range(2000) r(i)"
            )
            assert connection.execute(f"SELECT {select_list} FROM wh.sites JOIN p USING (site_id)").fetchall()
            return proxy.bytes_uploaded

    note_entropy_bytes = 2000 * 32
    assert count_uploaded_bytes("name, note, upper(note)") < note_entropy_bytes / 8
    assert count_uploaded_bytes("name || note") > note_entropy_bytes


def test_cached_ids_are_not_compared_with_those_of_another_input(hybrid, reference, plan_path):
    summary = f"SELECT label, count(*) FROM wh.events JOIN '{plan_path}' USING (site_id) GROUP BY 1"
    joined = f"FROM ({summary}) LEFT JOIN (VALUES ('other', 1), ('secret-label-4', 2)) v(label, weight) USING (label)"
    for sql in (summary, summary, joined):
        assert_results_equal(fetch_result(hybrid, sql), fetch_result(reference, sql), is_ordered=False)


def test_local_statistics_are_not_copied_into_the_remote_plan(hybrid):
    hybrid.execute("CREATE TABLE pay AS SELECT i::INTEGER AS site_id, 987650 + i % 5 AS salary FROM range(50) r(i)")
    sql = "SELECT salary, count(*) FROM wh.events JOIN pay USING (site_id) GROUP BY 1 ORDER BY 1"
    assert "98765" not in str(list_operators(hybrid, sql))


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT sum(amount * quota) FROM wh.events JOIN plan USING (site_id)",
        "SELECT count(*) FROM wh.events e JOIN plan p ON e.site_id = p.site_id AND e.amount > p.quota",
        "SELECT (SELECT count(*) FROM wh.events e WHERE e.site_id = p.site_id AND e.amount > p.quota) FROM plan p",
    ],
)
def test_keys_only_policy_refuses_before_any_remote_call(hybrid, sql):
    hybrid.execute(f"PREPARE statement AS {sql}; SET splitplan_upload_policy = 'keys_only'")
    for statement in (sql, "EXECUTE statement"):
        with pytest.raises(duckdb.Error, match=r"UPLOAD_POLICY_VIOLATION.*quota"):
            hybrid.execute(statement)
    assert hybrid.execute("FROM splitplan_last_query()").fetchall() == []


def test_explain_shows_sites_and_bridge_columns(hybrid):
    operators = {operator["name"].strip(): operator["extra_info"] for operator in list_operators(hybrid, LABEL_TOTALS)}
    assert all("Site" in details for details in operators.values())
    assert {operators[name]["Site"] for name in ("AGGREGATE", "COMPARISON_JOIN", "REMOTE_SCAN")} == {"REMOTE"}
    assert [details["Site"] for name, details in operators.items() if "CSV" in name] == ["LOCAL"]
    assert operators["BRIDGE_UPLOAD"]["Columns"] == ["site_id (join key)", "label (opaque id)"]
    assert operators["BRIDGE_DOWNLOAD"]["Columns"] == ["label (opaque id)", "sum(amount)"]


def test_explain_analyze_shows_remote_statistics(hybrid):
    text = hybrid.execute(f"EXPLAIN ANALYZE {LABEL_TOTALS}").fetchone()[1]
    statistics = get_last_query(hybrid)
    words = " ".join(re.findall(r"\w+", text))
    assert "BRIDGE_UPLOAD" in words
    for name in ("snapshot_id", "bytes_uploaded", "bytes_downloaded", "rows_scanned", "segments_pruned", "retry_count"):
        assert f"{name} {statistics[name]} " in words


def test_explain_analyze_shows_only_measured_row_counts(hybrid, tmp_path):
    (tmp_path / "ids.csv").write_text("site_id\n1\n2\n3\n")
    sql = f"EXPLAIN ANALYZE SELECT count(*) FROM wh.events JOIN '{tmp_path}/ids.csv' USING (site_id)"
    row_counts = set()
    # Once the upload is cached, the file is not scanned.
    for _ in range(4):
        text = hybrid.execute(sql).fetchone()[1].partition("BRIDGE_DOWNLOAD")[2]
        text = "".join(line[:29] for line in text.splitlines())  # The first column of boxes holds the upload.
        row_counts.add(("Input: cached" in text, *re.findall(r"(\d+) rows?\b", text)))
    assert row_counts == {(False, "1", "3", "3"), (True, "1", "3")}


def test_download_limit_names_the_local_operator(hybrid):
    hybrid.execute("SET splitplan_max_download_bytes = 10000")
    with pytest.raises(duckdb.Error, match=r"DOWNLOAD_LIMIT_EXCEEDED.*client_hash"):
        hybrid.execute("SELECT max(code), sum(client_hash((hash(code) % 1e9)::BIGINT)) FROM wh.events").fetchall()


@pytest.mark.parametrize(
    "statements",
    [
        "CREATE TABLE target AS {query}",
        "CREATE TABLE target(label VARCHAR, total DOUBLE); INSERT INTO target {query}",
        "COPY ({query}) TO '{path}'; CREATE TABLE target AS FROM '{path}'",
        "CREATE TABLE target AS FROM plan; DELETE FROM target WHERE site_id IN (SELECT site_id FROM wh.events)",
        "CREATE TABLE target AS FROM plan; UPDATE target t SET note = name FROM wh.sites s WHERE s.site_id = t.site_id",
        """CREATE TABLE target AS SELECT site_id, 'old' AS name FROM tags;
           MERGE INTO target USING (FROM wh.sites WHERE site_id < 50) s USING (site_id)
           WHEN MATCHED THEN UPDATE SET name = s.name WHEN NOT MATCHED THEN INSERT VALUES (s.site_id, 'new')""",
    ],
)
def test_local_write_from_hybrid_query(hybrid, reference, tmp_path, statements):
    results = []
    for connection in (hybrid, reference):
        connection.execute(statements.format(query=LABEL_TOTALS, path=tmp_path / f"{len(results)}.parquet"))
        results.append(fetch_result(connection, "FROM target"))
        connection.execute("DROP TABLE target")
    assert_results_equal(*results, is_ordered=False)
    assert get_last_query(hybrid)["bytes_downloaded"] <= compute_download_bound(results[0])


def test_parameters_and_data_frames(hybrid, reference):
    frame = pd.DataFrame({"site_id": [1, 2, 3], "owner": pd.Series(["x", "y", None], dtype=object)})
    sql = "SELECT owner, count(*), $2 FROM wh.events JOIN frame USING (site_id) WHERE amount > $1 GROUP BY 1 ORDER BY 1"
    typed_sql = "SELECT count(*) FROM wh.events WHERE site_id = $1"
    for connection in (hybrid, reference):
        connection.register("frame", frame).execute(f"PREPARE site_count AS {typed_sql}")
    for value in (10, 80):
        for query, parameters in ((sql, [value, "text"]), (typed_sql, [value]), (f"EXECUTE site_count({value})", None)):
            assert_results_equal(fetch_result(hybrid, query, parameters), fetch_result(reference, query, parameters))


LARGE_INPUT_SQL = """
    CREATE OR REPLACE TABLE large AS
    SELECT nullif(hash(i) % 500 * 5, 10)::INTEGER AS site_id, (hash(i, 3) % 1000000)::INTEGER AS sparse_id,
           'label-' || nullif(hash(i, 4) % 20, 3) AS label, (hash(i, 5) % 100)::INTEGER AS quota
    FROM range(200000) r(i)"""
EARLY_EVENTS = "(FROM wh.events WHERE amount < 2)"
JOIN = "wh.events e {} JOIN large l USING (site_id)"


@pytest.mark.parametrize(
    ("strategy", "sql"),
    [
        ("distinct_keys", "SELECT count(*) FROM wh.events WHERE site_id IN (SELECT site_id FROM large)"),
        ("distinct_keys", "SELECT site_id NOT IN (SELECT site_id FROM large), count(*) FROM wh.events GROUP BY 1"),
        ("distinct_keys", f"SELECT count(*) FROM {JOIN.format('ANTI')}"),
        (
            "local_join",
            "SELECT count(parent_id), count(label) FROM wh.sites s FULL JOIN large ON s.site_id = sparse_id",
        ),
        ("local_join", "SELECT label, sum(quota * parent_id) FROM wh.sites JOIN large USING (site_id) GROUP BY 1"),
        (
            "local_join",
            """SELECT priority, count(*) FROM large l LEFT JOIN tags USING (site_id)
               WHERE EXISTS (FROM wh.sites s WHERE s.site_id = l.site_id AND parent_id + quota > 50) GROUP BY 1""",
        ),
        ("reverse_reduction", f"SELECT code, label FROM {EARLY_EVENTS} JOIN large ON event_id = sparse_id"),
        (
            "reverse_reduction",
            f"SELECT max(code), min(label) FROM {EARLY_EVENTS} LEFT JOIN large ON hex(event_id) = hex(sparse_id)",
        ),
        ("relation", f"SELECT max(code), count(label) FROM {EARLY_EVENTS} FULL JOIN large ON event_id = sparse_id"),
        ("eager_aggregation", f"SELECT label, kind, count(*), avg(amount) FROM {JOIN.format('')} GROUP BY ALL"),
        (
            "eager_aggregation",
            f"SELECT count(*), sum(amount), count(DISTINCT label), max(quota) FROM {JOIN.format('')}",
        ),
        (
            "eager_aggregation",
            f"SELECT coalesce(label, '?'), count(*), min(code) FROM {JOIN.format('LEFT')} GROUP BY 1",
        ),
        (
            "eager_aggregation",
            f"SELECT label, count(*), count(kind), sum(amount) FROM {JOIN.format('RIGHT')} GROUP BY 1",
        ),
        (
            "eager_aggregation",
            f"""SELECT label, kind, grouping(kind), sum(amount + event_id), max(amount + event_id)
                FROM {JOIN.format("")} GROUP BY ROLLUP (label, kind) HAVING count(*) > 5 ORDER BY 4 DESC LIMIT 30""",
        ),
        ("relation", f"SELECT label, count(*) FILTER (amount > quota) FROM {JOIN.format('')} GROUP BY 1"),
        ("relation", "SELECT count(*) FROM wh.events WHERE EXISTS (FROM large WHERE quota = nullif(event_id, 2))"),
        (
            "relation",
            """SELECT max(code), sum((SELECT count(label) FROM large WHERE sparse_id = nullif(event_id, 2)))
               FROM wh.events""",
        ),
        ("relation", f"SELECT label, sum(quota) FROM {JOIN.format('')} GROUP BY 1"),
        ("relation", f"SELECT code, count(*) AS n FROM {JOIN.format('')} GROUP BY 1 ORDER BY n DESC, code LIMIT 3"),
    ],
)
def test_large_input_strategy(hybrid, reference, strategy, sql):
    reference.execute(LARGE_INPUT_SQL)
    # Sorted, the duplicate keys alone take under 2 KB.
    large_upload_bytes = 500 if strategy == "distinct_keys" else 100000
    hybrid.execute(f"{LARGE_INPUT_SQL}; SET splitplan_large_upload_bytes = {large_upload_bytes}")
    assert_results_equal(fetch_result(hybrid, sql), fetch_result(reference, sql), is_ordered="ORDER BY" in sql)
    statistics = get_last_query(hybrid)
    assert statistics["upload_strategy"] == strategy
    assert statistics["bytes_downloaded"] < 65536
    assert strategy == "relation" or statistics["bytes_uploaded"] < 20000


@pytest.mark.parametrize("argument", ["length(kind)", "site_id", "length(label)"])
def test_volatile_lambda_is_evaluated_for_each_row(hybrid, argument):
    sql = f"""SELECT count(*) AS n FROM wh.events JOIN plan USING (site_id)
              GROUP BY list_transform([{argument}], x -> concat(x, uuid()))[1] ORDER BY n DESC LIMIT 1"""
    assert hybrid.execute(sql).fetchall() == [(1,)]


def test_between_on_a_local_struct(hybrid):
    """Plain DuckDB fails whenever it evaluates this filter, which it skips if the other side of the join is empty."""
    sql = """SELECT site_id FROM wh.sites JOIN tags USING (site_id)
             WHERE point BETWEEN {x: 1, y: 'y'} AND {x: 1, y: 'y'}"""
    assert hybrid.execute(sql).fetchall() == [(3,)]


@pytest.mark.parametrize(
    "select_list", ["label, min(note), count(*) FILTER (label = 'label-3' OR name = '')", "note, count(*)"]
)
def test_new_instance_reuses_the_encoded_upload_of_a_large_file(cluster, hybrid, reference, tmp_path, select_list):
    path, cache_directory = tmp_path / "large.csv", tmp_path / "cache"
    sql = f"SELECT {select_list} FROM wh.sites JOIN '{path}' USING (site_id) WHERE quota > {{}} GROUP BY 1"

    def write_file(offset):
        columns = f"site_id: i % 999, label: 'label-' || nullif(i % 7, 5), note: 'n' || (i + {offset}) % 5000"
        reference.execute(f"COPY (SELECT {columns}, quota: i % 10 FROM range(700000) r(i)) TO '{path}'")

    def assert_cache_use(is_cached, min_quota=1):
        with cluster.connect_client(threads=2) as connection:
            connection.execute(f"SET splitplan_file_cache_directory = '{cache_directory}'")
            profile = connection.execute(f"EXPLAIN ANALYZE {sql.format(min_quota)}").fetchone()[1]
            assert ("Input: cached" in profile) == is_cached
            results = [fetch_result(engine, sql.format(min_quota)) for engine in (connection, reference)]
            assert_results_equal(*results, is_ordered=False)

    for offset in (0, 1):
        write_file(offset)
        assert_cache_use(is_cached=False)
        assert_cache_use(is_cached=True)
    earlier_entries = set(cache_directory.iterdir())
    assert_cache_use(is_cached=False, min_quota=2)
    (entry_path,) = set(cache_directory.iterdir()) - earlier_entries
    entry_path.write_bytes(b"corrupt" + entry_path.read_bytes()[7:])
    assert_cache_use(is_cached=False, min_quota=2)
    assert_cache_use(is_cached=True, min_quota=2)


def test_cte_without_readers_makes_no_remote_call(hybrid):
    sql = """WITH c AS MATERIALIZED (FROM wh.events)
             SELECT count(*) FROM (SELECT *, 1 AS low FROM c) JOIN (SELECT event_id, 1 AS high FROM c) USING (event_id)
             WHERE low < high"""
    assert hybrid.execute(sql).fetchall() == [(0,)]
    assert hybrid.execute("FROM splitplan_last_query()").fetchall() == []
