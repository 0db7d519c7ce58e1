"""Random expressions on local columns with NULLs and invalid values return DuckDB's result, or fail if DuckDB does."""

import random
import re

import duckdb
import pytest

from harness.results import assert_results_equal, fetch_result

pytestmark = pytest.mark.shares_cluster


QUERIES_PER_SEED = 100
REMOTE_SQL = "SELECT i AS id, 'tag' || i AS tag FROM range(12) source(i)"
# The matching rows lie in the middle of a vector. `code` and `document` are invalid in some of them, and the `clean_`
# columns only in other rows.
LOCAL_SQL = """
    CREATE TABLE records AS
    SELECT i - 300 AS id,
           CASE WHEN i % 6 = 0 THEN NULL WHEN i % 100 = 1 THEN -5 ELSE 65 + i % 3 END::INTEGER AS code,
           CASE WHEN i % 6 = 1 THEN NULL WHEN i % 100 = 50 THEN -5 ELSE 65 + i % 3 END::INTEGER AS clean_code,
           CASE WHEN i % 7 = 0 THEN NULL WHEN i % 100 = 2 THEN 'invalid' WHEN i % 3 = 0 THEN '{}'
                ELSE '{"n":' || i % 4 || '}' END AS document,
           CASE WHEN i % 9 = 0 THEN NULL WHEN i % 100 = 60 THEN 'invalid'
                ELSE '{"n":"not an inlined string ' || i % 4 || '"}' END AS clean_document
    FROM range(400) source(i)"""
COLUMNS = "tag, code, clean_code, document, clean_document"
TERMINALS = [
    "'x'",
    "tag",
    "document",
    "clean_code::VARCHAR",
    "chr(code)",
    "chr(clean_code)",
    "(document ->> 'n')",
    "(clean_document ->> 'n')",
    "json_type(clean_document)",
    "if(code > 0, chr(code), 'x')",
    "if(tag = 'tag3', chr(code), 'x')",
    "if(json_valid(document), document ->> 'n', NULL)",
    # Plain DuckDB is no reference for other operands of TRY, which can overwrite their input or the heap.
    "TRY(concat(chr(code), tag))",
    "TRY(concat(chr(code), document ->> 'n'))",
]
PRODUCTIONS = {
    "value": [
        "coalesce(<value>, <value>)",
        "concat(<value>, <value>)",
        "(<value> || <value>)",
        "upper(<value>)",
        "hex(<value>)",
        "nullif(<value>, 'A')",
        "[<value>, <value>][2]",
        "if(<condition>, <value>, <value>)",
        "CASE WHEN <condition> THEN <value> END",
    ],
    "condition": [
        "<value> IS NULL",
        "<value> > 'A'",
        "code > 0",
        "tag > 'tag4'",
        "json_valid(document) AND (document ->> 'n') > '1'",
        "NOT json_valid(document) OR (document ->> 'n') > '1'",
        "NOT (clean_code > 65 AND chr(clean_code) = 'B')",
    ],
}
JOINS = [
    "wh.tags JOIN records USING (id)",
    "wh.tags LEFT JOIN records USING (id)",
    "wh.tags LEFT JOIN records ON tags.id = records.id AND tags.id % 5 > 0",
]
QUERY_TEMPLATES = [
    "SELECT {inner}, {columns} FROM {join}",
    "SELECT {outer}, code FROM (SELECT {inner} AS derived, {columns} FROM {join})",
    "SELECT {outer}, n FROM (SELECT {inner} AS derived, {columns}, count(*) AS n FROM {join} GROUP BY ALL)",
    "SELECT max({outer}), count(derived), count(code) FROM (SELECT {inner} AS derived, {columns} FROM {join})",
]


def generate_expression(generator, terminals, depth, symbol="value"):
    if symbol == "value" and (depth <= 0 or generator.random() < 0.15):
        return generator.choice(terminals)
    production = generator.choice(PRODUCTIONS[symbol])
    return re.sub(r"<(\w+)>", lambda match: generate_expression(generator, terminals, depth - 1, match[1]), production)


def generate_query(generator):
    return generator.choice(QUERY_TEMPLATES).format(
        inner=generate_expression(generator, TERMINALS, generator.randint(0, 3)),
        outer=generate_expression(generator, TERMINALS + ["derived"] * len(TERMINALS), generator.randint(1, 2)),
        columns=COLUMNS,
        join=generator.choice(JOINS),
    )


@pytest.fixture(scope="module", autouse=True)
def load_tags(cluster):
    cluster.load_query("tags", REMOTE_SQL, "--create")


@pytest.mark.parametrize("seed", range(4))
def test_results_and_errors_equal_plain_duckdb(client, plain_duckdb, seed):
    plain_duckdb.execute(f"ATTACH ':memory:' AS wh; CREATE TABLE wh.tags AS {REMOTE_SQL}; {LOCAL_SQL}")
    client.execute(LOCAL_SQL)
    generator = random.Random(seed)
    error_count = 0
    for _ in range(QUERIES_PER_SEED):
        sql = generate_query(generator)
        print(sql)
        try:
            expected = fetch_result(plain_duckdb, sql)
        except duckdb.InvalidInputException:
            error_count += 1
            with pytest.raises(duckdb.Error, match="QUERY_FAILED"):
                fetch_result(client, sql)
        else:
            assert_results_equal(fetch_result(client, sql), expected, is_ordered=False)
    assert 0 < error_count < QUERIES_PER_SEED / 2
