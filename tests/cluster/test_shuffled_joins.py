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
    "moment": "TIMESTAMP '1900-01-01' + to_hours(12 * i)",
}
ROW_RANGES = {"wide": (0, 200_000), "narrow": (120_000, 140_000), "shifted": (190_000, 260_000)}


@pytest.fixture(scope="module")
def client(tmp_path_factory):
    settings_path = tmp_path_factory.mktemp("settings") / "settings.json"
    settings = {"max_broadcast_bytes": 1, "max_gather_rows": 1, "row_cost_factor": 10}
    settings_path.write_text(json.dumps({"coordinator": settings}))
    arguments = ("--workers", 2, "--worker-threads", 2, "--settings", settings_path)
    columns = ", ".join(f"{expression} AS {name}" for name, expression in KEY_EXPRESSIONS.items())
    with run_cluster(tmp_path_factory.mktemp("cluster"), *arguments) as cluster, cluster.connect_client() as connection:
        for name, row_range in ROW_RANGES.items():
            sql = f"SELECT {columns} FROM range{row_range} source(i)"
            cluster.load_query(name, sql, "--create", "--partition-by", "id // 50000")
            connection.execute(f"CREATE TABLE memory.{name} AS {sql}")
        yield connection


def test_key_range_prunes_only_a_side_without_unmatched_output(client):
    for join_type, row_count, pruned_count in (("INNER", 20_000, 3), ("LEFT", 200_000, 0)):
        sql = f"SELECT count(*) FROM wh.wide {join_type} JOIN wh.narrow USING (id)"
        assert client.execute(sql).fetchall() == [(row_count,)]
        assert get_last_query(client)["segments_pruned"] == pruned_count


def generate_join(generator):
    """Returns a query in which `{0}` stands for the database."""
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
        sql = generate_join(generator)
        assert client.execute(sql.format("wh")).fetchall() == client.execute(sql.format("memory")).fetchall(), sql
