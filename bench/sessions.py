"""The load generator's client sessions, for the cluster and for the peer."""

import time

from bench.load_generator import Response
from bench.peer.duckdb_peer import PeerConnection
from harness.cluster import connect_warehouse, get_last_query
from harness.results import fetch_result

# With more threads, DuckDB's Python module polls for their tasks, which wastes the cores that all sessions share.
CLIENT_THREAD_COUNT = 1


class ClusterSession:
    """One analyst: a DuckDB instance with the extension, its own token and its own connection to the cluster."""

    def __init__(self, endpoint: str, token: str, uses_result_cache: bool = False) -> None:
        self._connection = connect_warehouse(
            endpoint, token, uses_result_cache=uses_result_cache, threads=CLIENT_THREAD_COUNT
        )

    def run_request(self, response: Response) -> None:
        with self._connection.cursor() as cursor:
            result = fetch_result(cursor, response.arrival.request.render_sql())
            response.end_time = time.monotonic()
            statistics = get_last_query(cursor)
        response.result = result if response.arrival.keeps_result else None
        response.snapshot_id = statistics["snapshot_id"]
        response.bytes_uploaded = statistics["bytes_uploaded"]
        response.bytes_downloaded = statistics["bytes_downloaded"]
        response.retry_count = statistics["retry_count"]
        response.task_cpu_ms = statistics["cpu_microseconds"] / 1000


class PeerSession:
    """The plans are already tables in the peer, so it neither parses nor receives them while it is timed."""

    def __init__(self, port: int) -> None:
        self._port = port
        self._idle_connections: list[PeerConnection] = []

    def run_request(self, response: Response) -> None:
        try:
            connection = self._idle_connections.pop()
        except IndexError:
            connection = PeerConnection(self._port)
        connection.run_sql(response.arrival.request.render_sql(use_tables=True))
        response.end_time = time.monotonic()
        self._idle_connections.append(connection)
