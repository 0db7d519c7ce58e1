"""Differential fuzzer: compares split execution with two DuckDB versions and checks the download bound on the socket.

Each seed determines a cluster size, a schema, its data and a sequence of queries. The queries that use the
partial-result cache are repeated after each append.
Usage: PYTHONPATH=tests:python python -m fuzzer.runner --first-seed 100 --seed-count 200 --query-count 500
"""

import argparse
import functools
import json
import multiprocessing
import os
import random
import re
import sys
import tempfile
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack, closing, contextmanager
from pathlib import Path

import duckdb

from fuzzer.expressions import TIME_ZONES
from fuzzer.fast_paths import OUTCOME_PREFIX, count_fast_path_uses
from fuzzer.join_queries import JoinQueryGenerator
from fuzzer.oracles import TIMEOUT_SECONDS, Oracles, fetch_with_timeout
from fuzzer.queries import QueryGenerator
from fuzzer.schema import generate_tables
from fuzzer.star_queries import StarQueryGenerator
from harness.cluster import connect_plain_duckdb, connect_warehouse, quote_literal, run_cluster
from harness.proxy import CountingProxy
from harness.results import DOWNLOAD_ALLOWANCE_BYTES, compute_download_bound, get_type_width

CLUSTER_TIMEOUT_SECONDS = 120
RESULT_CACHE_COUNTS_SQL = "SELECT sum(result_cache_hit_count), sum(result_cache_miss_count) FROM splitplan_last_query()"
UDF_MACROS_SQL = """CREATE MACRO compute_score(digest) AS ('0x' || digest[:4])::BIGINT;
                    CREATE MACRO copy_text(text) AS text || ''"""


def compute_score(digest):
    return int(digest[:4], 16)


