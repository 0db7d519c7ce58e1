"""Cancels runaway queries repeatedly beside another user's checked queries (P7). Exits with status 1 on a violation."""

import argparse
import json
import random
import re
import sys
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from functools import cache
from pathlib import Path

import duckdb
import psutil

from fault.checker import parse_error_code
from harness.cluster import LocalCluster, connect_plain_duckdb, connect_warehouse, run_cluster

MEMORY_LIMIT_BYTES = 1 << 30
MAX_IDLE_CPU_SECONDS = 0.25
MAX_PEAK_BYTES = MEMORY_LIMIT_BYTES * 6 // 5  # docs/workers.md
MAX_CANCEL_SECONDS = 1
MAX_CHECKED_QUERY_SECONDS = 30
TABLES = {
    "small": "SELECT range AS id, 'k' || range % 50 AS note FROM range(2000)",
    "large": """SELECT range AS id, range % 1000 AS bucket, md5(range::VARCHAR) AS note,
                       TIMESTAMPTZ '2020-01-01 00:00:00+00' + to_minutes(range) AS created_at FROM range(1_000_000)""",
}
ONE_ROW = "FROM wh.small WHERE id = 1"
PAIRS = "FROM wh.large a, wh.large b"
# Functions that can initialize static variables, which an abandoned call in the same expression must not free.
LAZY_CALLS = """concat(timezone('Asia/Tokyo', to_timestamp(id)), icu_sort_key(note, 'de'), to_json([id])->'$[0]',
    regexp_replace(note, '(?i)\\pL' || id, 'x'), strftime(to_timestamp(id), '%c %Z'), format('{:,}', id),
    sha256(note), nfc_normalize(note || 'é'), list_sort([note, 'a'])[1], list_aggregate([id, 1], 'median'),
    ([note]::VARCHAR::VARCHAR[])[1])"""
