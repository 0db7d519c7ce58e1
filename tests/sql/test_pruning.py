"""A query returns the same rows whether or not it prunes segments, row groups and rows."""

import random

import duckdb
import pytest

from harness.cluster import get_last_query

pytestmark = pytest.mark.shares_cluster


# In ascending order, so that the segments have narrow ranges.
VALUES_BY_TYPE = {
    "TINYINT": ["-128", "-1", "0", "1", "2", "127"],
    "UBIGINT": ["0", "1", "127", "9007199254740993", "9223372036854775808", "18446744073709551615"],
    "DECIMAL(30, 2)": ["-1e20", "-1.5", "0", "0.5", "1.49", "1e20"],
    "FLOAT": ["-inf", "-0.0", "0.1", "16777216", "inf", "nan"],
    "DATE": ["-infinity", "1969-12-31", "1970-01-01", "2025-03-01", "2025-03-02", "infinity"],
    "TIMESTAMP": ["-infinity", "1969-12-31 23:59:59", "1970-01-01", "2025-03-01", "2025-03-01 12:00:00", "infinity"],
    "VARCHAR": ["", "\\x41", "item-15", "item-" + "9" * 70, "zed", "é5"],
    "BLOB": ["", "\\x00", "A", "item-15", "\\xC3", "\\xFF"],
}
TYPES = list(VALUES_BY_TYPE)
TYPE_FAMILIES = [TYPES[:4], TYPES[4:6], TYPES[6:]]
PATTERNS = [".*5", "i.*9", "item-1.", "é.", "[a-z]+", ".x41", "z.*|i.*", "(?i)ZED", ""]
SEGMENT_COUNT = 6


def generate_predicate(generator):
    if generator.random() < 0.25:
        return f"c{TYPES.index('VARCHAR')} ~ '{generator.choice(PATTERNS)}'"
    column_type, constant_type = generator.choices(generator.choice(TYPE_FAMILIES), k=2)
    cast = "CAST" if column_type in ("DATE", "TIMESTAMP") or constant_type == "FLOAT" else "TRY_CAST"
    operand = f"{cast}(c{TYPES.index(column_type)} AS {constant_type})"
    first, second = (f"'{value}'::{constant_type}" for value in generator.choices(VALUES_BY_TYPE[constant_type], k=2))
    conditions = [f"{operator} {first}" for operator in ("=", "<>", "<", "<=", ">", ">=")]
    return f"{operand} {generator.choice([*conditions, f'BETWEEN {first} AND {second}', f'IN ({first}, {second})'])}"


def test_pruned_scan_equals_full_scan(cluster, client):
    for row in range(SEGMENT_COUNT):
        columns = [f"'{VALUES_BY_TYPE[name][row]}'::{name} AS c{index}" for index, name in enumerate(TYPES)]
        cluster.load_query("bounds", f"SELECT {row} AS id, {', '.join(columns)}", "--create")
    client.execute("CREATE TABLE local_bounds AS FROM wh.bounds")
    generator = random.Random(1)
    pruned_segment_count = 0
    for _ in range(400):
        operator = generator.choice([" AND ", " OR "])
        predicate = operator.join(generate_predicate(generator) for _ in range(generator.randint(1, 2)))
        try:
            outcomes = client.execute(f"SELECT id, {predicate} FROM local_bounds").fetchall()
        except duckdb.ConversionException:  # DuckDB fails on some comparisons with an infinite date.
            assert "infinity" in predicate
            continue
        rows = client.execute(f"SELECT id FROM wh.bounds WHERE {predicate}").fetchall()
        assert sorted(rows) == sorted((row,) for row, is_match in outcomes if is_match), predicate
        pruned_segment_count += client.execute("SELECT segments_pruned FROM splitplan_last_query()").fetchall()[0][0]
    assert pruned_segment_count > 200


