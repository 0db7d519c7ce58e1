"""Checks each operation of a history against promises P1 to P6. Exits with status 1 if any is violated."""

import argparse
import bisect
import itertools
import json
import re
import sys
from collections import Counter, defaultdict, deque
from collections.abc import Iterator
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any, NamedTuple

from fault import workload
from fault.history import Operation, read_history
from fault.testbed import LEASE_TTL_SECONDS
from harness.cluster import connect_plain_duckdb
from harness.results import fetch_result

OPERATION_TIMEOUT_SECONDS = 180
# A lease that was not renewed during a fault can expire until the node has reconnected.
RECONNECT_SECONDS = 10
OBJECT_FAULT_NAMES = ("corrupt_segment", "delete_segment")
# No renewal depends on segments, on a wall clock or on a thread that commits, compacts or collects.
PIN_INDEPENDENT_FAULT_NAMES = (*OBJECT_FAULT_NAMES, "corrupt_view_segments", "delete_view_segments", "jump_clock")
PIN_INDEPENDENT_FAULT_NAMES += ("stall_at_point",)
LARGE_UPLOAD_BYTES = 1 << 20
READ_KINDS = ("read", "poll", "final_read")
CLIENT_KINDS = ("write", *READ_KINDS, "maintenance", "token_change")


class Violation(NamedTuple):
    promise: str
    message: str
    operation: Operation | None = None


def list_successes(history: list[Operation], *kinds: str) -> list[Operation]:
    return [operation for operation in history if operation.kind in kinds and operation.has_succeeded]


def get_snapshot_id(operation: Operation) -> int:
    return operation.response["snapshot_id"]


def get_begin_time(read: Operation) -> float:
    return read.request.get("begin_time", read.start_time)


def get_error_code(operation: Operation) -> str:
    return parse_error_code(operation.error)


def parse_error_code(error: str) -> str:
    match = re.search(r"\b([A-Z_]{6,})( \(retryable\))?: ", error)
    return match[1] if match else "UNCLASSIFIED"


def map_commits(history: list[Operation]) -> dict[workload.Batch, int]:
    """Returns the lowest snapshot id with which each batch was acknowledged, in commit order."""
    commits: dict[workload.Batch, int] = {}
    for write in sorted(list_successes(history, "write"), key=get_snapshot_id):
        commits.setdefault(workload.Batch(**write.request), get_snapshot_id(write))
    return commits


def check_acknowledgements(history: list[Operation]) -> Iterator[Violation]:
    commits = map_commits(history)
    batch_counts = Counter(commits.values())
    for write in list_successes(history, "write"):
        batch = workload.Batch(**write.request)
        if get_snapshot_id(write) != commits[batch]:
            yield Violation("P1", f"the batch was also committed as snapshot_id={commits[batch]}", write)
        if batch_counts[commits[batch]] > 1:
            yield Violation("P1", "another batch was acknowledged with the same snapshot_id", write)
        if write.response["row_count"] != batch.row_count:
            yield Violation("P1", f"expected row_count={batch.row_count}", write)


def check_results(history: list[Operation]) -> Iterator[Violation]:
    """Replays each batch once, in commit order, and runs each query at the snapshot that it reported."""
    pending_commits = deque(map_commits(history).items())
    expected_results = {}
    with connect_plain_duckdb(threads=1) as connection, TemporaryDirectory() as input_directory:
        connection.execute(f"ATTACH ':memory:' AS wh; {workload.LOCAL_TABLE_SQL}")
        for table_name in {batch.table_name for batch, _ in pending_commits}:
            empty_batch = workload.Batch(table_name, batch_number=0, shard=0, row_count=0)
            connection.execute(f"CREATE TABLE wh.{table_name} AS {empty_batch.format_rows_query()}")
        for read in sorted(list_successes(history, *READ_KINDS), key=get_snapshot_id):
            while pending_commits and pending_commits[0][1] <= get_snapshot_id(read):
                apply_batch(connection, pending_commits.popleft()[0])
                expected_results.clear()
            query = tuple(read.request[name] for name in ("query_name", "table_prefix", "parameter"))
            if query not in expected_results:
                result = fetch_result(connection, workload.set_up_query(*query, input_directory))
                expected_results[query] = workload.summarize_result(read.request["query_name"], result)
            if read.response["result"] != expected_results[query]:
                promise = "P1" if read.kind == "final_read" else "P2"
                yield Violation(promise, f"expected {expected_results[query]}", read)


def apply_batch(connection, batch: workload.Batch) -> None:
    table = f"wh.{batch.table_name}"
    if batch.replace_where:  # Rows removed by DELETE would stay in memory and slow every later scan.
        connection.execute(f"CREATE OR REPLACE TABLE {table} AS FROM {table} WHERE ({batch.replace_where}) IS NOT TRUE")
    connection.execute(f"INSERT INTO {table} {batch.format_rows_query()}")