RUNAWAY_QUERIES = {
    "lazy_calls": f"SELECT levenshtein(repeat({LAZY_CALLS}, 4000), repeat('b', 900_000)) {ONE_ROW}",
    "levenshtein": f"SELECT levenshtein(repeat(note, 400_000), repeat('b', 900_000)) {ONE_ROW}",
    "try": f"SELECT TRY(levenshtein(repeat(note, 400_000), repeat('b', 900_000))) {ONE_ROW}",
    "jaro": "SELECT sum(jaro_winkler_similarity(repeat(note, 300), repeat(reverse(note), 300))) FROM wh.large",
    "like": "SELECT count(*) FROM wh.small WHERE repeat('a', 200 + id) ILIKE repeat('%a', 30) || '_b'",
    "glob": "SELECT count(*) FROM wh.small WHERE repeat('a', 200 + id) GLOB repeat('*a', 30) || '?b'",
    "regex_match": "SELECT count(*) FROM wh.large WHERE regexp_matches(repeat(note, 300), '[a-f].{200}[0-9].{300}z')",
    "regex_compile": "SELECT count(*) FROM wh.large WHERE regexp_matches(note, '(\\pL{90}|' || note || '){3}z')",
    "regex_groups": f"""SELECT strlen(regexp_extract(repeat(note, 9_000_000), '(.*)(.{{900}})(.*)(.{{900}})', 2))
                        {ONE_ROW}""",
    "regex_replace": f"SELECT strlen(regexp_replace(repeat(note, 900_000), '.*z|.', 'xy', 'g')) {ONE_ROW}",
    "regex_split": f"SELECT len(regexp_split_to_array(repeat(note, 900_000), '.*z|k')) {ONE_ROW}",
    "lambda": """SELECT sum(list_sum(list_transform(range(id % 9 + 60), x -> levenshtein(repeat(note, 99 + x),
                 repeat('b', 9000))))) FROM wh.large""",
    "list_reduce": f"SELECT strlen(list_reduce(range(900_000 + id)::VARCHAR[], (x, y) -> x || y)) {ONE_ROW}",
    "list_sort": "SELECT sum(list_sort(list_transform(range(1000 + bucket), x -> hash(x + id)))[1]) FROM wh.large",
    "list_grade_up": f"SELECT list_grade_up(list_transform(range(3_000_000 + id), x -> hash(x)))[1] {ONE_ROW}",
    "list_quantile": f"SELECT list_mad(list_transform(range(6_000_000 + id), x -> hash(x)::DOUBLE)) {ONE_ROW}",
    "list_intersect": f"SELECT list_intersect(range(300_000 + id), range(-300_000, id)) {ONE_ROW}",
    "list_filter": f"""SELECT len(list_filter(range(900_000 + id)::VARCHAR[],
                       x -> levenshtein(x, repeat('a', if(x = '800000', 9_000_000, 1))) > 0
                       AND levenshtein(repeat(x, if(x = '800000', 90_000, 1)),
                                       repeat(x, if(x = '800000', 90_000, 1))) > 0)) {ONE_ROW}""",
    "json_contains": f"SELECT json_contains(to_json(range(400_000 + id)), to_json(range(400_000, id, -1))) {ONE_ROW}",
    "list_distinct": "SELECT sum(len(list_distinct(range(id, id + 2000)::VARCHAR[]))) FROM wh.large",
    "list_aggregate": "SELECT max(list_aggregate(range(id, id + 3000), 'mode')) FROM wh.large",
    "list_histogram": "SELECT max(cardinality(list_histogram(range(id, id + 9000)))) FROM wh.large",
    "huge_list": "SELECT max(len(flatten([range(id + 900_000), range(id)]))) FROM wh.small",
    "huge_string": "SELECT max(strlen(replace(repeat(note, 90_000), 'k', repeat('x', 900)))) FROM wh.small",
    "json": "SELECT sum(json_array_length(to_json(range(id, id + 1500))::VARCHAR)) FROM wh.large",
    "nested_cast": "SELECT sum(len(range(id, id + 1500)::VARCHAR::BIGINT[])) FROM wh.large",
    "bignum": f"SELECT strlen(repeat(id::VARCHAR, 2_000_000)::BIGNUM::VARCHAR) {ONE_ROW}",
    "time_zone": """SELECT sum(len(generate_series(created_at, created_at + INTERVAL 5 YEAR, INTERVAL 1 DAY)))
                    FROM wh.large""",
    "time_zone_name": f"""SELECT max(timezone(['Asia/Tokyo', 'Europe/Oslo'][1 + (a.id + b.id) % 2], a.created_at))
                          {PAIRS}""",
    "collation": "SELECT count(*) FROM wh.large WHERE repeat(note, 900) COLLATE de < repeat(note, 901) COLLATE de",
    "normalize": "SELECT sum(strlen(nfc_normalize(strip_accents(repeat(note || 'é', 900))))) FROM wh.large",
    "recursive": """WITH RECURSIVE r(n) AS (SELECT id FROM wh.small UNION ALL SELECT n + 1 FROM r)
                    SELECT count(*) FROM r""",
    "recursive_union": """WITH RECURSIVE r(n) AS (SELECT id FROM wh.small UNION SELECT n + 2000 FROM r)
                          SELECT count(*) FROM r""",
    "recursive_string": f"""WITH RECURSIVE r(s) AS (SELECT note {ONE_ROW} UNION ALL SELECT s || s FROM r)
                            SELECT max(strlen(s)) FROM r""",
    "cross_join": f"SELECT sum(a.id * b.bucket) {PAIRS}",
    "cross_group": f"SELECT count(DISTINCT a.note || b.note) {PAIRS}",
    "cross_sort": f"SELECT a.note || b.note AS pair {PAIRS} ORDER BY pair OFFSET 900_000_000",
    "cross_list": f"SELECT len(list(a.note || b.note)), median(a.id + b.id) {PAIRS}",
    "range_join": f"SELECT sum(a.id + b.id) {PAIRS} WHERE a.id < b.id AND a.note > b.note",
    "unnest": "SELECT sum(n) FROM (SELECT unnest(range(id, id + 3000)) AS n FROM wh.large), wh.small",
    "window_string": """SELECT sum(strlen(s)) FROM (SELECT string_agg(note) OVER (ORDER BY id ROWS 900 PRECEDING) AS s
                        FROM wh.large)""",
    "window_mad": """SELECT sum(m) FROM (SELECT mad(hash(id)::DOUBLE) OVER (ORDER BY id
                     ROWS BETWEEN bucket * 400 PRECEDING AND CURRENT ROW) AS m FROM wh.large)""",
    "window_ordered": """SELECT max(m) FROM (SELECT first(note ORDER BY note) OVER (ORDER BY id
                         ROWS 90_000 PRECEDING EXCLUDE CURRENT ROW) AS m FROM wh.large)""",
}
CHECKED_QUERIES = (
    f"SELECT sum(hash({LAZY_CALLS})) FROM wh.small WHERE id < 50",
    "SELECT note, sum(id) FROM wh.small GROUP BY ALL ORDER BY ALL",
    "SELECT s.note, count(*), max(l.note) FROM wh.large l JOIN wh.small s ON s.id = l.bucket GROUP BY ALL ORDER BY ALL",
    "SELECT count(DISTINCT note[:5]) FROM wh.large WHERE id < 200_000",
    "SELECT sum(hash(regexp_replace(note, '[a-c]+(.)', '\\1', 'g'))) FROM wh.large WHERE id < 30_000",
    "SELECT sum(hash(list_sort(list_transform(range(id % 40), x -> md5(note || x))))) FROM wh.small",
    "SELECT sum(hash(to_json({'id': id, 'note': note})::VARCHAR)) FROM wh.small",
    "SELECT max(timezone('Asia/Tokyo', created_at)), max(note COLLATE de) FROM wh.large WHERE id < 20_000",
    "SELECT levenshtein(repeat(note, 2000), repeat('1k', 2100)) FROM wh.small WHERE id = 1",
    """SELECT sum(r * id) FROM (SELECT id, rank() OVER (PARTITION BY bucket ORDER BY note) AS r
       FROM wh.large WHERE id < 90_000)""",
)


