"""The writers, readers and maintenance clients of a recording. They read SPLITPLAN_* from the environment."""

import json
import os
import random
import subprocess
import time
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import asdict, dataclass
from functools import partial
from pathlib import Path
from tempfile import TemporaryDirectory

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
TOKEN_PROPAGATION_SECONDS = 2
POLLER_COUNT = 1
POLLING_SESSION_COUNT = 3
MAX_POLL_COUNT = 100
RECORDED_STATISTICS = (
    "snapshot_id",
    "query_id",
    "retry_count",
    "bytes_uploaded",
    "upload_strategy",
    "result_cache_hit_count",
    "materialized_views",
)


@dataclass(frozen=True)
class RecordingOptions:
    history_path: Path
    table_prefix: str
    seed: int = 0
    writer_count: int = 2
    reader_count: int = 4
    sql_writer_count: int = 0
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

    def read_final_state(self) -> None:
        """Runs after the last step."""

    def run_command(self, kind, arguments, **request):
        """Returns the operation and the token that the command printed, which the history omits."""
        token = None
        with record_operation(self.options.history_path, kind, self.name, **request) as operation:
            result = subprocess.run([BINARY_PATH, *arguments], capture_output=True, text=True, check=False)
            if result.returncode == 0:
                operation.response = json.loads(result.stdout)
                token = operation.response.pop("token", None)
            else:
                operation.error = f"exit status {result.returncode}: {result.stderr.strip()}"
                operation.is_retryable = result.returncode == RETRYABLE_EXIT_STATUS
        return operation, token

    def run_command_with_retries(self, kind, arguments, **request):
        while True:
            operation, token = self.run_command(kind, arguments, **request)
            if not operation.is_retryable:
                return operation, token
            time.sleep(RETRY_INTERVAL_SECONDS)

    def create_token(self, user_name: str) -> tuple[str, str]:
        """Returns the id and the text of a token that can read the recording's tables."""
        arguments = ["token", "create", f"{self.options.table_prefix}-{user_name}", "--tables", *self.table_names]
        operation, token = self.run_command_with_retries("token_change", arguments, command="create")
        return operation.response["token_id"], token


class Writer(Client):
    """Repeats each batch until it is acknowledged. Also sends batches twice at once, and again much later.

    A read on another connection follows each acknowledgement at once.
    """

    def __init__(self, options: RecordingOptions, index: int) -> None:
        super().__init__(options, index)
        self._connection = self.enter_context(connect_plain_duckdb(threads=1))
        self._batch_number = index * BATCH_NUMBERS_PER_WRITER
        self._paths: dict[workload.Batch, Path] = {}
        self._session = self._open_session()

    def create_tables(self) -> None:
        for index, (name, table) in enumerate(workload.ALL_TABLES.items()):
            table_name = f"{self.options.table_prefix}_{name}"
            batch = workload.Batch(table_name, index, table.initial_shard, table.initial_row_count)
            self._write_file(batch)
            self._load_batch(batch, "--create", *table.load_options)

    def run_step(self) -> None:
        self._batch_number += 1
        batch = workload.generate_batch(self.generator, self.table_names, self._batch_number)
        self._write_file(batch)
        with ThreadPoolExecutor() as executor:
            list(executor.map(self._load_batch, [batch] * (2 if self.generator.random() < 0.15 else 1)))
        self._session.run_query("read", "row_counts")
        if self.generator.random() < 0.15:
            self._load_batch(self.generator.choice(list(self._paths)))

    def _open_session(self) -> "Session":
        return self.enter_context(Session(self, os.environ["SPLITPLAN_TOKEN"]))

    def _write_file(self, batch: workload.Batch) -> None:
        if len(self._paths) > RETAINED_BATCH_COUNT:
            self._paths.pop(next(iter(self._paths))).unlink()
        path = self.options.history_path.with_name(f"{self.options.table_prefix}-{batch.batch_number}.parquet")
        self._connection.execute(f"COPY ({batch.format_rows_query()}) TO {quote_literal(path)}")
        self._paths[batch] = path
        self.callback(path.unlink, missing_ok=True)

    def _load_batch(self, batch: workload.Batch, *options: str) -> None:
        path = self._paths[batch]
        arguments = ["load", batch.table_name, path, "--batch-id", path.stem, "--threads", "1", *options]
        if batch.replace_where:
            arguments += ["--replace-where", batch.replace_where]
        self.run_command_with_retries("write", arguments, **asdict(batch))