class FuzzDatabase:
    """The tables of one seed: in a cluster, as local tables and files of a client, and in plain DuckDB."""

    def __init__(self, generator, tables, cluster, proxy, directory, has_deleted_rows):
        self.tables, self.cluster, self.proxy, self.directory = tables, cluster, proxy, directory
        self.time_zone = generator.choice(TIME_ZONES)
        self.exit_stack = ExitStack()
        with connect_plain_duckdb(threads=1) as connection:
            connection.execute("SET TimeZone = 'UTC'")
            for table in self.tables:
                connection.execute(f"COPY ({table.render_sql(0, table.row_count)}) TO {self.get_file_literal(table)}")
                rows = f"FROM {self.get_file_literal(table)}"
                if has_deleted_rows:
                    other_rows = table.render_sql(table.row_count, table.row_count * 5 // 4)
                    replacements = f"(id - {table.row_count}) * 4 AS id, 'deleted' AS digest"
                    rows += f" UNION ALL SELECT * REPLACE ({replacements}) FROM ({other_rows})"
                for layer_index in range(table.layer_count):
                    sql = f"FROM ({rows}) WHERE id % {table.layer_count} = {layer_index}"
                    cluster.load_query(table.name, sql, *([] if layer_index else ["--create", *table.load_arguments]))
                if has_deleted_rows:
                    cluster.load_files(table.name, "--replace-where", "digest = 'deleted'")
        self.open_connections()

    def get_file_literal(self, table, suffix=""):
        return quote_literal(self.directory / f"{table.name}{suffix}.parquet")

    def append_rows(self, generator, append_index):
        """Appends to half of the remote tables, so that joins have changed and unchanged sides, and compacts one."""
        with connect_plain_duckdb(threads=1) as connection:
            connection.execute("SET TimeZone = 'UTC'")
            for table in generator.sample(self.tables, len(self.tables) // 2):
                added_row_count = table.row_count // 5 + 1
                begin_id = table.row_count + append_index * added_row_count
                file_literal = self.get_file_literal(table, f"-{append_index}")
                connection.execute(f"COPY ({table.render_sql(begin_id, begin_id + added_row_count)}) TO {file_literal}")
                self.cluster.load_query(table.name, f"FROM {file_literal}")
        self.cluster.run_command("compact", generator.choice(self.tables).name)
        self.open_connections()

    def open_connections(self):
        self.close()
        local_sql, remote_sql = f"SET TimeZone = '{self.time_zone}';", "CREATE SCHEMA wh;"
        for table in self.tables:
            source = self.get_file_literal(table)
            local_sql += f"CREATE TABLE {table.name} AS FROM {source}; CREATE VIEW {table.name}_file AS FROM {source};"
            remote_sql += f"CREATE TABLE wh.{table.name} AS FROM {self.get_file_literal(table, '*')};"
        self.client = connect_warehouse(self.proxy.endpoint, self.cluster.token, uses_result_cache=True, threads=2)
        self.udf_argument_sizes = []
        self.client.create_function(
            "compute_score", lambda digest: compute_score(self.record_udf_argument(digest)), ["VARCHAR"], "BIGINT"
        ).execute(local_sql)
        self.client.create_function("copy_text", self.record_udf_argument, ["VARCHAR"], "VARCHAR")
        self.oracles = Oracles(local_sql + remote_sql + UDF_MACROS_SQL, self.directory)
        self.exit_stack.callback(self.oracles.close)

    def close(self):
        self.exit_stack.close()

    def record_udf_argument(self, text):
        self.udf_argument_sizes.append(get_type_width("VARCHAR") + len(text.encode()))
        return text

    def check_download_bound(self, query, actual):
        bytes_downloaded = self.proxy.bytes_downloaded
        if bytes_downloaded <= DOWNLOAD_ALLOWANCE_BYTES:
            return
        bound = compute_download_bound(actual)
        if "copy_text" in query.sql:  # No SQL selects its arguments, so the calls are measured.
            bound += 2 * sum(self.udf_argument_sizes)
        if query.udf_input_sql:
            udf_input = self.oracles.same_version.fetch_result(query.udf_input_sql)
            assert udf_input, f"plain DuckDB failed on udf_input_sql={query.udf_input_sql}"
            bound = max(bound, compute_download_bound(udf_input))
        assert bytes_downloaded <= bound, f"bytes_downloaded={bytes_downloaded}, bound={bound}"

    def uses_function_table(self, query):
        if "copy_text" not in query.sql and not query.udf_input_sql:
            return False
        return "function_results" in self.client.execute(f"EXPLAIN (FORMAT json) {query.sql}").fetchone()[1]

    def check_query(self, query):
        """Returns the outcome's name. Raises AssertionError or duckdb.Error if split execution is at fault."""
        oracle = self.oracles.same_version
        expected = oracle.fetch_result(query.render_standalone_sql(), timeout_seconds=TIMEOUT_SECONDS)
        if not expected and not oracle.has_query_error:
            return "skipped: 1.4.3 crashed or timed out"
        try:
            if query.view_sql:
                self.client.execute(f"CREATE OR REPLACE VIEW scored AS {query.view_sql}")
            self.proxy.reset_counters()
            self.udf_argument_sizes.clear()
            actual = fetch_with_timeout(self.client, query.sql, CLUSTER_TIMEOUT_SECONDS)
        except duckdb.Error as error:
            if expected or re.search("INTERNAL|FATAL|WORKERS_CRASHED|retryable|INTERRUPT", str(error)):
                raise
            return "failed like 1.4.3"
        if not expected:
            return self.oracles.judge_unexpected_result(query, actual)
        self.check_download_bound(query, actual)
        return self.oracles.judge_result(query, actual, expected)


def generate_cluster_arguments(generator, directory):
    """Low thresholds make the small tables take the plans of large ones: shuffles and many tasks. 0 is the default."""
    names = ("max_broadcast_bytes", "max_gather_rows", "max_in_memory_median_rows")
    settings = {name: generator.choice([0, 1, 2000]) for name in names}
    settings["row_cost_factor"] = generator.choice([0, 1000, 100_000])
    settings["max_fan_out"] = generator.choice([0, 1])
    settings["max_task_milliseconds"] = 25 if settings["row_cost_factor"] else 0
    settings["scan_batch_segments"] = {0: 0, 1000: 16, 100_000: 1}[settings["row_cost_factor"]]
    settings_path = directory / "settings.json"
    settings_path.write_text(json.dumps({"coordinator": settings}))
    return "--workers", generator.randint(1, 6), "--worker-threads", 2, "--settings", settings_path


@contextmanager
def create_fuzz_database(generator, large_row_count=None, has_deleted_rows=False):
    """With `large_row_count`, the largest table has that many rows and the cluster has the default settings."""
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="splitplan-fuzz-")))
        cluster_arguments = (
            ("--workers", 2, "--worker-threads", 1)
            if large_row_count
            else generate_cluster_arguments(generator, directory)
        )
        tables = generate_tables(generator, large_row_count)
        cluster = stack.enter_context(run_cluster(directory / "cluster", *cluster_arguments))
        proxy = stack.enter_context(CountingProxy(cluster.endpoint))
        yield stack.enter_context(closing(FuzzDatabase(generator, tables, cluster, proxy, directory, has_deleted_rows)))