@cache
def compute_expected_rows() -> dict[str, list]:
    with connect_plain_duckdb(threads=1) as oracle:
        oracle.execute("ATTACH ':memory:' AS wh")
        for name, sql in TABLES.items():
            oracle.execute(f"CREATE TABLE wh.{name} AS {sql}")
        return {sql: oracle.execute(sql).fetchall() for sql in CHECKED_QUERIES}


def run_checked_queries(cluster: LocalCluster, stop_event: threading.Event, seed: int) -> list[dict]:
    expected_rows = compute_expected_rows()
    generator = random.Random(seed)
    records = []
    with cluster.connect_client(threads=1) as connection:
        while not stop_event.is_set():
            sql, start_time = generator.choice(CHECKED_QUERIES), time.monotonic()
            try:
                outcome = "correct" if connection.execute(sql).fetchall() == expected_rows[sql] else "wrong"
            except duckdb.Error as error:
                outcome = str(error)
            records.append({"sql": sql, "outcome": outcome, "seconds": time.monotonic() - start_time})
    return records


def run_and_cancel(cluster: LocalCluster, token: str, name: str, delay_seconds: float, uses_timeout: bool) -> dict:
    with connect_warehouse(cluster.endpoint, token, threads=1) as connection:
        timer = threading.Timer(delay_seconds, connection.interrupt)
        if uses_timeout:
            delay_seconds = 1
        connection.execute(f"SET splitplan_statement_timeout_seconds = {1 if uses_timeout else 30}")
        start_time = time.monotonic()
        if not uses_timeout:
            timer.start()
        try:
            connection.execute(RUNAWAY_QUERIES[name]).fetchall()
            outcome = "finished"
        except duckdb.InterruptException:
            outcome = "interrupted"
        except duckdb.Error as error:
            outcome = parse_error_code(str(error))
            outcome = outcome if outcome == "LIMIT_EXCEEDED" else str(error)[:300]
        timer.cancel()
        return {"name": name, "outcome": outcome, "cancel_seconds": time.monotonic() - start_time - delay_seconds}


