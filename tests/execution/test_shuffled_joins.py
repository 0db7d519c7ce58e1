"""Joins that shuffle both tables: key ranges from segment statistics, and the filters in the join's tasks."""

import json
import random

import pytest

from harness.cluster import get_last_query, run_cluster

KEY_EXPRESSIONS = {
    "id": "i",
    "small": "if(i % 7 > 0, i // 2000 - 60, NULL)::TINYINT",
    "unsigned": "(i // 2)::UBIGINT",
    "huge": "if(i = 130000, 1::HUGEINT << 70, i)",
    "day": "if(i = 199999, DATE 'infinity', DATE '1900-01-01' + i::INTEGER)",
    "moment": """CASE i WHEN 0 THEN '-infinity' WHEN 199999 THEN 'infinity'
                 ELSE TIMESTAMP '1900-01-01' + to_hours(12 * i) END""",
    "above_int64": "((1::HUGEINT << 63) - 130000 + i)::UBIGINT",
}
ROW_RANGES = {"wide": (0, 200_000), "narrow": (120_000, 140_000), "shifted": (190_000, 260_000)}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    settings_path = tmp_path_factory.mktemp("settings") / "settings.json"
    settings = {"max_broadcast_bytes": 1, "max_gather_rows": 1, "row_cost_factor": 10}
    settings_path.write_text(json.dumps({"coordinator": settings}))
    arguments = ("--workers", 2, "--worker-threads", 2, "--settings", settings_path)
    with run_cluster(tmp_path_factory.mktemp("cluster"), *arguments) as running_cluster:
        yield running_cluster


@pytest.fixture(scope="module")
def client(cluster):
    columns = ", ".join(f"{expression} AS {name}" for name, expression in KEY_EXPRESSIONS.items())
    with cluster.connect_client() as connection:
        for name, row_range in ROW_RANGES.items():
            sql = f"SELECT {columns} FROM range{row_range} source(i)"
            cluster.load_query(name, sql, "--create", "--partition-by", "id // 50000")
            connection.execute(f"CREATE TABLE memory.{name} AS {sql}")
        yield connection


def test_join_to_a_shuffled_union_keeps_the_keys_of_every_branch(client):
    branches = " UNION ALL ".join(f"SELECT id FROM {{0}}.narrow WHERE id % 20000 = {index}" for index in (1, 2))
    assert_equal_to_local_result(client, f"SELECT id FROM {{0}}.wide JOIN ({branches}) USING (id) ORDER BY id")


def test_key_range_prunes_only_a_side_without_unmatched_output(client):
    for join_type, row_count, pruned_count in (("INNER", 20_000, 3), ("LEFT", 200_000, 0)):
        sql = f"SELECT count(*) FROM wh.wide {join_type} JOIN wh.narrow USING (id)"
        assert client.execute(sql).fetchall() == [(row_count,)]
        assert get_last_query(client)["segments_pruned"] == pruned_count


def assert_equal_to_local_result(client, sql):
    """`{0}` in `sql` stands for the database."""
    assert client.execute(sql.format("wh")).fetchall() == client.execute(sql.format("memory")).fetchall(), sql


@pytest.mark.parametrize("max_fan_out", [48, 1])
def test_actual_size_of_one_side_decides_whether_it_filters_the_other(tmp_path, max_fan_out):
    settings = {"max_broadcast_bytes": 1, "max_gather_rows": 5000, "row_cost_factor": 10, "max_fan_out": max_fan_out}
    (tmp_path / "settings.json").write_text(json.dumps({"coordinator": settings}))
    with run_cluster(tmp_path / "cluster", "--settings", tmp_path / "settings.json") as cluster:
        cluster.load_query("items", "SELECT i AS id, i % 100 AS price FROM range(200000) r(i)", "--create")
        with cluster.connect_client() as client:
            for limit, scanned_row_count in ((1, 2000), (90, 200_000)):
                sql = f"SELECT sum(b.price + 1) FROM wh.items a JOIN wh.items b USING (id) WHERE a.id % 100 < {limit}"
                assert client.execute(sql).fetchone() == (1000 * limit * (limit + 1),)
                client.execute(f"EXPLAIN ANALYZE {sql}").fetchall()
                scans = client.execute("SELECT row_count FROM splitplan_last_profile() WHERE operator_name = 'SCAN'")
                assert sorted(scans.fetchall()) == [(scanned_row_count,), (200_000,)]