def check_transactions(history: list[Operation]) -> Iterator[Violation]:
    snapshot_ids = {}
    for read in list_successes(history, "read"):
        snapshot_id = snapshot_ids.setdefault((read.process, get_begin_time(read)), get_snapshot_id(read))
        if snapshot_id != get_snapshot_id(read):
            yield Violation("P2", f"the transaction began at snapshot_id={snapshot_id}", read)


def check_real_time_order(history: list[Operation]) -> Iterator[Violation]:
    """No operation precedes a snapshot that any client had observed when it began. That implies monotonic sessions."""
    operations = sorted(list_successes(history, "write", *READ_KINDS), key=lambda operation: operation.end_time)
    end_times = [operation.end_time for operation in operations]
    highest_ids = list(itertools.accumulate(map(get_snapshot_id, operations), max, initial=0))
    for read in list_successes(history, *READ_KINDS):
        highest_id = highest_ids[bisect.bisect_left(end_times, get_begin_time(read))]
        if get_snapshot_id(read) < highest_id:
            yield Violation("P3", f"snapshot_id={highest_id} was observed before the read began", read)
    commits = map_commits(history)
    for write in (operation for operation in history if operation.kind == "write"):
        snapshot_id = commits.pop(workload.Batch(**write.request), None)  # None after the batch's first attempt.
        if snapshot_id is not None and snapshot_id <= highest_ids[bisect.bisect_left(end_times, write.start_time)]:
            yield Violation("P3", f"snapshot_id={snapshot_id} existed before the batch was first sent", write)


def check_downloads(history: list[Operation]) -> Iterator[Violation]:
    for read in list_successes(history, *READ_KINDS):
        download_bound = read.response["download_bound"]
        if read.request["query_name"] == "reduced_upload":
            download_bound += 2 * workload.MAX_INTERMEDIATE_RESULT_BYTES
        if read.response["bytes_downloaded"] > download_bound:
            yield Violation("P4", "bytes_downloaded exceeds download_bound", read)


def check_uploads(history: list[Operation]) -> Iterator[Violation]:
    for read in list_successes(history, "read"):
        is_private = read.request["query_name"] == "private_join"
        if is_private and read.response["bytes_uploaded"] > workload.MAX_PRIVATE_JOIN_UPLOAD_BYTES:
            yield Violation("P6", "bytes_uploaded is large enough to hold the values of a private column", read)


def check_user_isolation(history: list[Operation]) -> Iterator[Violation]:
    for read in list_successes(history, "unauthorized_read"):
        yield Violation("access", "the read succeeded after its token was revoked or lost a grant", read)
    for read in list_successes(history, "read"):
        # A restarted query can find its own upload and task outputs.
        if not read.request.get("is_first_of_user") or read.response["retry_count"] > 0:
            continue
        if read.response["result_cache_hit_count"] > 0:
            yield Violation("P6", "a user's first query used cached task outputs", read)
        if read.request["query_name"] == "large_upload" and read.response["bytes_uploaded"] <= LARGE_UPLOAD_BYTES:
            yield Violation("P6", "a user's first query did not send its upload", read)


def can_expire_pin(fault: Operation, operation: Operation) -> bool:
    """Returns whether `fault` explains the SNAPSHOT_EXPIRED of `operation`."""
    request = fault.request
    if "can_expire_pins" in request:
        return request["can_expire_pins"]
    if request["role"] == "worker" or request["name"] in PIN_INDEPENDENT_FAULT_NAMES:
        return False
    if request["role"] == "coordinator" and request["name"].startswith("terminate"):
        return True  # A coordinator releases its pin at shutdown.
    ttl_seconds = request.get("lease_ttl_seconds", LEASE_TTL_SECONDS)
    # The operation's own pin lasts for a TTL. The coordinator's pin is older, but only a long outage expires it.
    outage_seconds = min(fault.end_time, operation.end_time) - fault.start_time
    return operation.end_time - get_begin_time(operation) >= ttl_seconds or outage_seconds >= ttl_seconds / 3


