"""The writers, readers and maintenance clients of a recording. They read SPLITPLAN_* from the environment."""

import json
import os
import random
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import asdict, dataclass
from pathlib import Path

import duckdb

from fault import workload
from fault.history import record_operation
from harness.cluster import BINARY_PATH, connect_plain_duckdb, connect_warehouse, get_last_query, quote_literal
from harness.proxy import CountingProxy
from harness.results import QueryResult, compute_download_bound

RETRYABLE_EXIT_STATUS = 75
RETRY_INTERVAL_SECONDS = 0.5
BATCH_NUMBERS_PER_WRITER = 1_000_000
RETAINED_BATCH_COUNT = 30
FETCH_ROW_COUNT = 10_000
RECORDED_STATISTICS = ("snapshot_id", "query_id", "retry_count", "bytes_uploaded", "result_cache_hit_count")


@dataclass(frozen=True)
class RecordingOptions:
    history_path: Path
    table_prefix: str
    seed: int = 0
    writer_count: int = 2
    reader_count: int = 4
    should_count_socket_bytes: bool = True


class Client(ExitStack):
    max_think_seconds = 0.3

    def __init__(self, options: RecordingOptions, index: int) -> None:
        super().__init__()
        self.options = options
        self.name = f"{type(self).__name__.lower()}-{index}"
        self.generator = random.Random(f"{options.seed}/{self.name}")
        self.table_names = workload.list_table_names(options.table_prefix)

    def run_step(self) -> None:
        raise NotImplementedError

    def run_command(self, kind, arguments, **request):
        with record_operation(self.options.history_path, kind, self.name, **request) as operation:
            result = subprocess.run([BINARY_PATH, *arguments], capture_output=True, text=True, check=False)
            if result.returncode == 0:
                operation.response = json.loads(result.stdout)
            else:
                operation.error = f"exit status {result.returncode}: {result.stderr.strip()}"
                operation.is_retryable = result.returncode == RETRYABLE_EXIT_STATUS
        return operation


class Writer(Client):
    """Repeats each batch until it is acknowledged. Also sends batches twice at once, and again much later."""

    def __init__(self, options: RecordingOptions, index: int) -> None:
        super().__init__(options, index)
        self._connection = self.enter_context(connect_plain_duckdb(threads=1))
        self._batch_number = index * BATCH_NUMBERS_PER_WRITER
        self._paths: dict[workload.Batch, Path] = {}

    def create_tables(self) -> None:
        for index, table in enumerate(workload.TABLES.values()):
            batch = workload.Batch(self.table_names[index], index, table.initial_shard, table.initial_row_count)
            self._write_file(batch)
            self._load_batch(batch, "--create", *table.load_options)

    def run_step(self) -> None:
        self._batch_number += 1
        batch = workload.generate_batch(self.generator, self.table_names, self._batch_number)
        self._write_file(batch)
        with ThreadPoolExecutor() as executor:
            list(executor.map(self._load_batch, [batch] * (2 if self.generator.random() < 0.15 else 1)))
        if self.generator.random() < 0.15:
            self._load_batch(self.generator.choice(list(self._paths)))
        if len(self._paths) > RETAINED_BATCH_COUNT:
            self._paths.pop(next(iter(self._paths))).unlink()

    def _write_file(self, batch: workload.Batch) -> None:
        path = self.options.history_path.with_name(f"{self.options.table_prefix}-{batch.batch_number}.parquet")
        self._connection.execute(f"COPY ({batch.format_rows_query()}) TO {quote_literal(path)}")
        self._paths[batch] = path
        self.callback(path.unlink, missing_ok=True)

    def _load_batch(self, batch: workload.Batch, *options: str) -> None:
        path = self._paths[batch]
        arguments = ["load", batch.table_name, path, "--batch-id", path.stem, "--threads", "1", *options]
        if batch.replace_where:
            arguments += ["--replace-where", batch.replace_where]
        while self.run_command("write", arguments, **asdict(batch)).is_retryable:
            time.sleep(RETRY_INTERVAL_SECONDS)


class Maintainer(Client):
    max_think_seconds = 2

    def run_step(self) -> None:
        compaction = ["compact", self.generator.choice(self.table_names)]
        arguments = compaction if self.generator.random() < 0.4 else ["gc", "--retention", "0"]
        self.run_command("maintenance", arguments, command=arguments[0])


class Reader(Client):
    """One session of the extension."""

    def __init__(self, options: RecordingOptions, index: int) -> None:
        super().__init__(options, index)
        endpoint = os.environ["SPLITPLAN_ENDPOINT"]
        self._proxies = []
        if options.should_count_socket_bytes:
            self._proxies = [self.enter_context(CountingProxy(address)) for address in endpoint.split(",")]
            endpoint = ",".join(proxy.endpoint for proxy in self._proxies)
        self._connection = self.enter_context(connect_with_retries(endpoint))
        self._connection.execute(workload.LOCAL_TABLE_SQL)

    def run_step(self) -> None:
        query_names = self.generator.choices(list(workload.QUERIES), k=3)
        if self.generator.random() < 0.9:
            self._run_query("read", query_names[0])
            return
        begin_time = time.monotonic()
        self._connection.execute("BEGIN")
        for query_name in query_names:
            if self._run_query("read", query_name, begin_time=begin_time).error:
                self._connection.execute("ROLLBACK")
                return
            time.sleep(self.generator.uniform(0, 1.5))
        self._connection.execute("COMMIT")

    def read_final_state(self) -> None:
        while self._run_query("final_read", "batch_totals").is_retryable:
            time.sleep(RETRY_INTERVAL_SECONDS)

    def _run_query(self, kind, query_name, **request):
        # Half of the reads repeat a query and its upload, and so use the caches.
        parameter = self.generator.choice([0, self.generator.randrange(workload.PARAMETER_COUNT)])
        request |= {"query_name": query_name, "table_prefix": self.options.table_prefix, "parameter": parameter}
        for proxy in self._proxies:
            proxy.reset_counters()
        with record_operation(self.options.history_path, kind, self.name, **request) as operation:
            try:
                operation.response = self._fetch_response(query_name, parameter)
            except duckdb.Error as error:
                operation.error, operation.is_retryable = str(error), is_retryable(error)
        return operation

    def _fetch_response(self, query_name, parameter):
        cursor = self._connection.execute(workload.format_query(query_name, self.options.table_prefix, parameter))
        result = QueryResult([(column[0], str(column[1])) for column in cursor.description], [])
        while rows := cursor.fetchmany(FETCH_ROW_COUNT):
            result.rows += rows
            if len(rows) == FETCH_ROW_COUNT and self.generator.random() < 0.02:
                time.sleep(self.generator.uniform(0, 3))  # Commits and collections pass the unfinished result's pin.
        statistics = get_last_query(self._connection)
        socket_bytes = sum(proxy.bytes_downloaded for proxy in self._proxies)
        return {
            **{name: statistics[name] for name in RECORDED_STATISTICS},
            "result": workload.summarize_result(query_name, result),
            "bytes_downloaded": socket_bytes if self._proxies else statistics["bytes_downloaded"],
            "download_bound": compute_download_bound(result),
        }


def is_retryable(error: duckdb.Error) -> bool:
    return " (retryable): " in str(error)


def connect_with_retries(endpoint: str) -> duckdb.DuckDBPyConnection:
    while True:
        try:
            return connect_warehouse(endpoint, os.environ["SPLITPLAN_TOKEN"], uses_result_cache=True, threads=2)
        except duckdb.Error as error:
            if not is_retryable(error):
                raise
        time.sleep(RETRY_INTERVAL_SECONDS)
