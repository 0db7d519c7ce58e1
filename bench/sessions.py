"""The load generator's client sessions, for the cluster and for the peer."""

import threading
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import contextmanager

import duckdb

from bench.load_generator import Response
from bench.peer.duckdb_peer import PeerConnection
from bench.workload import Request
from harness.cluster import connect_warehouse, get_last_query
from harness.results import fetch_result

# With more threads, DuckDB's Python module polls for their tasks, which wastes the cores that all sessions share.
CLIENT_THREAD_COUNT = 1
RESUBMISSION_DELAY_SECONDS = 1
OUTCOME_LENGTH = 80


@contextmanager
def interrupt_after(connection: duckdb.DuckDBPyConnection, timeout_seconds: float | None) -> Iterator[None]:
    timer = threading.Timer(timeout_seconds or threading.TIMEOUT_MAX, connection.interrupt)
    timer.start()
    try:
        yield
    finally:
        timer.cancel()


class ClusterSession:
    """One analyst: a DuckDB instance with the extension, its own token and its own connection to the cluster."""

    def __init__(
        self, endpoint: str, token: str, uses_result_cache: bool = False, timeout_seconds: float | None = None
    ) -> None:
        self._timeout_seconds = timeout_seconds
        self._connection = connect_warehouse(
            endpoint, token, uses_result_cache=uses_result_cache, threads=CLIENT_THREAD_COUNT
        )

    def run_request(self, response: Response) -> None:
        with self._connection.cursor() as cursor:
            with interrupt_after(cursor, self._timeout_seconds):
                result = fetch_result(cursor, response.arrival.request.render_sql())
                response.end_time = time.monotonic()
            statistics = get_last_query(cursor)
        response.result = result if response.arrival.keeps_result else None
        response.snapshot_id = statistics["snapshot_id"]
        response.bytes_uploaded = statistics["bytes_uploaded"]
        response.bytes_downloaded = statistics["bytes_downloaded"]
        response.retry_count = statistics["retry_count"]
        response.task_cpu_ms = statistics["cpu_microseconds"] / 1000


@contextmanager
def repeat_requests(connections: list[duckdb.DuckDBPyConnection], requests: list[Request]) -> Iterator[Counter[str]]:
    """Repeats each request on its own connection until the exit cancels it. Yields the count of each outcome."""
    outcomes: Counter[str] = Counter()
    stop_event = threading.Event()

    def repeat_request(connection: duckdb.DuckDBPyConnection, request: Request) -> None:
        while not stop_event.wait(RESUBMISSION_DELAY_SECONDS):
            try:
                connection.execute(request.render_sql()).fetchall()
                outcome = "finished"
            except duckdb.Error as error:
                outcome = str(error)[:OUTCOME_LENGTH]
            outcomes[f"{request.query.name}: {outcome}"] += 1

    with ThreadPoolExecutor(len(requests) or 1) as executor:
        futures = [executor.submit(repeat_request, *pair) for pair in zip(connections, requests, strict=True)]
        try:
            yield outcomes
        finally:
            stop_event.set()
            while wait(futures, RESUBMISSION_DELAY_SECONDS).not_done:
                for connection in connections:
                    connection.interrupt()


class PeerSession:
    """The local files are already tables in the peer, so it neither parses nor receives them while it is timed."""

    def __init__(self, port: int) -> None:
        self._port = port
        self._idle_connections: list[PeerConnection] = []

    def run_request(self, response: Response) -> None:
        try:
            connection = self._idle_connections.pop()
        except IndexError:
            connection = PeerConnection(self._port)
        request = response.arrival.request
        connection.run_sql(request.render_sql(use_tables=True), request.query.is_short)
        response.end_time = time.monotonic()
        self._idle_connections.append(connection)