def measure_idle_worker(worker: psutil.Process) -> dict:
    """Measures the second that starts 1 s after the last cancellation."""
    time.sleep(1)
    initial_cpu_seconds = sum(worker.cpu_times()[:2])
    time.sleep(1)
    memory = worker.memory_info()
    kibibytes = dict(re.findall(r"(\w+):\s*(\d+) kB", Path(f"/proc/{worker.pid}/status").read_text()))
    Path(f"/proc/{worker.pid}/clear_refs").write_text("5")  # Resets VmHWM for the next round.
    return {
        "idle_cpu_seconds": round(sum(worker.cpu_times()[:2]) - initial_cpu_seconds, 2),
        "anonymous_mebibytes": (memory.rss - memory.shared) >> 20,
        "peak_mebibytes": int(kibibytes["VmHWM"]) >> 10,
        "thread_count": worker.num_threads(),
    }


def run_round(cluster: LocalCluster, token: str, names: list[str], generator: random.Random) -> dict:
    """Runs the queries in `names`, three at a time, beside the checked queries."""
    stop_event = threading.Event()
    requests = [(name, generator.uniform(0.1, 2), generator.random() < 0.3) for name in names]
    with ThreadPoolExecutor(1) as checker, ThreadPoolExecutor(3) as executor:
        checked_future = checker.submit(run_checked_queries, cluster, stop_event, generator.getrandbits(32))
        try:
            runaways = list(executor.map(lambda request: run_and_cancel(cluster, token, *request), requests))
        finally:
            stop_event.set()
    checked = checked_future.result()
    violations = [
        item for item in checked if item["outcome"] != "correct" or item["seconds"] > MAX_CHECKED_QUERY_SECONDS
    ]
    violations += [
        item
        for item in runaways
        if item["outcome"] not in ("finished", "interrupted", "LIMIT_EXCEEDED")
        or item["cancel_seconds"] > MAX_CANCEL_SECONDS
    ]
    summary = {
        "names": sorted(set(names)) if len(set(names)) < 5 else len(names),
        "outcomes": Counter(item["outcome"][:20] for item in runaways),
        "checked_count": len(checked),
        "max_checked_seconds": round(max((item["seconds"] for item in checked), default=0), 1),
    }
    if cluster.has_process_exited("worker-0"):
        violations.append("the worker exited")
        cluster.start_processes()
    else:
        summary |= measure_idle_worker(psutil.Process(cluster.get_pid("worker-0")))
        if (
            summary["idle_cpu_seconds"] > MAX_IDLE_CPU_SECONDS
            or summary["anonymous_mebibytes"] << 20 > MEMORY_LIMIT_BYTES
        ):
            violations.append("the idle worker exceeds MAX_IDLE_CPU_SECONDS or MEMORY_LIMIT_BYTES")
        if summary["peak_mebibytes"] << 20 > MAX_PEAK_BYTES:
            violations.append("the worker's peak memory exceeds MAX_PEAK_BYTES")
    return summary | {"violations": violations}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data_directory", type=Path)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--names", nargs="+", choices=RUNAWAY_QUERIES, default=list(RUNAWAY_QUERIES))
    parser.add_argument("--repeat-count", type=int, default=9, help="runs of each query")
    parser.add_argument("--mix", action="store_true", help="put every query in each round, instead of one")
    arguments = parser.parse_args()
    generator = random.Random(arguments.seed)
    if arguments.mix:
        rounds = [generator.sample(arguments.names, len(arguments.names)) for _ in range(arguments.repeat_count)]
    else:
        rounds = [[name] * arguments.repeat_count for name in arguments.names]
    has_violation = False
    worker_options = ("--workers", 1, "--worker-threads", 2, "--worker-memory", MEMORY_LIMIT_BYTES)
    with run_cluster(arguments.data_directory, *worker_options) as cluster:
        for name, sql in TABLES.items():
            cluster.load_query(name, sql, "--create")
        token = cluster.create_token("runaway")
        for names in rounds:
            summary = run_round(cluster, token, names, generator)
            print(json.dumps(summary), flush=True)
            has_violation |= bool(summary["violations"])
    return int(has_violation)


if __name__ == "__main__":
    sys.exit(main())
