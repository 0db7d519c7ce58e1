"""A predicate selects the same rows whether or not it prunes segments."""

import random

import duckdb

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
