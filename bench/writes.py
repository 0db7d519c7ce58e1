"""Times each kind of SQL write beside plain DuckDB on a database file, and checks that their results are equal."""

import argparse
import statistics
import tempfile
import time
from pathlib import Path

import duckdb
import psutil

from harness.cluster import LocalCluster, connect_plain_duckdb, get_last_query, run_cluster

ROWS = """
    SELECT range AS id, (hash(range) % 50_000)::INTEGER AS route_id,
        DATE '2026-01-01' + (range * 10 // {0})::INTEGER AS day, 'FX' || hash(range, 1) % 1_000_000_000 AS code,
        (hash(range, 2) % 100_000 / 100)::DECIMAL(9, 2) AS charge FROM range({0})"""
CREATE_SORTED = "CREATE OR REPLACE TABLE wh.sorted AS FROM wh.copy LIMIT 0"
SET_LAYOUT = "ALTER TABLE wh.sorted SET PARTITIONED BY (day); ALTER TABLE wh.sorted SET SORTED BY (route_id)"
CHECKSUM = "SELECT count(*), sum(hash(id, route_id, day, code, charge)) FROM wh.sorted"
STATEMENTS = {
    "CREATE TABLE AS, from a Parquet file": "CREATE OR REPLACE TABLE wh.source AS FROM '{directory}/rows.parquet'",
    "CREATE TABLE AS, from a table": "CREATE OR REPLACE TABLE wh.copy AS FROM wh.source",
    "INSERT of a table, sorted": "INSERT INTO wh.sorted FROM wh.copy ORDER BY day, route_id",
    "INSERT of one row": "INSERT INTO wh.sorted VALUES (-1, 1, '2026-01-10', 'FX0', 1)",
    "DELETE of one route": "DELETE FROM wh.sorted WHERE route_id = 7",
    "DELETE by 1,000 local ids": "DELETE FROM wh.sorted WHERE id IN (SELECT id + 1 FROM '{directory}/keys.parquet')",
    "UPDATE of one route": "UPDATE wh.sorted SET charge = charge + 1 WHERE route_id = 8",
    "MERGE of 1,000 local rows": "MERGE INTO wh.sorted USING '{directory}/keys.parquet' s USING (id) "
    "WHEN MATCHED THEN UPDATE WHEN NOT MATCHED THEN INSERT",
    "UPDATE of a tenth of the rows": "UPDATE wh.sorted SET charge = 0 WHERE id % 10 = 3",
    "Transaction of a DELETE and an INSERT": "BEGIN; DELETE FROM wh.sorted WHERE route_id = 9; "
    "INSERT INTO wh.sorted VALUES (-2, 9, '2026-01-10', 'FX0', 1); COMMIT",
    "ALTER TABLE": "ALTER TABLE wh.copy ADD COLUMN note VARCHAR",
    "DROP TABLE": "DROP TABLE wh.copy",
}


def get_cpu_seconds(processes: set[psutil.Process]) -> float:
    return sum(sum(process.cpu_times()[:2]) for process in processes)


def time_statement(connection: duckdb.DuckDBPyConnection, sql: str) -> tuple[float, list[tuple[object, ...]]]:
    start_time = time.perf_counter()
    rows = connection.execute(sql).fetchall()
    return time.perf_counter() - start_time, rows


def measure_writes(
    cluster: LocalCluster, directory: Path, row_count: int, repeat_count: int, thread_count: int
) -> None:
    roots = [psutil.Process(pid) for pid in cluster.list_pids()]
    processes = {psutil.Process(), *roots, *(child for root in roots for child in root.children(recursive=True))}
    client = cluster.connect_client(threads=thread_count)
    plain = connect_plain_duckdb(threads=thread_count)
    plain.execute(f"ATTACH '{directory}/plain_{row_count}.duckdb' AS wh")
    plain.execute(f"COPY ({ROWS.format(row_count)}) TO '{directory}/rows.parquet'")
    plain.execute(
        f"COPY (SELECT * REPLACE (id * {row_count // 900} AS id) FROM ({ROWS.format(1000)})) TO "
        f"'{directory}/keys.parquet'"
    )
    samples: dict[str, list[tuple[float, ...]]] = {name: [] for name in STATEMENTS}
    for _ in range(repeat_count):
        for name, template in STATEMENTS.items():
            sql = template.format(directory=directory)
            if name == "INSERT of a table, sorted":
                plain.execute(CREATE_SORTED)
                client.execute(f"{CREATE_SORTED}; {SET_LAYOUT}")
            start_cpu_seconds = get_cpu_seconds(processes)
            seconds, rows = time_statement(client, sql)
            cpu_seconds = get_cpu_seconds(processes) - start_cpu_seconds
            plain_seconds, expected_rows = time_statement(plain, sql)
            assert rows == expected_rows, f"{name} returned {rows}, expected {expected_rows}"
            samples[name].append((seconds, cpu_seconds, plain_seconds, get_last_query(client)["bytes_downloaded"]))
        assert client.execute(CHECKSUM).fetchall() == plain.execute(CHECKSUM).fetchall()
    print(f"\n| {row_count:,} rows | splitplan, ms | Slowest | CPU time | DuckDB, ms | Bytes downloaded |")
    for name, runs in samples.items():
        seconds, cpu_seconds, plain_seconds, byte_count = map(statistics.median, zip(*runs, strict=True))
        times = (seconds, max(runs)[0], cpu_seconds, plain_seconds)
        print(f"| {name} | {' | '.join(f'{1000 * value:,.0f}' for value in times)} | {byte_count:,.0f} |", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--row-counts", type=int, nargs="+", default=[10_000, 20_000_000])
    parser.add_argument("--repeat-count", type=int, default=3)
    parser.add_argument("--workers", type=int, default=4)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        settings_path = directory / "settings.json"
        settings_path.write_text('{"maintenance": {"is_disabled": true}}')
        options = ("--workers", arguments.workers, "--worker-threads", 1, "--worker-memory", "2GiB")
        with run_cluster(directory / "cluster", *options, "--settings", settings_path) as cluster:
            for row_count in arguments.row_counts:
                measure_writes(cluster, directory, row_count, arguments.repeat_count, arguments.workers)


if __name__ == "__main__":
    main()