def generate_distinct_queries(
    seed, tables, query_count, excluded_patterns, udf_probability=0, generator_class=QueryGenerator
):
    queries, generator = {}, generator_class(random.Random(f"{seed}/queries"), tables, udf_probability=udf_probability)
    while len(queries) < query_count:
        query = generator.generate_query()
        sql = query.render_standalone_sql()
        if not any(re.search(pattern, sql) for pattern in excluded_patterns):
            queries.setdefault(sql, query)
    return list(queries.values())


def run_seed(
    seed, query_indexes, append_count=0, excluded_patterns=(), udf_probability=0, generator_class=QueryGenerator
):
    """Returns the count of each outcome and a description of each failure."""
    outcomes, failures = Counter(), []

    def run_query(query_index):
        """Returns true if the query used the partial-result cache."""
        try:
            outcome = database.check_query(queries[query_index])
        except (AssertionError, duckdb.Error) as error:
            outcome = "failed"
            failures.append(
                f"seed={seed} query_index={query_index} time_zone={database.time_zone} "
                f"{type(error).__name__}: {str(error)[:300]!r}\n    {queries[query_index].render_standalone_sql()}"
            )
            if isinstance(error, duckdb.Error):
                database.cluster.start_processes()
                database.open_connections()
        outcomes[outcome] += 1
        if not outcome.startswith("equal"):
            return False
        hit_count, miss_count = database.client.execute(RESULT_CACHE_COUNTS_SQL).fetchone()
        outcomes["equal, of which with cached partial results"] += bool(hit_count)
        outcomes[f"{OUTCOME_PREFIX}tabulate_client_functions"] += database.uses_function_table(queries[query_index])
        return hit_count or miss_count

    generator = random.Random(seed)
    with create_fuzz_database(generator, has_deleted_rows=seed % 2 == 1) as database:
        queries = generate_distinct_queries(
            seed, database.tables, max(query_indexes) + 1, excluded_patterns, udf_probability, generator_class
        )
        cached_query_indexes = list(filter(run_query, query_indexes))
        for append_index in range(append_count):
            database.append_rows(generator, append_index)
            for query_index in cached_query_indexes:
                run_query(query_index)
        outcomes += count_fast_path_uses(database.cluster)
    return outcomes, failures


def run_seeds(run_queries, options):
    """Prints the failures and the running totals after each seed, and exits."""
    total_outcomes = Counter()
    with ProcessPoolExecutor(options.process_count, multiprocessing.get_context("spawn")) as executor:
        for outcomes, failures in executor.map(
            run_queries, range(options.first_seed, options.first_seed + options.seed_count)
        ):
            total_outcomes += outcomes
            print(*failures, dict(total_outcomes), sep="\n", flush=True)
    sys.exit(total_outcomes["failed"] > 0)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--first-seed", type=int, default=100)
    parser.add_argument("--seed-count", type=int, default=1)
    parser.add_argument("--query-count", type=int, default=500, help="queries per seed")
    parser.add_argument("--query-index", type=int, nargs="+", help="run only these queries")
    parser.add_argument("--append-count", type=int, default=1, help="appends after which cached queries are repeated")
    parser.add_argument("--process-count", type=int, default=max(1, os.cpu_count() // 2))
    parser.add_argument("--exclude", nargs="+", default=[], help="generate no SQL that matches one of these patterns")
    parser.add_argument("--udf-probability", type=float, default=0, help="share of scalars that call a Python UDF")
    parser.add_argument("--star", action="store_true", help="generate only aggregates of star joins")
    parser.add_argument("--joins", action="store_true", help="generate only the joins that the coordinator rewrites")
    options = parser.parse_args()
    run_queries = functools.partial(
        run_seed,
        query_indexes=options.query_index or range(options.query_count),
        append_count=options.append_count,
        excluded_patterns=options.exclude,
        udf_probability=options.udf_probability,
        generator_class=StarQueryGenerator if options.star else JoinQueryGenerator if options.joins else QueryGenerator,
    )
    run_seeds(run_queries, options)


if __name__ == "__main__":
    main()
