"""`--replace-where` deletes exactly the rows for which its predicate, evaluated without an optimizer, is true."""

import random

import duckdb
import pytest

from harness.cluster import connect_plain_duckdb

ROW_COUNT = 240
PREDICATES_PER_SEED = 20
# The last value of each type is NULL.
VALUES = {
    "INTEGER": ["0", "1", "-1", "7", "12", "127", "-128", "2147483647", "-2147483647", "NULL"],
    "UTINYINT": ["0", "1", "7", "128", "255", "NULL"],
    "DOUBLE": ["0", "'-0.0'", "1.5", "-7", "127.4", "'inf'", "'-inf'", "'nan'", "NULL"],
    "DECIMAL(6, 2)": ["0", "1.5", "-1.55", "12", "9999.99", "NULL"],
    "VARCHAR": ["''", "'a'", "'A'", "'ab'", "'a%'", "'7'", "'07'", "'é'", "'a' || chr(10) || 'b'", "NULL"],
    "DATE": ["'2026-01-31'", "'2026-02-28'", "'2026-03-02'", "'1969-12-31'", "'infinity'", "'-infinity'", "NULL"],
    "TIMESTAMP": ["'2026-01-31'", "'2026-02-28 23:59:59.5'", "'1969-12-31 12:00:00'", "'infinity'", "NULL"],
}
COLUMNS = {type_name: [f"column_{index}_{side}" for side in "ab"] for index, type_name in enumerate(VALUES)}
# By result type. Each placeholder is an expression of the type at its index in VALUES.
FUNCTIONS = {
    "INTEGER": [
        "month({5})", "year({6})", "hour({6})", "dayofweek({5})", "({0} // 7)", "({0} % 5)", "({0} * -1)", "-({0})",
        "({1} + 1)::INTEGER", "TRY_CAST({4} AS INTEGER)", "length({4})::INTEGER", "sign({2})::INTEGER",
        "list_transform([1], lambda item: {0})[1]", "{{'field': {0}}}.field",
    ],
    "UTINYINT": ["TRY_CAST({0} AS UTINYINT)", "({1} // 2)", "TRY_CAST({3} AS UTINYINT)"],
    "DOUBLE": ["-({2})", "floor({2})", "abs({2})", "({2} * 2)", "{0}::DOUBLE", "{3}::DOUBLE"],
    "DECIMAL(6, 2)": ["round({3})", "-({3})", "TRY_CAST({0} AS DECIMAL(6, 2))"],
    "VARCHAR": ["lower({4})", "left({4}, 1)", "{0}::VARCHAR", "{2}::VARCHAR", "({4} || 'b')"],
    "DATE": ["{6}::DATE", "date_trunc('month', {5})::DATE", "({5} + 1)", "last_day({5})"],
    "TIMESTAMP": [
        "{5}::TIMESTAMP", "date_trunc('hour', {6})", "({6} + INTERVAL 1 MONTH)", "({6} + INTERVAL 30 DAY)",
        "time_bucket(INTERVAL 1 DAY, {6})",
    ],
}  # fmt: skip
COMPARISONS = ["=", "<>", "<", "<=", ">", ">=", "IS DISTINCT FROM", "IS NOT DISTINCT FROM"]
STRING_TESTS = ["LIKE 'a%'", "LIKE '%'", "NOT LIKE '_'", "ILIKE 'a'", "SIMILAR TO 'a.*'", "COLLATE nocase = 'a'"]


def generate_constant(generator, type_name):
    return f"({generator.choice(VALUES[type_name])})::{type_name}"


def generate_operand(generator, type_name, depth=2):
    if depth == 0 or generator.random() < 0.5:
        return generator.choice(["", "samples."]) + generator.choice(COLUMNS[type_name])
    arguments = [generate_operand(generator, argument_type, depth - 1) for argument_type in VALUES]
    return f"({generator.choice(FUNCTIONS[type_name]).format(*arguments)})"


def generate_predicate(generator, depth=2):
    if depth > 0 and generator.random() < 0.6:
        left, right = generate_predicate(generator, depth - 1), generate_predicate(generator, depth - 1)
        forms = ["({0} AND {1})", "({0} OR {1})", "(NOT {0})", "({0} IS NULL)", "({0} = {1})", "({0} AND {1} OR {0})"]
        return generator.choice(forms).format(left, right)
    type_name = generator.choice(list(VALUES))
    left, right = generate_operand(generator, type_name), generate_operand(generator, type_name)
    constants = [generate_constant(generator, type_name) for _ in range(generator.choice([2, 7]))]
    forms = [
        *[f"{left} {generator.choice(COMPARISONS)} {constants[0]}"] * 3,
        f"{left} {generator.choice(COMPARISONS)} {right}",
        f"{left} {generator.choice(['IN', 'NOT IN'])} ({', '.join(constants)})",
        f"{left} BETWEEN {constants[0]} AND {constants[1]}",
        f"{left} IS {generator.choice(['', 'NOT'])} NULL",
        f"{left} = {right} OR ({left} IS NULL AND {right} IS NULL)",
        f"{generate_operand(generator, 'VARCHAR')} {generator.choice(STRING_TESTS)}",
    ]
    return f"({generator.choice(forms)})"


