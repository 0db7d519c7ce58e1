"""The batches and queries that the recorder sends and the checker replays on plain DuckDB."""

import hashlib
import random
from dataclasses import dataclass

from harness.results import QueryResult

TABLE_OPTIONS = {"orders": ("--partition-by", "shard % 2", "--cluster-by", "join_key"), "events": ()}
SHARD_COUNT = 6
LOCAL_TABLE_SQL = "CREATE TABLE local_keys AS SELECT range * 3 AS join_key, range % 7 AS region FROM range(5000)"

# Every query has one correct multiset of rows per snapshot. Those with random() route rows differently in each
# attempt, so mixing two attempts loses or doubles rows.
QUERIES = {
    "batch_totals": """
        SELECT 'orders', batch_number, count(*), sum(hash(shard, row_index, join_key, label)) FROM {orders} GROUP BY ALL
        UNION ALL
        SELECT 'events', batch_number, count(*), sum(hash(shard, row_index, join_key, label)) FROM {events} GROUP BY ALL
        """,
    "row_counts": "SELECT (SELECT count(*) FROM {orders}) order_count, (SELECT count(*) FROM {events}) event_count",
    "local_join": """
        SELECT region, count(*), sum(batch_number), max(label) FROM {orders} JOIN local_keys USING (join_key)
        GROUP BY ALL""",
    "shuffle_join": """
        SELECT o.shard, count(*), sum(hash(o.label, e.label)) FROM {orders} o JOIN {events} e USING (join_key)
        GROUP BY ALL""",
    "distinct_count": "SELECT shard, count(DISTINCT label), median(join_key) FROM {events} GROUP BY ALL",
    "ordered_top": "SELECT label, batch_number FROM {orders} ORDER BY ALL LIMIT 100",
    "unordered_limit": """
        SELECT count(*), count(DISTINCT (batch_number, row_index, label)) FROM (FROM {events} LIMIT 30000)""",
    # The noise makes the output too large to be returned inline. The slow bucket keeps it partly consumed.
    "random_shuffle": """
        SELECT count(*), sum(hash(label)), min(rank), min(length(noise)) FROM (
            SELECT *, row_number() OVER (PARTITION BY bucket) AS rank
            FROM (SELECT label, (random() * 1000)::INTEGER AS bucket, uuid()::TEXT AS noise FROM {events}))
        WHERE CASE WHEN bucket = 1 THEN levenshtein(repeat(noise, 25), repeat(rank::TEXT, 400)) > 0 ELSE true END""",
    "stream": "SELECT batch_number, label FROM {orders}",
    "ordered_stream": "SELECT label, row_index FROM {events} ORDER BY ALL",
    "random_stream": """
        SELECT unnest(labels) FROM (SELECT list(label) AS labels FROM {events} GROUP BY (random() * 1000)::INTEGER)""",
}


@dataclass(frozen=True)
class Batch:
    table_name: str
    batch_number: int
    shard: int
    row_count: int
    replace_where: str = ""

    def format_rows_query(self) -> str:
        return f"""
            SELECT {self.batch_number}::BIGINT AS batch_number, {self.shard} AS shard, range AS row_index,
                   (range * 7919 + {self.batch_number} * 31) % 50000 AS join_key,
                   CASE WHEN range % 97 != 5 THEN md5('{self.batch_number}/' || range)[:20] END AS label
            FROM range({self.row_count})"""


def generate_batch(generator: random.Random, table_names: list[str], batch_number: int) -> Batch:
    """Replacements keep each table near 100,000 rows."""
    shard = generator.randrange(SHARD_COUNT)
    predicates = ["", f"shard = {shard}", f"row_index % 11 = {generator.randrange(11)}"]
    (replace_where,) = generator.choices(predicates, weights=[15, 4, 1])
    row_count = generator.choice([1, 100, 100, 2000, 2000, 20000])
    return Batch(generator.choice(table_names), batch_number, shard, row_count, replace_where)


def list_table_names(table_prefix: str) -> list[str]:
    return [f"{table_prefix}_{name}" for name in TABLE_OPTIONS]


def format_query(query_name: str, table_prefix: str) -> str:
    return QUERIES[query_name].format(**{name: f"wh.{table_prefix}_{name}" for name in TABLE_OPTIONS})


def summarize_result(query_name: str, result: QueryResult) -> dict[str, object]:
    """Row order is part of the digest only if `query_name` starts with "ordered"."""
    lines = list(map(repr, result.rows))
    if not query_name.startswith("ordered"):
        lines.sort()
    digest = hashlib.sha256("\n".join([repr(result.columns), *lines]).encode()).hexdigest()
    return {"row_count": len(lines), "digest": digest[:32]}
