"""A client session that describes each request in a record, with the totals by which its answer is checked."""

import base64
import functools
import pickle
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from multiprocessing.synchronize import Event

import duckdb

from bench.adhoc.workload import AdhocQuery, AdhocRequest
from bench.freight.workload import Request as FreightRequest
from bench.load_generator import Arrival, Response
from bench.scale.proxy_process import start_session_proxy
from bench.scale.records import Record
from bench.workload import Query, Request
from harness.cluster import connect_warehouse, get_last_query
from harness.results import QueryResult, fetch_result

WATCHDOG_INTERVAL_SECONDS = 0.2
MAX_ERROR_LENGTH = 300
RECORDED_STATISTICS = (
    "query_id",
    "snapshot_id",
    "bytes_uploaded",
    "bytes_downloaded",
    "retry_count",
    "cpu_microseconds",
    "cache_miss_count",
    "result_cache_hit_count",
)
REGION_INDEX = "region[8:]::INTEGER"
# The index and the value of each total of a query's result. q06's distinct counts and medians have no additive total.
TOTAL_EXPRESSIONS = {
    "q01": (REGION_INDEX, "sum(shipment_count)"),
    "q02": (REGION_INDEX, "sum(late_count)"),
    "q03": ("0", "(100 * max(charge_usd))::BIGINT"),
    "q04": (REGION_INDEX, "count(*)"),
    "q05": (REGION_INDEX, "sum(idle_route_count)"),
    "q07": (REGION_INDEX, "coalesce(sum(shipment_count) FILTER (month >= DATE '2026-09-01'), 0)"),
    "q08": (REGION_INDEX, "sum(shipment_count)"),
    "q09": (REGION_INDEX, "sum(claim_count)"),
    "q10": ("0", "sum(shipment_count)"),
}


@dataclass(frozen=True)
class SessionArrival(Arrival):
    timeout_seconds: float = 600  # From the scheduled arrival.
    uses_result_cache: bool = False


def get_query_class(query: Query) -> str:
    if isinstance(query, AdhocQuery):
        return query.category
    return "short" if query.is_short else "long" if query.weight else "five-minute"


def get_analyst(request: Request) -> int:
    if isinstance(request, AdhocRequest):
        return request.analyst
    assert isinstance(request, FreightRequest)
    return int(request.route_plan_path.stem.rsplit("_", 1)[1])


def describe_request(request: Request) -> Record:
    """Returns what the check needs to create the request again."""
    record = {"query": request.query.name, "class": get_query_class(request.query), "analyst": get_analyst(request)}
    if isinstance(request, AdhocRequest):
        return record | {"seed": request.seed}
    assert isinstance(request, FreightRequest)
    return record | {"date_shift_days": request.date_shift_days}


def encode_result(result: QueryResult) -> str:
    return base64.b64encode(pickle.dumps(result)).decode()


def decode_result(text: str) -> QueryResult:
    result: QueryResult = pickle.loads(base64.b64decode(text))
    return result


class Watchdog:
    """Interrupts a process's requests at their deadlines, and all of them while `cancel_event` is set. Thread-safe."""

    def __init__(self, cancel_event: Event) -> None:
        self._cancel_event = cancel_event
        self._deadlines: dict[duckdb.DuckDBPyConnection, float] = {}
        self._lock = threading.Lock()
        threading.Thread(target=self._interrupt_requests, daemon=True).start()

    @contextmanager
    def watch_cursor(self, cursor: duckdb.DuckDBPyConnection, deadline: float) -> Iterator[None]:
        if self._cancel_event.is_set() or deadline < time.monotonic():
            raise duckdb.InterruptException("the client did not start the request")
        with self._lock:
            self._deadlines[cursor] = deadline
        try:
            yield
        finally:
            with self._lock:
                del self._deadlines[cursor]

    def _interrupt_requests(self) -> None:
        while True:
            time.sleep(WATCHDOG_INTERVAL_SECONDS)
            is_cancelled = self._cancel_event.is_set()
            with self._lock:
                for cursor, deadline in self._deadlines.items():
                    if is_cancelled or deadline < time.monotonic():
                        cursor.interrupt()


start_watchdog = functools.cache(Watchdog)


class RecordingSession:
    """Connects through its own proxy, which caps the uplink and counts the bytes on the socket.

    A request that `cancel_event` ends gets no record.
    """

    def __init__(self, endpoint: str, token: str, uses_views: bool, cancel_event: Event) -> None:
        self._proxy = start_session_proxy(endpoint)
        self._connection = connect_warehouse(self._proxy.get_endpoint(), token, threads=1)
        if not uses_views:
            self._connection.execute("SET GLOBAL splitplan_use_materialized_views = false")
        self._cancel_event = cancel_event
        self._watchdog = start_watchdog(cancel_event)

    def run_request(self, response: Response) -> None:
        arrival = response.arrival
        assert isinstance(arrival, SessionArrival)
        deadline = response.start_time + arrival.timeout_seconds
        with self._connection.cursor() as cursor:
            if arrival.uses_result_cache:
                cursor.execute("SET splitplan_result_cache = true")
            try:
                record = self._run_query(cursor, response, deadline)
            except duckdb.Error as error:
                response.end_time = time.monotonic()
                if self._cancel_event.is_set():
                    return
                is_timeout = response.end_time > deadline
                message = f"timeout_seconds={arrival.timeout_seconds} was exceeded" if is_timeout else str(error)
                record = {"error": message[:MAX_ERROR_LENGTH]}
        clock_offset = time.time() - time.monotonic()
        response.record = describe_request(arrival.request) | record
        response.record["start_time"] = round(response.start_time + clock_offset, 4)
        response.record["end_time"] = round(response.end_time + clock_offset, 4)
        response.record["socket_bytes"] = self._proxy.take_byte_counts()

    def _run_query(self, cursor: duckdb.DuckDBPyConnection, response: Response, deadline: float) -> Record:
        """A freight result can be large, so its latency ends when it is in a table and not in Python objects."""
        request, result = response.arrival.request, None
        with self._watchdog.watch_cursor(cursor, deadline):
            if isinstance(request, AdhocRequest):
                result = fetch_result(cursor, request.render_sql())
            else:
                cursor.execute(f"CREATE TEMPORARY TABLE result AS {request.render_sql()}")
            response.end_time = time.monotonic()
        statistics = get_last_query(cursor)
        record = {name: statistics[name] for name in RECORDED_STATISTICS}
        if expressions := TOTAL_EXPRESSIONS.get(request.query.name):
            record["totals"] = cursor.execute(f"SELECT {', '.join(expressions)} FROM result GROUP BY 1").fetchall()
        if response.arrival.keeps_result:
            record["result"] = encode_result(result or fetch_result(cursor, "FROM result"))
        return record
