"""The batches and queries that the recorder sends and the checker replays on plain DuckDB."""

import hashlib
import random
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

from harness.cluster import quote_literal
from harness.results import QueryResult

SHARD_COUNT = 6


class TableDefinition(NamedTuple):
    load_options: tuple[str, ...] = ()
    initial_shard: int = 0
    initial_row_count: int = 50_000


TABLES = {
    "orders": TableDefinition(("--partition-by", "shard % 2", "--cluster-by", "join_key")),
    "events": TableDefinition(),
    # With default settings, it has enough rows to be shuffled and enough segments for relays to merge their outputs.
    # No batch replaces its initial shard.
    "archive": TableDefinition(("--partition-by", "row_index // 6250"), SHARD_COUNT, 400_000),
}
# Only the poller uses this table. Each batch has four partitions of its own, which compaction cannot combine. The
# initial rows keep the row count between two powers of 2, so that the key of its cached partial result is constant.
LEDGER = TableDefinition(("--partition-by", "batch_number * 4 + row_index % 4"), 1, 3000)
LEDGER_BATCH_COUNT = 40
ALL_TABLES = TABLES | {"ledger": LEDGER}
LOCAL_TABLE_SQL = """
    CREATE TABLE local_keys AS SELECT range * 3 AS join_key, range % 7 AS region FROM range(5000);
    CREATE TABLE local_labels AS SELECT range AS id, md5('1/' || range * 2)[:20] AS label FROM range(120000);
    CREATE TABLE local_notes AS
        SELECT range % 1000 AS join_key, 'private-note-' || string_agg(md5(range::TEXT), '' ORDER BY range) AS note
        FROM range(32000) GROUP BY ALL"""
# Half of the entropy of local_notes.note, so that no encoding of those values fits.
MAX_PRIVATE_JOIN_UPLOAD_BYTES = 32000 * 16 // 2
PARAMETER_COUNT = 5000
# A tenth of the input of "reduced_upload": P4 allows an intermediate result of that size.
MAX_INTERMEDIATE_RESULT_BYTES = 3_200_000 * 8 // 10
BROADCAST_JOIN_SQL = """
    SELECT o.shard, count(*), sum(a.batch_number + o.batch_number)
    FROM {archive} a JOIN (FROM {orders} o WHERE %s) o USING (join_key) GROUP BY ALL"""

