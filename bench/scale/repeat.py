"""Times q07 against SPLITPLAN_ENDPOINT before and after a commit. Run it on one host, while bench.scale.write runs."""

import os
import time
from pathlib import Path

from bench.freight.workload import Request, list_queries
from bench.load_generator import Arrival, Response
from bench.scale.client import SAMPLED_ANALYST, get_token
from bench.scale.options import create_argument_parser, create_dataset
from bench.scale.records import Record, read_records
from bench.scale.session import RecordingSession
from bench.traffic_mix import MAX_STREAM_PLAN_COUNT
from harness.cluster import wait_until

PRINTED_FIELDS = ("snapshot_id", "result_cache_hit_count", "result_cache_miss_count", "cpu_microseconds", "error")
# The cluster is idle again this long after a commit.
COMMIT_SETTLE_SECONDS = 1


def measure_round(session: RecordingSession, request: Request, record_path: Path) -> None:
    def measure_request(variant: str, uses_result_cache: bool) -> Record:
        session.connection.execute(f"SET GLOBAL splitplan_result_cache = {uses_result_cache}")
        session.run_request(Response(Arrival(0, request, keeps_result=True), time.monotonic()))
        record = read_records(record_path.parent, record_path.name)[-1]
        latency_ms = 1000 * (record["end_time"] - record["start_time"])
        fields = [f"{name}={record[name]}" for name in PRINTED_FIELDS if name in record]
        print(f"{variant:<25}{latency_ms:7.1f} ms", *fields, flush=True)
        return record

    snapshot_id = measure_request("first run", True)["snapshot_id"]
    later_snapshots_sql = f"FROM splitplan_snapshots('wh') WHERE snapshot_id > {snapshot_id}"
    wait_until(lambda: session.connection.execute(later_snapshots_sql).fetchall())
    time.sleep(COMMIT_SETTLE_SECONDS)
    measure_request("repeat after a commit", True)
    measure_request("repeat without a commit", True)
    measure_request("cache off", False)


def main() -> None:
    parser = create_argument_parser(__doc__)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("phase_index", type=int, help="a number that no earlier phase has used")
    parser.add_argument("--round-count", type=int, default=5, help="each has a new user, who has nothing cached")
    options = parser.parse_args()
    dataset = create_dataset(options)
    query = next(query for query in list_queries() if query.name == "q07")
    request = Request(query, dataset.generate_route_plan(SAMPLED_ANALYST), Path())
    record_path = options.output_directory / f"{options.phase_index}.requests.jsonl"
    first_index = (options.phase_index + 1) * MAX_STREAM_PLAN_COUNT
    for index in range(first_index, first_index + options.round_count):
        token = get_token(dataset.directory, index)
        measure_round(
            RecordingSession(index, os.environ["SPLITPLAN_ENDPOINT"], token, record_path), request, record_path
        )


if __name__ == "__main__":
    main()