# Around changes of the UTC offset in TIME_ZONES, month ends, the start of the era, and the limits of the types.
INSTANTS = """-infinity|2025-06-01 (BC)|0001-01-01 03:00|1677-09-22|1969-12-31 23:59:59.5|1970-01-01|2011-12-30 09:30|
    2011-12-30 10:30|2018-02-18 01:30|2018-02-18 02:30|2018-11-04 03:00|2024-12-31 23:30|2025-01-01 04:59|
    2025-01-29 23:00|2025-01-31 01:00|2025-03-09 02:30|2025-03-09 03:10|2025-03-09 06:59|2025-03-09 07:00|
    2025-04-05 14:45|2025-04-05 15:10|2025-11-02 01:30|2025-11-02 05:10|2025-11-02 05:45|2025-11-02 06:10|
    2025-11-02 06:45|2025-12-29|2026-01-01 02:00|9999-12-31 23:00|12025-03-01|infinity"""
TIME_ZONES = ["UTC", "America/New_York", "America/Sao_Paulo", "Pacific/Apia", "Australia/Lord_Howe"]
NUMBERS = """-inf -1e300 -9223372036854775808 -9007199254740993 -16777217 -128 -7 -1.5 -0.5 -0.0 0 1e-300 0.5 1 2.5 7
    100 127 16777216 16777217 2147483647 9007199254740992 9007199254740993 9223372036854775807 9223372036854775808
    1e30 1e300 inf nan"""
STRINGS = ["", "A", "DEV-1", "a", "dev-1", "dev-10", "dev-2", "m" * 63, "m" * 64, "m" * 70, "m" * 70 + "n", "é", "éa"]
TIME_TYPES = {"day": "DATE", "moment": "TIMESTAMP", "instant": "TIMESTAMPTZ", "nanoseconds": "TIMESTAMP_NS"}
NUMBER_TYPES = {
    "tiny": "TINYINT",
    "whole": "INTEGER",
    "big": "BIGINT",
    "positive": "UBIGINT",
    "rate": "DECIMAL(4, 1)",
    "fee": "DECIMAL(9, 2)",
    "price": "DECIMAL(18, 2)",
    "wide": "DECIMAL(38, 2)",
    "single": "FLOAT",
    "ratio": "DOUBLE",
}
DATE_PARTS = "year isoyear yearweek decade century millennium epoch quarter month dayofyear week day isodow dow hour"
TIME_TEMPLATES = [
    "{}",
    *(
        f"({{}})::{name}"
        for name in ("DATE", "TIMESTAMP", "TIMESTAMPTZ", "TIMESTAMP_S", "TIMESTAMP_MS", "TIMESTAMP_NS")
    ),
    *(f"date_trunc('{unit}', {{}})" for unit in ("minute", "hour", "day", "week", "month", "year", "century")),
    *(f"({{}} {sign} INTERVAL {length})" for sign in "+-" for length in ("90 MINUTE", "1 DAY", "1 MONTH")),
    *(f"timezone('{zone}', {{}})" for zone in TIME_ZONES[1:3]),
    *(f"time_bucket(INTERVAL {length}, {{}})" for length in ("15 MINUTE", "3 DAY", "2 MONTH")),
    "last_day({})",
]
TIME_RESULT_TEMPLATES = [
    *["{}"] * 12,
    *(f"date_part('{part}', {{}})" for part in DATE_PARTS.split()),
    *(f"strftime({{}}, '{pattern}')" for pattern in ("%Y", "%Y-%m", "%Y%m%d %H:%M", "%m-%Y", "%y")),
    "epoch_ms({})",
    "epoch_ns({})",
    "date_diff('day', {}, DATE '2025-01-01')",
    "date_diff('month', TIMESTAMP '2025-01-15', {})",
    "left(({})::VARCHAR, 7)",
]
NUMBER_TEMPLATES = [
    "{}",
    *(f"TRY_CAST({{}} AS {name})" for name in NUMBER_TYPES.values()),
    *(f"({{}} {operator} {constant})" for operator in ("+", "-", "*", "/", "//", "%") for constant in (3, -2, "0.5")),
    *(f"{name}({{}})" for name in ("-", "floor", "ceil", "round", "trunc", "abs")),
    *(f"({{}} * {factor})" for factor in ("1.2345678", "-987.6", "123456789.123456789")),
    "round_to_tinyint({} + 0.5)",
    "(100 - {})",
    "(7 / {})",
    "round({}, 1)",
    "({})::DOUBLE",
    "to_timestamp({})::DATE",
    "epoch_ms({})",
    "(DATE '2025-01-01' - {})",
]
STRING_TEMPLATES = ["{}", "left({}, 1)", "left({}, 5)", "left({}, -1)", "substr({}, 1, 65)", "substr({}, 2, 3)"]
OPERATORS = ["=", "<", "<=", ">", ">=", "IS NOT DISTINCT FROM"]


