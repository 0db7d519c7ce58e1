"""Judges a result by two oracles: plain DuckDB 1.4.3 in a Python process, and DuckDB 2.0.1 in a Node.js process."""

import functools
import multiprocessing
import os
import signal
import threading
from concurrent.futures import ProcessPoolExecutor
from concurrent.futures.process import BrokenProcessPool
from contextlib import ExitStack, closing
from pathlib import Path

import duckdb

from bench.peer.duckdb_peer import PeerConnection, run_peer
from harness.cluster import connect_plain_duckdb, quote_literal
from harness.results import assert_results_equal, fetch_result

TIMEOUT_SECONDS = 2
JUDGEMENT_TIMEOUT_SECONDS = 30
KILL_DELAY_SECONDS = 20
# The time zone databases of the two versions differ in this zone before 1976. The client's rules apply.
REVISED_TIME_ZONE = "America/Tijuana"


def fetch_with_timeout(connection, sql, timeout_seconds):
    timer = threading.Timer(timeout_seconds, connection.interrupt)
    timer.start()
    try:
        return fetch_result(connection, sql)
    finally:
        timer.cancel()


def describe_difference(actual, expected, is_ordered):
    """Returns None if the results are equal."""
    try:
        assert_results_equal(actual, expected, is_ordered)
    except AssertionError as error:
        return str(error)
    return None


@functools.cache
def get_process_connection(setup_sql):
    return connect_plain_duckdb(threads=1).execute(setup_sql)


def fetch_plain_result(setup_sql, sql, is_optimized, timeout_seconds):
    """Returns False after an error of the query or its data, and None after any other."""
    connection = get_process_connection(setup_sql)
    try:
        connection.execute(f"PRAGMA {'enable' if is_optimized else 'disable'}_optimizer")
        return fetch_with_timeout(connection, sql, timeout_seconds)
    except (duckdb.Error, OverflowError) as error:
        if isinstance(error, duckdb.InternalException | duckdb.FatalException):
            get_process_connection.cache_clear()
        return False if isinstance(error, duckdb.DataError | duckdb.ProgrammingError) else None


class SameVersionOracle:
    """Runs in a child process, because some queries crash plain DuckDB."""

    def __init__(self, setup_sql):
        self.setup_sql = setup_sql
        self.has_query_error = False
        self.start_process()

    def start_process(self):
        self.executor = ProcessPoolExecutor(1, multiprocessing.get_context("spawn"))

    def fetch_result(self, sql, is_optimized=True, timeout_seconds=JUDGEMENT_TIMEOUT_SECONDS):
        """Returns None if `sql` fails, crashes or times out. `has_query_error` tells the first from the others."""
        try:
            result = self.executor.submit(
                fetch_plain_result, self.setup_sql, sql, is_optimized, timeout_seconds
            ).result()
        except BrokenProcessPool:
            self.close()
            self.start_process()
            result = None
        self.has_query_error = result is False
        return result or None

    def close(self):
        self.executor.shutdown()


class NewerVersionOracle:
    def __init__(self, setup_sql, directory):
        self.setup_sql = setup_sql
        self.result_literal = quote_literal(directory / "oracle-result.parquet")
        self.exit_stack = ExitStack()
        self.start_process()

    def start_process(self):
        server = self.exit_stack.enter_context(run_peer(Path(":memory:"), os.sched_getaffinity(0), admission_limit=1))
        self.pid = server.pid
        self.connection = self.exit_stack.enter_context(closing(PeerConnection(server.port)))
        self.connection.run_sql(f"SET threads = 1; {self.setup_sql}")

    def run_sql(self, sql, timeout_seconds):
        """Raises RuntimeError if `sql` fails or times out, after replacing a process that has become unusable."""
        # Some queries deadlock it, which its own timeout does not end.
        timer = threading.Timer(timeout_seconds + KILL_DELAY_SECONDS, os.kill, (self.pid, signal.SIGKILL))
        timer.start()
        try:
            self.connection.run_sql(f"SET max_execution_time = {timeout_seconds * 1000}; {sql}")
        except (RuntimeError, ValueError, OSError) as error:
            if not isinstance(error, RuntimeError) or str(error).startswith(("INTERNAL", "FATAL")):
                self.close()
                self.start_process()
            raise RuntimeError(str(error)) from error
        finally:
            timer.cancel()

    def fetch_result(self, sql, columns, reader, is_optimized=True, timeout_seconds=JUDGEMENT_TIMEOUT_SECONDS):
        """Returns None if `sql` fails or times out.

        The values are cast to the types of `columns`, because only 1.4.3 defines our result types. They pass as text
        through a file to the oracle `reader`, because Parquet has no 128-bit integers.
        """
        names = ", ".join(name for name, _ in columns)
        texts = ", ".join(f"{name}::{type_name}::VARCHAR AS {name}" for name, type_name in columns)
        values = ", ".join(f"{name}::{type_name} AS {name}" for name, type_name in columns)
        copy_sql = f"COPY (SELECT {texts} FROM ({sql}) result({names})) TO {self.result_literal}"
        try:
            self.run_sql(f"PRAGMA {'enable' if is_optimized else 'disable'}_optimizer; {copy_sql}", timeout_seconds)
        except RuntimeError:
            return None
        return reader.fetch_result(f"SELECT {values} FROM {self.result_literal}")

    def close(self):
        self.exit_stack.close()


