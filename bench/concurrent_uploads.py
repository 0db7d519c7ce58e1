"""Runs many queries at once in one session over a slow uplink: some with a new large upload, the others without."""

import argparse
import json
import statistics
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import duckdb

from harness.cluster import connect_warehouse, get_last_query, run_cluster
from harness.proxy import CountingProxy

SHORT_SQL = "SELECT count(*) FROM wh.facts WHERE id < 1000"
UPLOAD_SQL = "SELECT count(*) FROM wh.facts JOIN (SELECT hash(range + {}) AS id FROM range({})) USING (id)"


@dataclass
class Outcome:
    seconds: float
    retry_count: int = 0
    error: str = ""


def run_query(connection: duckdb.DuckDBPyConnection, sql: str) -> Outcome:
    start_time = time.monotonic()
    with connection.cursor() as cursor:
        try:
            cursor.execute(sql).fetchall()
        except duckdb.Error as error:
            return Outcome(time.monotonic() - start_time, error=str(error))
        return Outcome(time.monotonic() - start_time, get_last_query(cursor)["retry_count"])


def summarize_outcomes(outcomes: list[Outcome]) -> dict[str, object]:
    return {
        "query_count": len(outcomes),
        "median_seconds": round(statistics.median(outcome.seconds for outcome in outcomes), 3),
        "max_seconds": round(max(outcome.seconds for outcome in outcomes), 3),
        "retry_count": sum(outcome.retry_count for outcome in outcomes),
        "errors": [outcome.error for outcome in outcomes if outcome.error],
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--uplink-mbit", type=float, default=20)
    parser.add_argument("--upload-count", type=int, default=35)
    parser.add_argument("--upload-mb", type=float, default=2)
    options = parser.parse_args()
    key_count = int(options.upload_mb * 1e6 / 8)
    with tempfile.TemporaryDirectory() as directory, run_cluster(Path(directory), "--worker-threads", 2) as cluster:
        cluster.load_query("facts", "SELECT hash(range) AS id FROM range(2000000)", "--create")
        with (
            CountingProxy(cluster.endpoint, upload_bits_per_second=options.uplink_mbit * 1e6) as proxy,
            connect_warehouse(proxy.endpoint, cluster.token, threads=1) as connection,
            ThreadPoolExecutor(options.upload_count) as executor,
        ):
            uploads = [
                executor.submit(run_query, connection, UPLOAD_SQL.format(index * key_count, key_count))
                for index in range(options.upload_count)
            ]
            short_outcomes = []
            while not all(upload.done() for upload in uploads):
                short_outcomes.append(run_query(connection, SHORT_SQL))
                time.sleep(0.1)
            summary = {
                "uploads": summarize_outcomes([upload.result() for upload in uploads]),
                "short": summarize_outcomes(short_outcomes),
                "bytes_uploaded": proxy.bytes_uploaded,
                "connection_count": len(proxy.uploaded_streams),
            }
            print(json.dumps(summary))


if __name__ == "__main__":
    main()