@pytest.fixture(scope="module")
def samples_sql(cluster):
    """Loads `samples` with two rows per segment, and `recent` with only its ordinary times. Returns the rows' query."""
    rows = []
    for index, instant in enumerate([*INSTANTS.split("|"), None]):
        values = (
            instant and instant.strip(),
            *(dict(enumerate(each)).get(index) for each in (NUMBERS.split(), STRINGS)),
        )
        literals = ["NULL" if value is None else f"'{value}'" for value in values]
        rows.append(f"({index}, {', '.join(literals)})")
    columns = [
        "time_text::TIMESTAMP AS moment, moment::DATE AS day, timezone('UTC', moment) AS instant",
        "CASE WHEN year(moment) BETWEEN 1700 AND 2200 THEN moment::TIMESTAMP_NS END AS nanoseconds",
        *(f"TRY_CAST(number_text AS {type_name}) AS {name}" for name, type_name in NUMBER_TYPES.items()),
    ]
    sql = f"SELECT id, label, {', '.join(columns)} FROM (VALUES {', '.join(rows)}) v(id, time_text, number_text, label)"
    cluster.load_query("samples", sql, "--create", "--partition-by", "id // 2")
    cluster.load_query("recent", f"FROM ({sql}) WHERE id BETWEEN 11 AND 27", "--create", "--partition-by", "id // 2")
    return sql


def generate_operand(generator):
    """Returns a table and a mostly monotonic expression over one of its columns."""
    kind = generator.random()
    if kind < 0.55:
        operand = generator.choice(TIME_TEMPLATES).format(generator.choice(list(TIME_TYPES)))
        return generator.choice(["samples", "recent"]), generator.choice(TIME_RESULT_TEMPLATES).format(operand)
    if kind < 0.9:
        inner, outer = generator.choices(NUMBER_TEMPLATES, k=2)
        return "samples", outer.format(inner.format(generator.choice(list(NUMBER_TYPES))))
    return "samples", generator.choice(STRING_TEMPLATES).format("label")


def generate_query(generator, operand, constants):
    """Returns a query over {table} that compares `operand` with `constants`, or with the local table `bounds`."""
    operator = generator.choice(OPERATORS)
    low, high = generator.choices(constants, k=2)
    predicate = generator.choice(
        [
            f"WHERE {operand} {operator} {low}",
            f"WHERE {operand} {operator} {low} OR {operand} {generator.choice(OPERATORS)} {high}",
            f"WHERE {operand} BETWEEN {low} AND {high}",
            f"WHERE {operand} IN ({', '.join(generator.choices(constants, k=generator.choice([2, 8])))})",
            f"WHERE {generator.choice(['', 'NOT '])}list_contains([{low}, NULL, {high}], {operand})",
            f"WHERE {operand} {operator} (SELECT max(low) FROM bounds)",
            f"WHERE {operand} {operator} (SELECT min({operand}) FROM {{table}} WHERE id = {generator.randrange(32)})",
            f"WHERE {operand} {generator.choice(['IN', 'NOT IN'])} (SELECT low FROM bounds)",
            f"{generator.choice(['', 'SEMI', 'ANTI', 'LEFT', 'RIGHT'])} JOIN bounds ON {operand} {operator} low",
            f"JOIN bounds ON {operand} BETWEEN low AND high",
            f"LEFT JOIN bounds ON id % 2 = 0 WHERE {operand} > high OR {operand} = {low}",
        ]
    )
    return f"SELECT id FROM {{table}} {predicate} ORDER BY id"