class Oracles:
    """journal/differential-fuzzing.md lists the kinds of disagreement and their judgements."""

    def __init__(self, setup_sql, directory):
        self.has_revised_session_zone = REVISED_TIME_ZONE in setup_sql
        setup_sql = f"SET memory_limit = '2GB'; SET temp_directory = ''; {setup_sql}"
        self.same_version = SameVersionOracle(f"SET enable_external_file_cache = false; {setup_sql}")
        self.newer_version = NewerVersionOracle(setup_sql, directory)

    def judge_result(self, query, actual, expected):
        """Returns the outcome's name, or raises AssertionError. `expected` is the result of DuckDB 1.4.3."""

        def equals_actual(result):
            return result and not describe_difference(actual, result, query.is_ordered)

        def fetch_newer_result(sql, **options):
            return self.newer_version.fetch_result(sql, expected.columns, self.same_version, **options)

        sql = query.render_standalone_sql()
        newer_result = fetch_newer_result(sql, timeout_seconds=TIMEOUT_SECONDS)
        if equals_actual(expected):
            if not newer_result:
                return "equal to 1.4.3; 2.0.1 failed or timed out"
            if equals_actual(newer_result):
                return "equal to both versions"
        definition_results = [
            self.same_version.fetch_result(query.definition_sql, is_optimized=False),
            fetch_newer_result(query.definition_sql, is_optimized=False),
        ]
        if any(definition_results) and all(map(equals_actual, filter(None, definition_results))):
            return f"equal to the definition; {'2.0.1' if equals_actual(expected) else '1.4.3'} differs"
        if equals_actual(newer_result) and equals_actual(definition_results[1]):
            return "equal to 2.0.1; 1.4.3 differs even without its optimizer"
        if (self.has_revised_session_zone or REVISED_TIME_ZONE in sql) and equals_actual(definition_results[0]):
            return "equal to the definition on 1.4.3; 2.0.1 has other time zone rules"
        names = ("1.4.3", "2.0.1", "definition on 1.4.3", "definition on 2.0.1")
        results = dict(zip(names, (expected, newer_result, *definition_results), strict=True))
        differing_names = [name for name, result in results.items() if result and not equals_actual(result)]
        difference = describe_difference(actual, results[differing_names[-1]], query.is_ordered)
        raise AssertionError(f"differs from {differing_names}: {difference}")

    def judge_unexpected_result(self, query, actual):
        """Judges the result of a query on which 1.4.3 fails. SQL leaves open whether a dropped row is evaluated."""
        results = [
            self.newer_version.fetch_result(sql, actual.columns, self.same_version, is_optimized=is_optimized)
            for sql, is_optimized in ((query.definition_sql, False), (query.render_standalone_sql(), True))
        ]
        differences = [describe_difference(actual, result, query.is_ordered) for result in results if result]
        if not differences:
            return "unjudged: succeeded where both versions fail"
        assert None in differences, f"1.4.3 fails, and 2.0.1 differs: {differences[0]}"
        return "equal to 2.0.1; 1.4.3 fails"

    def close(self):
        self.same_version.close()
        self.newer_version.close()