class SqlWriter(Writer):
    """Writes each batch with INSERT, and replaces rows in a transaction with DELETE."""

    def __init__(self, options: RecordingOptions, index: int) -> None:
        super().__init__(options, options.writer_count + POLLER_COUNT + index)

    def _load_batch(self, batch: workload.Batch, *options: str) -> None:
        path = self._paths[batch]
        while True:
            with (
                self._session.connection.cursor() as connection,
                record_operation(self.options.history_path, "write", self.name, **asdict(batch)) as operation,
            ):
                try:
                    connection.execute("SET splitplan_batch_id = ?", [path.stem])
                    if batch.replace_where:
                        connection.execute(f"BEGIN; DELETE FROM wh.{batch.table_name} WHERE {batch.replace_where}")
                    insertion = f"INSERT INTO wh.{batch.table_name} FROM {quote_literal(path)}"
                    ((row_count,),) = connection.execute(insertion).fetchall()
                    if batch.replace_where:
                        connection.execute("COMMIT")
                    operation.response = {
                        "snapshot_id": get_last_query(connection)["snapshot_id"],
                        "row_count": row_count,
                    }
                except duckdb.Error as error:
                    operation.error, operation.is_retryable = str(error), is_retryable(error)
            if not operation.is_retryable:
                return
            time.sleep(RETRY_INTERVAL_SECONDS)


class Poller(Writer):
    """Appends to "ledger" and reads it without pause, on concurrent connections, until the batch is acknowledged.

    Once a read has returned the new snapshot, every later one must return it, through any coordinator.
    Each batch also adds cached task outputs, until the partial-result cache merges them.
    """

    def __init__(self, options: RecordingOptions, index: int) -> None:
        super().__init__(options, options.writer_count + index)
        self._sessions = [self._session, *(self._open_session() for _ in range(POLLING_SESSION_COUNT - 1))]

    def run_step(self) -> None:
        if self.generator.random() < 0.1:  # A failover can leave all sessions on one coordinator.
            self._sessions.pop(0).close()
            self._sessions.append(self._open_session())
        self._batch_number += 1
        batch = workload.make_ledger_batch(self.options.table_prefix, self._batch_number)
        self._write_file(batch)
        with ThreadPoolExecutor() as executor:
            load = executor.submit(self._load_batch, batch)
            list(executor.map(partial(self._poll_ledger, load), self._sessions))
            load.result()

    def read_final_state(self) -> None:
        self._sessions[0].run_final_read("ledger_totals")

    @staticmethod
    def _poll_ledger(load: Future, session: "Session") -> None:
        for _ in range(MAX_POLL_COUNT):
            is_acknowledged = load.done()
            session.run_query("poll", "ledger_totals")
            if is_acknowledged:
                return


class Maintainer(Client):
    max_think_seconds = 2

    def run_step(self) -> None:
        compaction = ["compact", self.generator.choice(self.table_names)]
        arguments = compaction if self.generator.random() < 0.4 else ["gc", "--retention", "0"]
        self.run_command("maintenance", arguments, command=arguments[0])


class ViewMaintainer(Client):
    """Keeps one materialized view per table complete, and sometimes drops one."""

    max_think_seconds = 1

    def run_step(self) -> None:
        name, query = self.generator.choice(list(workload.VIEWS.items()))
        name = f"{self.options.table_prefix}_{name}"
        arguments = ["materialized-view", "create", name, "--query", query.format(name)]
        operation, _ = self.run_command("maintenance", arguments, command="create_view")
        if operation.has_succeeded and self.generator.random() < 0.05:
            self.run_command("maintenance", ["materialized-view", "drop", name], command="drop_view")


class Reader(Client):
    """One session of a user of its own."""

    def __init__(self, options: RecordingOptions, index: int) -> None:
        super().__init__(options, index)
        _, token = self.create_token(self.name)
        self._session = self.enter_context(Session(self, token))

    def run_step(self) -> None:
        if self.generator.random() < 0.9:
            self._run_random_query()
            return
        begin_time = time.monotonic()
        self._session.connection.execute("BEGIN")
        for _ in range(3):
            if self._run_random_query(begin_time=begin_time).error:
                self._session.connection.execute("ROLLBACK")
                return
            time.sleep(self.generator.uniform(0, 1.5))
        self._session.connection.execute("COMMIT")

    def read_final_state(self) -> None:
        self._session.run_final_read("batch_totals")

    def _run_random_query(self, **request):
        # Half of the reads repeat a query and its upload, and so use the caches.
        parameter = self.generator.choice([0, self.generator.randrange(workload.PARAMETER_COUNT)])
        return self._session.run_query("read", self.generator.choice(list(workload.QUERIES)), parameter, **request)


