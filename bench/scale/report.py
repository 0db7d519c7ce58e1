"""Prints the latency, throughput, bytes and resource use of one recorded phase."""

import argparse
from pathlib import Path

from bench.scale.export_profiles import PROFILES_FILE_SUFFIX
from harness.cluster import connect_plain_duckdb, quote_literal

REQUEST_COLUMNS = {
    **dict.fromkeys(["query", "query_id", "error"], "VARCHAR"),
    **dict.fromkeys(["start_time", "end_time"], "DOUBLE"),
    **dict.fromkeys(["session", "retry_count", "bytes_uploaded", "bytes_downloaded"], "BIGINT"),
    **dict.fromkeys(["cpu_microseconds", "cache_miss_count"], "BIGINT"),
    "session_socket_bytes": "BIGINT[]",
}
LATENCIES = """count(*) AS request_count, count(error) AS error_count, count_if(retry_count > 0) AS retried_count,
    round(quantile_disc(latency_ms, 0.5)) AS p50_ms, round(quantile_disc(latency_ms, 0.99)) AS p99_ms,
    round(max(latency_ms)) AS max_ms"""
REPORTS = [
    f"""SELECT class, query, {LATENCIES},
               (avg(cpu_microseconds) / 1000)::BIGINT AS cpu_ms, count_if(cache_miss_count > 0) AS cold_count,
               avg(bytes_uploaded)::BIGINT AS bytes_up, avg(bytes_downloaded)::BIGINT AS bytes_down
        FROM requests, bounds WHERE start_time BETWEEN first_time AND last_time
        GROUP BY GROUPING SETS ((class), (class, query)) ORDER BY query, class""",
    """SELECT window_index, round(last_time - first_time, 1) AS seconds,
              round(count_if(error IS NULL AND end_time BETWEEN first_time AND last_time) / seconds, 1) AS per_second,
              round(sum(greatest(0, least(end_time, last_time) - greatest(start_time, first_time))) / seconds)
                  AS mean_in_flight,
              quantile_disc(round(latency_ms), [0.5, 0.99])
                  FILTER (class = 'short' AND start_time BETWEEN first_time AND last_time) AS short_p50_p99_ms
       FROM requests, windows GROUP BY window_index, seconds ORDER BY window_index""",
    """SELECT count(*) AS session_count, sum(request_count) AS request_count,
              round(max(end_time) - min(start_time), 1) AS seconds,
              sum(bytes[1]) AS socket_bytes_up, sum(bytes[2]) AS socket_bytes_down,
              round(socket_bytes_up / seconds / 125000, 2) AS mbit_s_up,
              round(socket_bytes_down / seconds / 125000, 2) AS mbit_s_down
       FROM (SELECT count(*) AS request_count, min(start_time) AS start_time, max(end_time) AS end_time,
                    max(session_socket_bytes) AS bytes FROM requests GROUP BY session)""",
    """SELECT role, count(*) AS process_count, round(avg(cores), 2) AS mean_cores, round(min(cores), 2) AS min_cores,
              round(max(cores), 2) AS max_cores, round(avg(COLUMNS('^host_')), 2),
              round(sum(COLUMNS('_per_second$')), 1),
              max(COLUMNS('resident_mib|thread_count|connection_count'))
       FROM (SELECT role, (max(cpu_seconds) - min(cpu_seconds)) / (max(time) - min(time)) AS cores,
                    regr_slope(host_idle_seconds, time) AS host_idle_cores,
                    regr_slope(host_steal_seconds, time) AS host_steal_cores,
                    regr_slope(disk_bytes, time) / 1e6 AS disk_mb_per_second,
                    regr_slope(file_bytes, time) / 1e6 AS file_mb_per_second,
                    regr_slope(read_call_count, time) AS read_calls_per_second,
                    max(COLUMNS('resident_mib|thread_count|connection_count'))
             FROM samples, bounds WHERE time BETWEEN first_time AND last_time
             GROUP BY role, name, pid HAVING count(*) > 1)
       GROUP BY role ORDER BY role""",
    "SELECT count(*) AS error_count, min(error) AS example FROM requests WHERE error IS NOT NULL GROUP BY error[:40]",
]
# The columns after latency_ms add up to it. client_ms includes the network.
CRITICAL_PATH_REPORT = r"""
    SELECT class, query, count(*) AS profile_count, round(avg(latency_ms)) AS latency_ms,
           round(avg(client_ms)) AS client_ms, round(avg(COLUMNS('(.*)_microseconds')) / 1000) AS "\1_ms"
    FROM (SELECT class, query, latency_ms, latency_ms - duration_microseconds / 1000 AS client_ms, unnest(critical_path)
          FROM requests JOIN profiles USING (query_id), bounds WHERE start_time BETWEEN first_time AND last_time)
    GROUP BY ROLLUP (class, query) ORDER BY query, class"""


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("record_directory", type=Path, help="holds the output directories of all hosts")
    parser.add_argument("phase_index", type=int)
    parser.add_argument("--begin", type=float, default=0, help="seconds to omit at the start of the phase")
    parser.add_argument("--end", type=float, default=1e9, help="seconds after the start at which the report ends")
    parser.add_argument("--window-count", type=int, default=1, help="equal parts with a throughput of their own")
    parser.add_argument("--fault-times", type=float, nargs="*", default=[], help="Unix times; reports the next 10 s")
    options = parser.parse_args()
    request_files = quote_literal(options.record_directory / "**" / f"{options.phase_index}.requests.jsonl")
    connection = connect_plain_duckdb().execute(f"""
        CREATE TABLE requests AS
        SELECT *, if(error IS NULL, 1000 * (end_time - start_time), 'infinity') AS latency_ms,
               CASE WHEN query > 'q10' THEN 'five-minute' WHEN query <= 'q06' THEN 'short' ELSE 'long' END AS class
        FROM read_json({request_files}, columns = {REQUEST_COLUMNS});
        CREATE TABLE bounds AS
        SELECT min(start_time) + {options.begin} AS first_time,
               least(max(start_time), min(start_time) + {options.end}) AS last_time FROM requests;
        CREATE TABLE windows AS
        SELECT window_index, bounds.first_time + window_index * seconds AS first_time,
               bounds.first_time + (window_index + 1) * seconds AS last_time
        FROM (SELECT first_time, (last_time - first_time) / {options.window_count} AS seconds FROM bounds) bounds,
             range({options.window_count}) indexes(window_index);
        CREATE VIEW samples AS FROM {quote_literal(options.record_directory / "**" / "processes.jsonl")}""")
    fault_report = f"""
        SELECT fault_time, {LATENCIES} FROM requests, unnest({options.fault_times}::DOUBLE[]) faults(fault_time)
        WHERE class = 'short' AND end_time > fault_time AND start_time < fault_time + 10 GROUP BY ALL ORDER BY ALL"""
    reports = [*REPORTS, fault_report]
    if paths := ", ".join(map(quote_literal, options.record_directory.rglob(f"*{PROFILES_FILE_SUFFIX}"))):
        connection.execute(f"CREATE VIEW profiles AS SELECT DISTINCT ON (query_id) * FROM read_parquet([{paths}])")
        reports.append(CRITICAL_PATH_REPORT)
    for sql in reports:
        if rows := connection.execute(sql).fetchall():
            for row in [[column[0] for column in connection.description], *rows, []]:
                print(*row, sep="\t")


if __name__ == "__main__":
    main()