@pytest.mark.parametrize(
    "predicate",
    [
        "a.small IN (SELECT small FROM {0}.shifted)",
        "(a.small, a.id % 2) IN (SELECT small, id % 2 FROM {0}.shifted WHERE id % 99 = 0)",
        "a.small IN (SELECT small FROM {0}.wide b WHERE b.unsigned = a.id - 120000)",
        "a.small = ANY (SELECT small FROM {0}.shifted b WHERE b.unsigned = a.id)",
        "a.small > ANY (SELECT small FROM {0}.shifted b WHERE b.unsigned = a.id)",
        "EXISTS (FROM {0}.shifted b WHERE b.unsigned = a.id)",
    ],
)
def test_mark_join_keeps_null_results(client, predicate):
    assert_equal_to_local_result(
        client, f"SELECT {predicate} AS mark, count(*) FROM {{0}}.narrow a GROUP BY 1 ORDER BY 1"
    )


@pytest.mark.parametrize(
    ("key", "source"),
    [
        ("id", "SELECT id FROM {0}.narrow UNION ALL SELECT id FROM {0}.shifted"),
        ("id", "SELECT coalesce(small, id) FROM {0}.narrow"),
        ("id", "SELECT id FROM {0}.narrow FULL JOIN {0}.shifted USING (id)"),
        ("id", "SELECT s.id FROM {0}.narrow RIGHT JOIN {0}.shifted s USING (id)"),
        ("id", "SELECT n.id FROM {0}.wide LEFT JOIN {0}.narrow n USING (id)"),
        ("unsigned", "SELECT id FROM {0}.shifted"),
        ("unsigned", "SELECT unsigned FROM {0}.narrow"),
        ("above_int64", "SELECT above_int64 FROM {0}.narrow"),
        ("above_int64", "SELECT above_int64 FROM {0}.wide WHERE id < 100"),
        ("huge", "SELECT huge FROM {0}.narrow"),
        ("day", "SELECT day FROM {0}.shifted"),
        ("day", "SELECT day FROM {0}.narrow"),
        ("moment", "SELECT moment FROM {0}.shifted"),
        ("moment", "SELECT moment FROM {0}.wide WHERE id < 100"),
    ],
)
def test_key_range_keeps_every_match(client, key, source):
    sql = f"SELECT count(*), sum(id) FROM {{0}}.wide JOIN ({source}) source(key) ON {key} = key"
    assert_equal_to_local_result(client, sql)


def test_key_column_that_older_segments_lack(cluster, client):
    cluster.load_query("altered", "FROM range(5000)", "--create")
    cluster.run_command("table", "add-column", "altered", "id", "BIGINT")
    cluster.load_query("altered", "SELECT range, 50 * range AS id FROM range(5000)")
    client.execute("CREATE TABLE memory.altered AS FROM wh.altered")
    assert_equal_to_local_result(client, "SELECT count(*), sum(id) FROM {0}.narrow JOIN {0}.altered USING (id)")


def generate_join(generator):
    key_group = generator.choice([["id", "small", "unsigned", "huge"], ["small"], ["day", "moment"]])
    sides = []
    for key in generator.choices(key_group, k=2):
        table = generator.choice(list(ROW_RANGES))
        clause = generator.choice(["", f"AND id >= {generator.randrange(250_000)}", "ORDER BY id LIMIT 3000"])
        stride = 100 if key == "small" else generator.choice([1, 3])
        sides.append(f"(SELECT id, {key} AS key FROM {{0}}.{table} WHERE id % {stride} = 0 {clause})")
    join_type = generator.choice(["INNER", "LEFT", "RIGHT", "FULL", "SEMI", "ANTI"])
    columns = "a.id" if join_type in ("SEMI", "ANTI") else "a.id, b.id"
    condition = f"a.key {generator.choice(['=', '=', 'IS NOT DISTINCT FROM'])} b.key"
    return f"SELECT count(*), sum(hash({columns})) FROM {sides[0]} a {join_type} JOIN {sides[1]} b ON {condition}"


def test_random_joins_equal_plain_duckdb(client):
    generator = random.Random(48000)
    for _ in range(120):
        assert_equal_to_local_result(client, generate_join(generator))