@pytest.mark.parametrize("seed", range(len(TIME_ZONES)))
def test_derived_ranges_keep_every_matching_row(client, plain_duckdb, samples_sql, seed):
    """The oracle runs without its optimizer, so it evaluates each predicate on each row."""
    generator = random.Random(seed)
    plain_duckdb.execute(f"ATTACH ':memory:' AS wh; CREATE TABLE wh.samples AS {samples_sql}")
    plain_duckdb.execute("CREATE TABLE wh.recent AS FROM wh.samples WHERE id BETWEEN 11 AND 27")
    plain_duckdb.execute("PRAGMA disable_optimizer")
    # Plain DuckDB casts 127.5 to -128; see src/duckdb_compat/float_casts.hpp.
    plain_duckdb.execute("CREATE MACRO round_to_tinyint(x) AS TRY_CAST(TRY_CAST(x AS BIGINT) AS TINYINT)")
    client.execute("CREATE OR REPLACE TEMP MACRO round_to_tinyint(x) AS TRY_CAST(x AS TINYINT)")
    for connection in (client, plain_duckdb):
        connection.execute(f"SET TimeZone = '{TIME_ZONES[seed % len(TIME_ZONES)]}'")
    pruned_query_count = 0
    for _ in range(250):
        table, operand = generate_operand(generator)
        try:
            values = f"SELECT typeof({operand}), ({operand})::VARCHAR FROM wh.{table} ORDER BY id"
            constants = [
                f"{'NULL' if text is None else repr(text)}::{type_name}"
                for type_name, text in plain_duckdb.execute(values).fetchall()
            ]
            rows = [f"({', '.join(generator.choices(constants, k=2))})" for _ in range(generator.choice([1, 3]))]
            row_count = generator.choice([0, 1, 1, 1, 300, 3000])
            bounds = f"SELECT low, high FROM (VALUES {', '.join(rows)}) v(low, high), range({row_count})"
            sql = generate_query(generator, operand, constants).format(table=f"wh.{table}")
            sql = f"WITH bounds AS ({bounds}) SELECT id, count(*) FROM ({sql}) GROUP BY id ORDER BY id"
            expected = plain_duckdb.execute(sql).fetchall()
        except (duckdb.BinderException, duckdb.DataError, duckdb.InvalidInputException, duckdb.NotImplementedException):
            continue  # The operand overflows, or has no overload for the column's type.
        assert client.execute(sql).fetchall() == expected, sql
        pruned_query_count += len(client.execute("FROM splitplan_last_query() WHERE segments_pruned > 0").fetchall())
    assert pruned_query_count > 40


@pytest.mark.parametrize(
    "predicate",
    [
        "TRY_CAST(100 - ratio AS TINYINT) = 102",
        "TRY_CAST(single + 0.5 AS TINYINT) = -128",
        "fee * 1.2345678 > 1",
        "fee * 9876543.21 < -1",
        "year(instant) = 2025",
    ],
)
@pytest.mark.usefixtures("samples_sql")
def test_results_that_wrap_around_are_kept(client, predicate):
    outcomes = client.execute(f"SELECT id, {predicate} FROM wh.samples ORDER BY id").fetchall()
    rows = client.execute(f"SELECT id FROM wh.samples WHERE {predicate} ORDER BY id").fetchall()
    assert rows == [(row_id,) for row_id, is_match in outcomes if is_match]
    assert rows


