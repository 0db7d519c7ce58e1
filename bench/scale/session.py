"""A client session that records each request, with the totals by which bench.scale.check verifies its answer."""

import pickle
import time
from pathlib import Path

import duckdb

from bench.freight.workload import Request
from bench.load_generator import Response
from bench.scale.proxy_process import start_session_proxy
from bench.scale.records import Record, append_record
from harness.cluster import connect_warehouse, get_last_query
from harness.results import fetch_result

RECORDED_STATISTICS = (
    "query_id",
    "snapshot_id",
    "bytes_uploaded",
    "bytes_downloaded",
    "retry_count",
    "cpu_microseconds",
    "cache_miss_count",
    "result_cache_hit_count",
    "result_cache_miss_count",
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


class RecordingSession:
    """Connects through its own proxy, which caps the uplink and counts the bytes on the socket."""

    def __init__(
        self, session_index: int, endpoint: str, token: str, record_path: Path, uses_views: bool = True
    ) -> None:
        self._session_index = session_index
        self._proxy = start_session_proxy(endpoint)
        self.connection = connect_warehouse(self._proxy.get_endpoint(), token, threads=1)
        if not uses_views:
            self.connection.execute("SET GLOBAL splitplan_use_materialized_views = false")
        self._record_path = record_path

    def run_request(self, response: Response) -> None:
        request = response.arrival.request
        assert isinstance(request, Request)
        record = {
            "phase": self._record_path.name.split(".")[0],
            "session": self._session_index,
            "query": request.query.name,
            "analyst": int(request.route_plan_path.stem.rsplit("_", 1)[1]),
            "date_shift_days": request.date_shift_days,
            "start_time": time.time() - (time.monotonic() - response.start_time),
        }
        with self.connection.cursor() as cursor:
            try:
                cursor.execute(f"CREATE TEMPORARY TABLE result AS {request.render_sql()}")
                record["end_time"] = time.time()
                record |= self._describe_result(cursor, response)
            except duckdb.Error as error:
                record |= {"end_time": time.time(), "error": str(error)}
        record["session_socket_bytes"] = self._proxy.get_byte_counts()
        append_record(self._record_path, record)

    def _describe_result(self, cursor: duckdb.DuckDBPyConnection, response: Response) -> Record:
        statistics = get_last_query(cursor)
        record = {name: statistics[name] for name in RECORDED_STATISTICS}
        if expressions := TOTAL_EXPRESSIONS.get(response.arrival.request.query.name):
            record["totals"] = cursor.execute(f"SELECT {', '.join(expressions)} FROM result GROUP BY 1").fetchall()
        if response.arrival.keeps_result:
            record["result_file"] = f"{self._session_index}-{time.time_ns()}.pickle"
            result = fetch_result(cursor, "FROM result")
            self._record_path.with_name(record["result_file"]).write_bytes(pickle.dumps(result))
        return record
