"""A remote table and a local key relation of any size, which join on each kind of key."""

KEY_COLUMNS = """
    n * 7 - 1000 AS integer_key, 'key_' || md5(n::VARCHAR)[:16] AS string_key,
    DATE '1900-01-01' + n::INTEGER AS date_key,
    'region-' || n % 1000 AS region, (n // 1000)::INTEGER AS serial_number"""
JOIN_CONDITIONS = {
    "integer": "e.integer_key = k.integer_key",
    "string": "e.string_key = k.string_key",
    "date": "e.date_key = k.date_key",
    "composite": "e.region = k.region AND e.serial_number = k.serial_number",
    "cast": "e.occurred_at::DATE = k.date_key",
    "expression": "upper(e.string_key) = upper(k.string_key)",
}
QUERY_TEMPLATES = {
    "inner": "SELECT label, count(*), sum(COLUMNS('amount')) FROM wh.events e JOIN keys k ON {} GROUP BY 1 ORDER BY 1",
    "semi": "SELECT count(*), sum(COLUMNS('amount')) FROM wh.events e SEMI JOIN keys k ON {}",
    "anti": "SELECT count(*), sum(COLUMNS('amount')) FROM wh.events e ANTI JOIN keys k ON {}",
}


def make_rows_sql(select_list: str, row_count: int, domain_size: int, seed: int) -> str:
    """Draws `row_count` keys with replacement from `domain_size` values. One row in 997 has NULL keys."""
    key_number = f"CASE WHEN i % 997 <> 2 THEN (hash(i * {seed}) % {domain_size})::BIGINT END"
    return f"SELECT {KEY_COLUMNS}, {select_list} FROM (SELECT i, {key_number} AS n FROM range({row_count}) r(i))"


def make_events_sql(row_count: int, domain_size: int, extra_column_count: int = 0) -> str:
    """Every query template sums the extra columns too."""
    select_list = "date_key + to_seconds(i % 86400) AS occurred_at, (i % 1009)::INTEGER AS amount"
    select_list += "".join(
        f", (hash(i + {index}) % 1000)::INTEGER AS amount_{index}" for index in range(extra_column_count)
    )
    return make_rows_sql(select_list, row_count, domain_size, seed=1)


def make_keys_sql(key_count: int, domain_size: int) -> str:
    return make_rows_sql("'label-' || i % 10 AS label", key_count, domain_size, seed=-1)
