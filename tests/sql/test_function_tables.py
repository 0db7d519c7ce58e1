"""A Python UDF on local columns gets only the arguments that plain DuckDB passes, and downloads no raw rows."""

import duckdb
import pytest

from harness.results import assert_results_equal, fetch_result

pytestmark = pytest.mark.shares_cluster


REMOTE_SQL = "SELECT i AS id, i % 40 AS route_id, i % 7 AS weight, (i % 9)::VARCHAR AS code FROM range(20000) t(i)"
# Routes from 40 have no remote rows. `amount` is invalid for them, and `partial_amount` also for route 3.
LOCAL_SQL = """
    CREATE TABLE routes AS
    SELECT i AS route_id, CASE WHEN i % 11 > 0 THEN 'r' || i % 4 END AS region,
           if(i < 40, (i % 5)::VARCHAR, 'none') AS amount, if(i < 40 AND i <> 3, '1', 'none') AS partial_amount,
           ['0.0', '-0.0', '1.5'][i % 3 + 1]::DOUBLE AS rate,
           [INTERVAL 1 MONTH, INTERVAL 30 DAY][i % 2 + 1] AS period,
           [['a, b'], ['a', 'b'], [NULL], ['NULL']][i % 4 + 1] AS tags,
           ['x', 'X'][i % 2 + 1] COLLATE nocase AS letter, ['low', 'high'][i % 2 + 1]::ENUM('low', 'high') AS tier
    FROM range(2, 50) t(i)"""
JOIN = "FROM routes p JOIN wh.trips s USING (route_id)"
MAX_DOWNLOADED_ROW_COUNT = 200
QUERIES = [
    f"SELECT parse(amount), sum(weight) {JOIN} GROUP BY ALL",
    f"SELECT parse(amount), render(region), sum(id * parse(amount)), max(render(region) || code) {JOIN} GROUP BY ALL",
    "SELECT render(region), count(*) FROM wh.trips LEFT JOIN routes USING (route_id) GROUP BY ALL",
    "SELECT render(region), count(id) FROM wh.trips FULL JOIN routes USING (route_id) GROUP BY ROLLUP (1)",
    f"SELECT render_rate(rate), count(*) {JOIN} GROUP BY ALL",
    f"SELECT render(period::VARCHAR), count(*) {JOIN} GROUP BY ALL",
    f"SELECT render_list(tags), count(*) {JOIN} GROUP BY ALL",
    f"SELECT encode(render(letter)), render(tier), count(*) {JOIN} GROUP BY ALL",
    f"SELECT render(p.route_id::VARCHAR)[1], count(*) {JOIN} GROUP BY ALL",
    f"SELECT sum(CASE WHEN id % 40 <> 3 THEN parse(partial_amount) END) {JOIN}",
    f"SELECT sum(CASE WHEN id % 40 = 3 THEN 0 WHEN parse(partial_amount) > weight THEN 1 ELSE 5 END) {JOIN}",
    f"SELECT sum(coalesce(if(id % 40 = 3, id, NULL), parse(partial_amount))) {JOIN}",
    f"SELECT sum(CASE WHEN parse(amount) + weight * 0 <> 3 THEN parse(partial_amount) END) {JOIN}",
    f"SELECT count(*) {JOIN} WHERE id % 40 = 3 OR parse(partial_amount) > weight",
    f"SELECT count(*) {JOIN} WHERE parse(amount) * 3 > weight + id % 4 OR render(region) < code OR parse(amount) = id",
    f"SELECT count(*) FILTER (parse(amount) > weight), sum(parse(amount)) FILTER (weight = 1) {JOIN}",
    f"SELECT id {JOIN} WHERE parse(amount) * 10 > id OR id = 777",
    f"SELECT DISTINCT render(region), weight {JOIN}",
    f"SELECT id, render(region) {JOIN} ORDER BY parse(amount) * id DESC, id LIMIT 5",
    f"SELECT id {JOIN} QUALIFY row_number() OVER (PARTITION BY render(region) ORDER BY id) = 1",
    f"SELECT render(p.region || q.region), count(*) {JOIN} JOIN routes q ON q.route_id = s.weight GROUP BY ALL",
    f"SELECT max(x + parse(amount)) FROM (SELECT amount, parse(amount) * weight AS x {JOIN} GROUP BY ALL)",
    f"""WITH joined AS MATERIALIZED (SELECT region, weight {JOIN})
        SELECT render(region), count(*) FROM joined WHERE weight = (SELECT max(weight) FROM joined) GROUP BY ALL""",
    """WITH plan AS MATERIALIZED (FROM routes) SELECT parse(amount), count(*) FROM plan JOIN wh.trips USING (route_id)
       WHERE weight IN (SELECT route_id FROM plan) GROUP BY ALL""",
    f"SELECT render(region), sum(id) {JOIN} GROUP BY ALL UNION ALL SELECT render(amount), sum(id) {JOIN} GROUP BY ALL",
    f"SELECT parse(amount), count(*) {JOIN} WHERE id < 0 GROUP BY ALL",
    f"""SELECT render(region), count(*) {JOIN}
        WHERE EXISTS (FROM wh.trips t WHERE t.weight < s.weight AND t.id = s.id + 1) GROUP BY ALL""",
]