# Every query has one correct multiset of rows per snapshot. Those with random() route rows differently in each
# attempt, so mixing two attempts loses or doubles rows. Each value of {parameter} gives a different upload.
QUERIES = {
    "batch_totals": """
        SELECT 'orders', batch_number, count(*), sum(hash(shard, row_index, join_key, label)) FROM {orders} GROUP BY ALL
        UNION ALL
        SELECT 'events', batch_number, count(*), sum(hash(shard, row_index, join_key, label)) FROM {events} GROUP BY ALL
        UNION ALL
        SELECT 'archive', batch_number, count(*), sum(hash(shard, row_index, join_key, label)) FROM {archive}
        GROUP BY ALL""",
    "row_counts": "SELECT (SELECT count(*) FROM {orders}) order_count, (SELECT count(*) FROM {events}) event_count",
    "local_join": """
        SELECT region, count(*), sum(batch_number), max(label) FROM {orders} JOIN local_keys USING (join_key)
        GROUP BY ALL""",
    "shuffle_join": """
        SELECT o.shard, count(*), sum(hash(o.label, e.label)) FROM {orders} o JOIN {events} e USING (join_key)
        GROUP BY ALL""",
    "distinct_count": "SELECT shard, count(DISTINCT label), median(join_key) FROM {events} GROUP BY ALL",
    "value_summaries": """
        SELECT region, count(DISTINCT join_key), median(shard), count(*) FROM {archive} JOIN local_keys USING (join_key)
        WHERE local_keys.rowid != {parameter} GROUP BY ALL""",
    "many_groups": """
        SELECT count(*), sum(hash(g)) FROM (
            SELECT hash(label) % 4099, join_key % 7, count(*), sum(batch_number), max(label)
            FROM {archive} GROUP BY ALL) g""",
    "selective_join": """
        SELECT a.shard, b.shard, count(*), sum(hash(a.batch_number, b.batch_number, b.row_index))
        FROM {archive} a JOIN {archive} b ON a.row_index * 50 + a.shard = b.row_index GROUP BY ALL""",
    # The output of the scan of one table depends on the other, so a commit to either invalidates its cached tasks.
    "remote_key_filter": """
        SELECT shard, count(*), sum(batch_number) FROM {archive}
        WHERE join_key IN (SELECT join_key FROM {orders} WHERE row_index = 0) GROUP BY ALL""",
    # With default settings, these broadcast the same columns of "orders". Users can share only the first broadcast.
    "table_broadcast": BROADCAST_JOIN_SQL % "true",
    "filtered_broadcast": BROADCAST_JOIN_SQL % "o.join_key + o.shard != {parameter}",
    "private_broadcast": BROADCAST_JOIN_SQL % "o.join_key + o.shard IN (SELECT join_key + {parameter} FROM local_keys)",
    # The statistics of most row groups decide the filter and the month.
    "monthly_totals": """
        SELECT date_trunc('month', created_at), count(*), sum(batch_number) FROM {archive}
        WHERE row_index BETWEEN {parameter} AND 390000 GROUP BY ALL""",
    "file_join": """
        SELECT region, count(*), sum(batch_number), sum(row_index) FROM {archive} JOIN {key_file} USING (join_key)
        GROUP BY ALL""",
    # The input exceeds splitplan_large_upload_bytes, so the client makes several calls that must read one snapshot.
    "reduced_upload": """
        SELECT shard, count(*), sum(batch_number) FROM (FROM {events} UNION ALL FROM {orders})
        JOIN (SELECT hash(range) AS key_hash FROM range(3200000) WHERE range != {parameter})
        ON key_hash = hash(join_key) WHERE row_index < 10 GROUP BY ALL""",
    "composite_key_join": """
        SELECT k.region, count(*), sum(batch_number) FROM {orders} o
        JOIN local_keys k ON o.join_key = k.join_key AND o.shard = k.region
        WHERE k.rowid != {parameter} GROUP BY ALL""",
    "large_upload": """
        SELECT id % 5, count(*), sum(row_index), sum(batch_number)
        FROM (FROM {events} UNION ALL FROM {orders}) LEFT JOIN (FROM local_labels WHERE id != {parameter}) USING (label)
        GROUP BY ALL""",
    "private_join": """
        SELECT note, count(*), sum(batch_number) FROM {orders} JOIN local_notes USING (join_key)
        WHERE hash(note, {parameter}) % 100 > 0 GROUP BY ALL""",
    "ordered_top": "SELECT label, batch_number FROM {orders} ORDER BY ALL LIMIT 100",
    "unordered_limit": """
        SELECT count(*), count(DISTINCT (batch_number, row_index, label)) FROM (FROM {events} LIMIT 30000)""",
    # The noise makes the output too large to be returned inline. The slow bucket keeps it partly consumed.
    "random_shuffle": """
        SELECT count(*), sum(hash(label)), min(rank), min(length(noise)) FROM (
            SELECT *, row_number() OVER (PARTITION BY bucket) AS rank
            FROM (SELECT label, (random() * 1000)::INTEGER AS bucket, uuid()::TEXT AS noise FROM {events}))
        WHERE CASE WHEN bucket = 1 THEN levenshtein(repeat(noise, 25), repeat(rank::TEXT, 400)) > 0 ELSE true END""",
    "view_totals": """
        SELECT region, count(*), sum(batch_number), max(label) FROM {orders} JOIN local_keys ON shard = local_keys.rowid
        WHERE row_index % 13 != 1 GROUP BY ALL""",
    "view_months": """
        SELECT shard, date_trunc('month', created_at), count(*), sum(batch_number) FROM {archive}
        WHERE row_index % 13 != 1 AND created_at >= TIMESTAMP '2026-01-02' + to_minutes({parameter}) GROUP BY ALL""",
    "view_rows": """
        SELECT batch_number, row_index, region FROM {events} JOIN local_keys USING (join_key)
        WHERE row_index % 50 = 0""",
    "stream": "SELECT batch_number, label FROM {orders}",
    "ordered_stream": "SELECT label, row_index FROM {events} ORDER BY ALL",
    "random_stream": """
        SELECT unnest(labels) FROM (SELECT list(label) AS labels FROM {events} GROUP BY (random() * 1000)::INTEGER)""",
}
# By table. Only the queries named "view_*" have these filters, so the others still scan their tables.
VIEWS = {
    "orders": "SELECT shard, sum(batch_number), max(label) FROM {} WHERE row_index % 13 != 1 GROUP BY ALL",
    "archive": """
        SELECT shard, date_trunc('day', created_at), sum(batch_number) FROM {}
        WHERE row_index % 13 != 1 GROUP BY ALL""",
    "events": "SELECT batch_number, row_index, join_key FROM {} WHERE row_index % 50 = 0",
}
LEDGER_QUERIES = {"ledger_totals": "SELECT count(*), sum(batch_number) FROM {ledger}"}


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
                   CASE WHEN range % 97 != 5 THEN md5('{self.batch_number}/' || range)[:20] END AS label,
                   CASE WHEN range != 1500 THEN TIMESTAMP '2026-01-01' END
                       + to_days({self.batch_number % 90}) + to_minutes(range) AS created_at
            FROM range({self.row_count})"""


def generate_batch(generator: random.Random, table_names: list[str], batch_number: int) -> Batch:
    """Replacements keep each table near 100,000 rows, not counting the initial rows of "archive"."""
    shard = generator.randrange(SHARD_COUNT)
    predicates = ["", f"shard = {shard}", f"row_index % 11 = {generator.randrange(11)} AND row_index < 50000"]
    (replace_where,) = generator.choices(predicates, weights=[15, 4, 1])
    row_count = generator.choice([1, 100, 100, 2000, 2000, 20000])
    return Batch(generator.choice(table_names), batch_number, shard, row_count, replace_where)


def make_ledger_batch(table_prefix: str, batch_number: int) -> Batch:
    """Every 25th batch deletes the appends before the latest LEDGER_BATCH_COUNT, which invalidates merged outputs."""
    replace_where = "" if batch_number % 25 else f"shard = 0 AND batch_number <= {batch_number - LEDGER_BATCH_COUNT}"
    return Batch(f"{table_prefix}_ledger", batch_number, shard=0, row_count=4, replace_where=replace_where)


def list_table_names(table_prefix: str) -> list[str]:
    return [f"{table_prefix}_{name}" for name in TABLES]


def update_key_file(path: Path, parameter: int) -> None:
    """Another `parameter` changes the content but not the inode or size. An equal one leaves the file cached."""
    text = "join_key,region\n" + "".join(f"{10000 + parameter + index * 7},r{index % 5}\n" for index in range(5000))
    if not path.exists() or path.read_text() != text:
        path.write_text(text)


def set_up_query(query_name: str, table_prefix: str, parameter: int, input_directory: str) -> str:
    """Returns the SQL, after writing any file that it reads to `input_directory`."""
    key_file_path = Path(input_directory, "keys.csv")
    template = (QUERIES | LEDGER_QUERIES)[query_name]
    if "{key_file}" in template:
        update_key_file(key_file_path, parameter)
    tables = {name: f"wh.{table_prefix}_{name}" for name in ALL_TABLES}
    return template.format(parameter=parameter, key_file=quote_literal(key_file_path), **tables)


def summarize_result(query_name: str, result: QueryResult) -> dict[str, object]:
    """Row order is part of the digest only if `query_name` starts with "ordered"."""
    lines = list(map(repr, result.rows))
    if not query_name.startswith("ordered"):
        lines.sort()
    digest = hashlib.sha256("\n".join([repr(result.columns), *lines]).encode()).hexdigest()
    return {"row_count": len(lines), "digest": digest[:32]}