def test_metadata_answers_equal_full_scan(client, plain_duckdb, samples_sql):
    plain_duckdb.execute(f"ATTACH ':memory:' AS wh; CREATE TABLE wh.samples AS {samples_sql}")
    plain_duckdb.execute("CREATE TABLE wh.recent AS FROM wh.samples WHERE id BETWEEN 11 AND 27")
    generator = random.Random(1)
    for table in ("samples", "recent"):
        for column in [*TIME_TYPES, *NUMBER_TYPES, "label", "id"]:
            queries = [
                f"SELECT count(*), {name}({column})::VARCHAR FROM wh.{table}" for name in ("min", "max", "count")
            ]
            for order in ("ASC", "DESC", "ASC NULLS FIRST", "DESC NULLS FIRST"):
                limit = f"LIMIT {generator.choice([1, 2, 5, 30])} OFFSET {generator.choice([0, 0, 3])}"
                condition = generator.choice(["", "WHERE id % 3 > 0"])
                queries.append(f"SELECT id FROM wh.{table} {condition} ORDER BY {column} {order}, id {limit}")
            for sql in queries:
                assert client.execute(sql).fetchall() == plain_duckdb.execute(sql).fetchall(), sql


DAY_COUNT = 2000
ROWS_PER_DAY = 100


@pytest.fixture(scope="module")
def readings(cluster):
    sql = f"""SELECT range AS id, range // {ROWS_PER_DAY} AS sensor, 'dev-' || (10000 + sensor) AS code,
        TIMESTAMP '2020-01-01' + to_seconds(range * 86400 // {ROWS_PER_DAY}) AS moment, moment::DATE AS day,
        timezone('UTC', moment) AS instant FROM range({DAY_COUNT * ROWS_PER_DAY})"""
    cluster.load_query(
        "readings", sql, "--create", "--partition-by", "date_trunc('month', moment)", "--cluster-by", "id"
    )


@pytest.mark.parametrize(
    ("clause", "day_count"),
    [
        ("WHERE moment > TIMESTAMPTZ '2025-06-01' - INTERVAL 9 DAY", 31),
        ("WHERE day > TIMESTAMPTZ '2025-06-01'", 21),
        ("WHERE year(instant) < 2021", 367),
        ("WHERE year(moment) = 2022 AND month(moment) = 3 AND day(moment) = 5", 1),
        ("WHERE month(instant) = 12", 156),
        ("WHERE strftime(moment, '%Y-%m') IN ('2020-02', '2025-02')", 57),
        ("WHERE id // 1000 = 7 OR id // 1000 = 190", 20),
        ("WHERE sensor IN [3, 1990]", 2),
        ("WHERE left(code, 8) = 'dev-1123'", 10),
        ("JOIN (SELECT (range * 2 - 9000)::DOUBLE AS key FROM range(4505)) ON sensor = key", 5),
        ("JOIN (SELECT TIMESTAMP_NS '2021-01-01' AS key FROM range(3000)) ON day = key", 1),
        ("JOIN (VALUES ('DEV-10500'), ('Dev-11900')) v(key) ON code COLLATE NOCASE = key", 2),
        ("JOIN (VALUES (DATE '2020-05-01'), (DATE '2025-05-01')) v(start) ON day BETWEEN start AND start + 4", 10),
        ("WHERE moment >= (SELECT max(moment) FROM wh.readings) - INTERVAL 3 DAY", 4),
        ("WHERE moment >= (SELECT max(moment) FROM wh.readings WHERE id > 199900) - INTERVAL 3 DAY", 5),
        ("ORDER BY moment DESC LIMIT 3", 22),
    ],
)
@pytest.mark.usefixtures("readings")
def test_selective_query_scans_only_matching_days(client, clause, day_count):
    client.execute("SET TimeZone = 'America/New_York'")
    assert client.execute(f"SELECT max(id) FROM (SELECT id FROM wh.readings {clause})").fetchall()[0][0] is not None
    assert get_last_query(client)["rows_scanned"] <= day_count * ROWS_PER_DAY