def check_errors(history: list[Operation]) -> Iterator[Violation]:
    faults = [operation for operation in history if operation.kind == "fault"]

    def list_faults(start_time: float, end_time: float) -> list[Operation]:
        return [fault for fault in faults if fault.start_time <= end_time and fault.end_time >= start_time]

    for operation in history:
        if operation.kind not in CLIENT_KINDS or not operation.error:
            continue
        error_code = get_error_code(operation)
        if error_code in ("OBJECT_NOT_FOUND", "CORRUPT_OBJECT"):
            concurrent_faults = list_faults(operation.start_time, operation.end_time)
            if not any(fault.request["name"] in OBJECT_FAULT_NAMES for fault in concurrent_faults):
                yield Violation("P5", "no fault deleted or corrupted an object", operation)
        elif error_code == "SNAPSHOT_EXPIRED":
            recent_faults = list_faults(get_begin_time(operation) - RECONNECT_SECONDS, operation.end_time)
            if not any(can_expire_pin(fault, operation) for fault in recent_faults):
                yield Violation("P5", "no fault prevented the renewal of the pin", operation)
        elif not operation.is_retryable:
            yield Violation("P5", "the error is not retryable", operation)


def check_liveness(history: list[Operation]) -> Iterator[Violation]:
    for operation in history:
        if operation.kind == "crash":
            yield Violation("liveness", "a process failed", operation)
        elif operation.kind in CLIENT_KINDS and operation.end_time - operation.start_time > OPERATION_TIMEOUT_SECONDS:
            yield Violation("liveness", f"no response within {OPERATION_TIMEOUT_SECONDS} s", operation)
    if all(read.request["query_name"] in workload.LEDGER_QUERIES for read in list_successes(history, "final_read")):
        yield Violation("liveness", "no final read succeeded, so durability is unchecked")


def check_scrub(history: list[Operation]) -> Iterator[Violation]:
    for scrub in list_successes(history, "scrub"):
        if scrub.response["damaged_object_count"] > 0:
            yield Violation("P1", "objects of the last snapshot are missing or corrupt", scrub)


def check_compaction(history: list[Operation]) -> Iterator[Violation]:
    for operation in history:
        if operation.kind == "compaction" and not operation.has_succeeded:
            yield Violation("liveness", "background compaction did not finish after the last fault", operation)


def find_violations(history: list[Operation]) -> list[Violation]:
    checks = (check_acknowledgements, check_results, check_transactions, check_real_time_order)
    checks += (check_downloads, check_uploads, check_user_isolation, check_errors, check_liveness, check_scrub)
    checks += (check_compaction,)
    return [violation for check in checks for violation in check(history)]


def sum_counters(history: list[Operation]) -> Counter[str]:
    """Adds the last sample of each server process. Increments between that sample and a kill are missing."""
    samples = {pid: counters for item in list_successes(history, "metrics") for pid, counters in item.response.items()}
    return sum(map(Counter, samples.values()), Counter())


def summarize_history(history: list[Operation]) -> dict[str, Any]:
    operations = defaultdict(list)
    for operation in history:
        operations[operation.kind].append(operation)
    summary: dict[str, Any] = {
        kind: {
            "count": len(operations[kind]),
            "errors": Counter(get_error_code(operation) for operation in operations[kind] if operation.error),
            "max_seconds": round(max((item.end_time - item.start_time for item in operations[kind]), default=0), 1),
        }
        for kind in CLIENT_KINDS
    }
    reads = list_successes(history, "read")
    large_uploads = [read for read in reads if read.response["bytes_uploaded"] > LARGE_UPLOAD_BYTES]
    return summary | {
        "faults": Counter(fault.request["name"] for fault in list_successes(history, "fault")),
        "untriggered_fault_count": sum(bool(fault.error) for fault in operations["fault"]),
        "server_counters": sum_counters(history),
        "scrubbed_bytes": sum(scrub.response["byte_count"] for scrub in list_successes(history, "scrub")),
        "batch_count": len(map_commits(history)),
        "retried_read_count": sum(read.response["retry_count"] > 0 for read in reads),
        "cached_read_count": sum(read.response["result_cache_hit_count"] > 0 for read in reads),
        "view_read_count": sum(bool(read.response.get("materialized_views")) for read in reads),
        "upload_strategies": Counter(read.response["upload_strategy"] or "none" for read in reads),
        "unauthorized_read_errors": Counter(map(get_error_code, operations["unauthorized_read"])),
        "large_upload_count": len(large_uploads),
        "transactional_large_upload_count": sum("begin_time" in read.request for read in large_uploads),
        "compacted_table_count": len(list_successes(history, "compaction")),
        "deleted_object_count": sum(item.response.get("deleted_object_count", 0) for item in operations["maintenance"]),
    }


def print_report(history_path: Path) -> int:
    """Prints violations to stderr and a JSON summary to stdout. Returns the exit status."""
    history = read_history(history_path)
    violations = find_violations(history)
    for violation in violations:
        print(*violation, sep=": ", file=sys.stderr)
    violation_counts = Counter(violation.promise for violation in violations)
    print(json.dumps({"violations": violation_counts, **summarize_history(history)}))
    return 1 if violations else 0


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("history_path", type=Path)
    sys.exit(print_report(parser.parse_args().history_path))
