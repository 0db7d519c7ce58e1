"""Performance mode of the fuzzer: reports each query that takes over five times the CPU time of DuckDB 2.0.1.

Our time is that of the client and every cluster process, without the partial-result cache. Both engines reduce the
result to a checksum, and the faster of two runs counts. Answers are not checked.
Usage: PYTHONPATH=tests:python python -m fuzzer.performance --first-seed 100 --seed-count 8 --query-count 100
"""

import argparse
import functools
import multiprocessing
import os
import random
import sys
from collections import Counter
from concurrent.futures import ProcessPoolExecutor

import duckdb

from bench.testbed import get_cpu_seconds
from fuzzer.oracles import TIMEOUT_SECONDS, fetch_with_timeout
from fuzzer.queries import QueryGenerator
from fuzzer.runner import create_fuzz_database

CLUSTER_TIMEOUT_SECONDS = 20
MAX_JOINED_ROW_COUNT = 200  # Of the other input of a join with the largest table.


def measure_cpu_seconds(pids, run_query):
    """The first run fills the caches."""
    durations = []
    for _ in range(2):
        start_seconds = get_cpu_seconds(pids)
        run_query()
        durations.append(get_cpu_seconds(pids) - start_seconds)
    return min(durations)


def measure_query(database, sql):
    """Returns our CPU seconds and DuckDB 2.0.1's, or None if either fails. Our timeout counts as its duration."""
    peer = database.oracles.newer_version
    try:
        peer_seconds = measure_cpu_seconds([peer.pid], lambda: peer.run_sql(sql, TIMEOUT_SECONDS))
    except RuntimeError:
        return None
    pids = [os.getpid(), *database.cluster.list_pids()]
    try:
        seconds = measure_cpu_seconds(pids, lambda: fetch_with_timeout(database.client, sql, CLUSTER_TIMEOUT_SECONDS))
    except duckdb.InterruptException:
        seconds = CLUSTER_TIMEOUT_SECONDS
    except duckdb.Error:
        return None
    return seconds, peer_seconds


def run_seed(seed, query_count, row_count, max_ratio, min_cpu_seconds):
    """Returns the count of each outcome and a description of each slow query."""
    outcomes, reports = Counter(), []
    with create_fuzz_database(random.Random(seed), row_count) as database:
        database.client.execute("SET GLOBAL splitplan_result_cache = false")
        generator = QueryGenerator(random.Random(f"{seed}/queries"), database.tables, row_count * MAX_JOINED_ROW_COUNT)
        while outcomes.total() < query_count:
            sql = generator.generate_query().render_standalone_sql()
            if f"wh.{database.tables[-1].name}" not in sql or "compute_score" in sql:
                continue
            measurement = measure_query(database, f"SELECT bit_xor(hash(result)) FROM ({sql}) result")
            if not measurement:
                outcomes["skipped: an engine failed, or 2.0.1 timed out"] += 1
                continue
            seconds, peer_seconds = measurement
            is_slow = seconds > max(max_ratio * peer_seconds, min_cpu_seconds)
            if is_slow:
                reports.append(
                    f"seed={seed} ratio={seconds / peer_seconds:.1f} cpu_ms={seconds * 1000:.0f} "
                    f"peer_cpu_ms={peer_seconds * 1000:.0f}\n    {sql}"
                )
            outcomes["slow" if is_slow else "within the limit"] += 1
    return outcomes, reports


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--first-seed", type=int, default=100)
    parser.add_argument("--seed-count", type=int, default=1)
    parser.add_argument("--query-count", type=int, default=100, help="queries per seed")
    parser.add_argument("--row-count", type=int, default=1_000_000, help="rows of the table that each query reads")
    parser.add_argument("--max-ratio", type=float, default=5)
    parser.add_argument("--min-cpu-seconds", type=float, default=0.05, help="ignore cheaper queries' fixed costs")
    parser.add_argument("--process-count", type=int, default=max(1, os.cpu_count() // 2))
    options = vars(parser.parse_args())
    first_seed, seed_count, process_count = map(options.pop, ("first_seed", "seed_count", "process_count"))
    total_outcomes = Counter()
    with ProcessPoolExecutor(process_count, multiprocessing.get_context("spawn")) as executor:
        run_queries = functools.partial(run_seed, **options)
        for outcomes, reports in executor.map(run_queries, range(first_seed, first_seed + seed_count)):
            total_outcomes += outcomes
            print(*reports, dict(total_outcomes), sep="\n", flush=True)
    sys.exit(total_outcomes["slow"] > 0)


if __name__ == "__main__":
    main()