@pytest.mark.usefixtures("readings")
def test_unfiltered_aggregates_read_no_segment(client):
    rows = client.execute("SELECT count(*), count(day), min(id), max(code) FROM wh.readings").fetchall()
    assert rows == [(DAY_COUNT * ROWS_PER_DAY, DAY_COUNT * ROWS_PER_DAY, 0, "dev-11999")]
    assert get_last_query(client)["segments_scanned"] == 0


@pytest.mark.parametrize(
    "predicate",
    [
        "id IN (1, 2, 3, 500, 501, 998, NULL)",
        "id NOT IN (1, 2, 3, 500, 501, 998)",
        "label IN ('n1', 'n2', 'n3', 'n4', 'n700', 'a label of over twelve bytes')",
        "year(moment) = 2021 OR year(moment) > 2022",
        "date_trunc('day', moment) < '2020-04-10 12:00:00'",
    ],
)
def test_replacement_deletes_exactly_the_matching_rows(cluster, client, request, predicate):
    table = f"replaced_{request.node.callspec.indices['predicate']}"
    sql = """SELECT nullif(range, 5) AS id, 'n' || id AS label, TIMESTAMP '2020-01-01' + to_days(id::INT) AS moment
        FROM range(1000)"""
    cluster.load_query(table, sql, "--create", "--partition-by", "id // 100")
    expected = client.execute(f"SELECT id FROM wh.{table} WHERE ({predicate}) IS NOT TRUE ORDER BY id").fetchall()
    cluster.load_query(table, f"{sql} LIMIT 0", "--replace-where", predicate)
    assert client.execute(f"SELECT id FROM wh.{table} ORDER BY id").fetchall() == expected


def test_string_filters_on_large_dictionaries(cluster, client, plain_duckdb):
    """Covers substrings that span adjacent dictionary entries, and filters that are bound within a row group."""
    sql = """SELECT range AS id, hash(range) % 100 AS bucket,
        left(md5((range % 20000)::VARCHAR), range % 9) || if(range % 97 > 0, ['', 'é'][range % 2 + 1], NULL) AS note
        FROM range(60000)"""
    cluster.load_query("notes", sql, "--create")
    plain_duckdb.execute(f"ATTACH ':memory:' AS wh; CREATE TABLE wh.notes AS {sql}")
    patterns = ["%abc%", "%a1b%2%", "%0_123", "%1aé", "%é12%", "%xyz%"]
    predicates = [f"note {operator} '{pattern}'" for pattern in patterns for operator in ("LIKE", "NOT LIKE")]
    predicates.append("note IN (SELECT left(md5(range::VARCHAR), 5) FROM range(5000))")
    for predicate in predicates:
        for condition in ("true", "bucket < 90", "bucket = 7", "id < 100"):
            query = f"SELECT count(*), sum(id) FROM wh.notes WHERE {condition} AND {predicate}"
            assert client.execute(query).fetchall() == plain_duckdb.execute(query).fetchall(), query


def test_join_order_uses_distinct_counts(cluster, client):
    """By row counts alone, the join on `region` seems to be the smallest, although it yields 2 million rows."""
    cluster.load_query("buyers", "SELECT range AS buyer, range % 2 AS region FROM range(4000)", "--create")
    cluster.load_query("sellers", "SELECT range AS seller, range % 2 AS region FROM range(1000)", "--create")
    cluster.load_query("trades", "SELECT range % 4000 AS buyer, range % 1000 AS seller FROM range(20000)", "--create")
    client.execute("""EXPLAIN ANALYZE SELECT count(*) FROM wh.buyers b, wh.sellers s, wh.trades t
        WHERE b.region = s.region AND t.buyer = b.buyer AND t.seller = s.seller""").fetchall()
    assert client.execute("SELECT max(row_count) FROM splitplan_last_profile()").fetchall() == [(20000,)]