def generate_rows_sql():
    """Each partition has few values per column, so that statistics and ranges differ between segments."""
    generator = random.Random(0)
    rows = []
    for first_id in range(0, ROW_COUNT, 20):
        domains = [(name, generator.sample(VALUES[name], 3)) for name in VALUES for _ in COLUMNS[name]]
        for row_id in range(first_id, first_id + 20):
            values = [f"({generator.choice(domain)})::{type_name}" for type_name, domain in domains]
            rows.append(f"({row_id}, {', '.join(values)})")
    names = ", ".join(name for names in COLUMNS.values() for name in names)
    return f"FROM (VALUES {', '.join(rows)}) source(id, {names})"


@pytest.fixture(scope="module")
def snapshot_id(cluster):
    return cluster.load_query("samples", generate_rows_sql(), "--create", "--partition-by", "samples.id // 20")[
        "snapshot_id"
    ]


@pytest.fixture(scope="module")
def oracle():
    with connect_plain_duckdb() as connection:
        connection.execute(
            f"PRAGMA disable_optimizer; SET TimeZone = 'UTC'; CREATE TABLE samples AS {generate_rows_sql()}"
        )
        yield connection


def fetch_ids(connection, sql):
    return {row_id for (row_id,) in connection.execute(sql).fetchall()}


def check_deletion(cluster, client, snapshot_id, predicate, expected_ids):
    cluster.run_command("table", "rollback", "samples", "--snapshot", snapshot_id)
    with cluster.connect_client() as reader:
        assert fetch_ids(reader, f"SELECT id FROM wh.samples WHERE {predicate}") == expected_ids, predicate
    cluster.run_command("load", "samples", "--replace-where", predicate)
    assert set(range(ROW_COUNT)) - fetch_ids(client, "SELECT id FROM wh.samples") == expected_ids, predicate


def evaluate_predicate(oracle, predicate):
    return {row_id for row_id, value in oracle.execute(f"SELECT id, {predicate} FROM samples").fetchall() if value}


@pytest.mark.parametrize("seed", range(3))
def test_random_predicates(cluster, client, oracle, snapshot_id, seed):
    generator = random.Random(seed)
    checked_count = 0
    while checked_count < PREDICATES_PER_SEED:
        predicate = generate_predicate(generator)
        try:
            expected_ids = evaluate_predicate(oracle, predicate)
        except (duckdb.OutOfRangeException, duckdb.ConversionException):
            continue
        check_deletion(cluster, client, snapshot_id, predicate, expected_ids)
        checked_count += 1


@pytest.mark.parametrize(
    "predicate",
    [
        "column_0_a * -1 > (-2147483648)::INTEGER",
        "column_2_a IN ('-0.0'::DOUBLE, '-nan'::DOUBLE, 2, 3, 4, 5, 6)",
        "len(list_filter([column_0_a, column_0_b], lambda samples: samples > id)) = 1",
    ],
)
def test_predicate(cluster, client, oracle, snapshot_id, predicate):
    expected_ids = evaluate_predicate(oracle, predicate)
    assert 0 < len(expected_ids) < ROW_COUNT
    check_deletion(cluster, client, snapshot_id, predicate, expected_ids)


@pytest.mark.parametrize(
    "value",
    [
        "TRY_CAST([127.5::DOUBLE] AS TINYINT[])[1]",
        "TRY_CAST([127.5::FLOAT] AS TINYINT[1])[1]",
        "TRY_CAST({'a': 1, 'b': 127.5::DOUBLE} AS STRUCT(b TINYINT, a TINYINT)).b",
        "TRY_CAST(MAP {1: 127.5::DOUBLE} AS MAP(INTEGER, TINYINT))[1]",
    ],
)
def test_nested_float_cast_does_not_wrap(cluster, client, snapshot_id, value):
    check_deletion(cluster, client, snapshot_id, f"id > {value}", set())


@pytest.mark.usefixtures("snapshot_id")
@pytest.mark.parametrize(
    "predicate", ["hash(samples) % 2 = 0", "#16 = 0", "COLUMNS(*) IS NULL", "id = current_setting('threads')"]
)
def test_predicate_that_reads_more_than_named_columns_is_refused(cluster, predicate):
    result = cluster.run_command("load", "samples", "--replace-where", predicate, check=False)
    assert "INVALID_ARGUMENT" in result.stderr