class TemporaryUser(Client):
    """In each step, a new user runs a query that the readers also run, loses access, and repeats the query."""

    max_think_seconds = 2

    def run_step(self) -> None:
        token_id, token = self.create_token(os.urandom(8).hex())
        query_name = self.generator.choice(["large_upload", "local_join", "table_broadcast"])
        command, *table_names = self.generator.choice([["revoke"], ["ungrant", self.table_names[0]]])
        with Session(self, token) as session:
            session.run_query("read", query_name, is_first_of_user=True)
            self.run_command_with_retries("token_change", ["token", command, token_id, *table_names], command=command)
            time.sleep(TOKEN_PROPAGATION_SECONDS)
            session.run_query("unauthorized_read", query_name)


class Session(ExitStack):
    """A connection of the extension, whose reads are recorded under the name of `client`."""

    def __init__(self, client: Client, token: str) -> None:
        super().__init__()
        self.options, self.name, self.generator = client.options, client.name, client.generator
        endpoint = os.environ["SPLITPLAN_ENDPOINT"]
        self._proxies = []
        if self.options.should_count_socket_bytes:
            self._proxies = [self.enter_context(CountingProxy(address)) for address in endpoint.split(",")]
            endpoint = ",".join(proxy.endpoint for proxy in self._proxies)
        self._input_directory = self.enter_context(TemporaryDirectory())
        self._statement_names: dict[str, str] = {}
        self.connection = self.enter_context(connect_with_retries(endpoint, token))
        self.connection.execute(workload.LOCAL_TABLE_SQL)

    def run_query(self, kind, query_name, parameter=0, **request):
        query = {"query_name": query_name, "table_prefix": self.options.table_prefix, "parameter": parameter}
        sql = workload.set_up_query(**query, input_directory=self._input_directory)
        request |= query | {"is_prepared": self.generator.random() < 0.2}
        for proxy in self._proxies:
            proxy.reset_counters()
        with record_operation(self.options.history_path, kind, self.name, **request) as operation:
            try:
                statement = self._prepare_statement(sql) if request["is_prepared"] else sql
                operation.response = self._fetch_response(query_name, statement)
            except duckdb.Error as error:
                operation.error, operation.is_retryable = str(error), is_retryable(error)
        return operation

    def run_final_read(self, query_name: str) -> None:
        while self.run_query("final_read", query_name).is_retryable:
            time.sleep(RETRY_INTERVAL_SECONDS)

    def _prepare_statement(self, sql: str) -> str:
        """Prepares `sql` once per session, and returns the statement that executes it."""
        if sql not in self._statement_names:
            statement_name = f"statement_{len(self._statement_names)}"
            self.connection.execute(f"PREPARE {statement_name} AS {sql}")
            self._statement_names[sql] = statement_name
        return f"EXECUTE {self._statement_names[sql]}"

    def _fetch_response(self, query_name, statement):
        cursor = self.connection.execute(statement)
        result = QueryResult([(column[0], str(column[1])) for column in cursor.description], [])
        while rows := cursor.fetchmany(FETCH_ROW_COUNT):
            result.rows += rows
            if len(rows) == FETCH_ROW_COUNT and self.generator.random() < 0.02:
                time.sleep(self.generator.uniform(0, 3))  # Commits and collections pass the unfinished result's pin.
        statistics = get_last_query(self.connection)
        socket_bytes = sum(proxy.bytes_downloaded for proxy in self._proxies)
        return {
            **{name: statistics[name] for name in RECORDED_STATISTICS},
            "result": workload.summarize_result(query_name, result),
            "bytes_downloaded": socket_bytes if self._proxies else statistics["bytes_downloaded"],
            "download_bound": compute_download_bound(result),
        }


def is_retryable(error: duckdb.Error | str) -> bool:
    return " (retryable): " in str(error)


def connect_with_retries(endpoint: str, token: str) -> duckdb.DuckDBPyConnection:
    while True:
        try:
            return connect_warehouse(endpoint, token, uses_result_cache=True, threads=2)
        except duckdb.Error as error:
            if not is_retryable(error):
                raise
        time.sleep(RETRY_INTERVAL_SECONDS)