@pytest.fixture(scope="module", autouse=True)
def load_trips(cluster):
    cluster.load_query("trips", REMOTE_SQL, "--create")


@pytest.fixture(autouse=True)
def define_local_objects(client, plain_duckdb):
    plain_duckdb.execute(f"ATTACH ':memory:' AS wh; CREATE TABLE wh.trips AS {REMOTE_SQL}")
    for connection in (client, plain_duckdb):
        connection.execute(LOCAL_SQL)
        connection.create_function("parse", lambda text: int(text), ["VARCHAR"], "BIGINT")
        for name, argument_type in [("render", "VARCHAR"), ("render_rate", "DOUBLE"), ("render_list", "VARCHAR[]")]:
            connection.create_function(
                name, lambda value: repr(value), [argument_type], "VARCHAR", null_handling="special"
            )


def assert_equal_to_duckdb(client, plain_duckdb, sql):
    assert_results_equal(fetch_result(client, sql), fetch_result(plain_duckdb, sql), is_ordered="LIMIT" in sql)


def count_downloaded_rows(client):
    return client.execute("SELECT rows_downloaded FROM splitplan_last_query()").fetchone()[0]


@pytest.mark.parametrize("sql", QUERIES, ids=range(len(QUERIES)))
def test_operator_stays_remote(client, plain_duckdb, sql):
    assert_equal_to_duckdb(client, plain_duckdb, sql)
    assert count_downloaded_rows(client) <= MAX_DOWNLOADED_ROW_COUNT


def test_keys_only_refuses_no_query(client, plain_duckdb):
    client.execute("SET splitplan_upload_policy = 'keys_only'")
    for sql in [
        f"SELECT render(region), sum(weight * rate) {JOIN} GROUP BY ALL",
        f"SELECT render(region) || max(code) {JOIN} GROUP BY render(region)",
        f"SELECT count(*) {JOIN} WHERE id % 40 = 3 OR parse(partial_amount) > weight",
        f"SELECT render_rate(rate), count(*) {JOIN} GROUP BY ALL",
    ]:
        assert_equal_to_duckdb(client, plain_duckdb, sql)


def test_error_is_raised_for_a_joined_row(client):
    with pytest.raises(duckdb.Error, match="invalid literal for int"):
        client.execute(f"SELECT sum(CASE WHEN weight > 0 THEN parse(partial_amount) END) {JOIN}").fetchall()


def test_function_with_side_effects_is_called_for_each_row(client):
    arguments = []
    client.create_function("record", lambda text: arguments.append(text) or 1, ["VARCHAR"], "BIGINT", side_effects=True)
    assert client.execute(f"SELECT sum(record(amount)) {JOIN} WHERE id < 400").fetchall() == [(len(arguments),)]
    assert len(arguments) == 380


def test_prepared_statement_sees_new_local_rows(client, plain_duckdb):
    for connection in (client, plain_duckdb):
        connection.execute(f"PREPARE totals AS {QUERIES[0]}; EXECUTE totals").fetchall()
        connection.execute("UPDATE routes SET amount = '99' WHERE route_id = 5")
    assert_equal_to_duckdb(client, plain_duckdb, "EXECUTE totals")


@pytest.mark.parametrize(
    "clauses",
    [
        "WHEN MATCHED AND s.id < parse(p.amount) * 10 THEN DELETE",
        "WHEN MATCHED AND s.id = p.route_id AND parse(s.code) > 3 THEN DELETE",
        "WHEN MATCHED AND s.id < 40 AND p.region <> 'r' || s.code THEN UPDATE SET region = s.code",
        "WHEN MATCHED AND s.id >= 40 THEN DO NOTHING WHEN MATCHED AND parse(s.code) + s.route_id = 6 THEN DO NOTHING "
        "WHEN MATCHED AND p.partial_amount::INTEGER = 1 THEN DELETE",
        "WHEN MATCHED AND s.id = p.route_id + 40 THEN UPDATE SET region = s.code WHEN NOT MATCHED AND s.id < 2 THEN "
        "INSERT (route_id) VALUES (s.id) WHEN NOT MATCHED BY SOURCE AND p.route_id > 45 THEN DELETE",
    ],
    ids=["local_udf", "remote_udf", "local_column", "guarded_cast", "full_join"],
)
def test_merge_downloads_few_rows(client, plain_duckdb, clauses):
    assert_equal_to_duckdb(
        client, plain_duckdb, f"MERGE INTO routes p USING wh.trips s ON s.route_id = p.route_id {clauses}"
    )
    assert count_downloaded_rows(client) <= MAX_DOWNLOADED_ROW_COUNT
    assert_equal_to_duckdb(client, plain_duckdb, "SELECT route_id, region FROM routes")
