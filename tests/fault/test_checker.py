"""The checker accepts a correct history and reports each kind of violation."""

import math
from dataclasses import asdict, replace

import pytest

from fault import workload
from fault.checker import check_uploads, check_user_isolation, find_violations
from fault.history import Operation
from harness.results import QueryResult

COUNT_COLUMNS = [("order_count", "BIGINT"), ("event_count", "BIGINT")]


def make_write(start_time, snapshot_id, *batch_fields):
    batch = workload.Batch(*batch_fields)
    response = {"snapshot_id": snapshot_id, "row_count": batch.row_count}
    return Operation("write", "writer", asdict(batch), "", start_time, start_time + 1, response)


def make_read(start_time, snapshot_id, row_counts, kind="read", byte_count=100, **request):
    request |= {"query_name": "row_counts", "table_prefix": "t", "parameter": 0}
    result = workload.summarize_result("row_counts", QueryResult(COUNT_COLUMNS, [row_counts]))
    response = {"snapshot_id": snapshot_id, "result": result, "bytes_downloaded": byte_count, "download_bound": 100}
    return Operation(kind, "reader", request, "", start_time, start_time + 1, response)


def make_failure(error):
    return Operation("read", "reader", {}, "", 50, 51, error=error, is_retryable="retryable" in error)


def make_fault(start_time, name, role, duration_seconds=1, **request):
    request |= {"name": name, "role": role}
    return Operation("fault", "host", request, "", start_time, start_time + duration_seconds)


EXPIRED_READ = make_failure("SNAPSHOT_EXPIRED (retryable): ")


CORRECT_HISTORY = [
    make_write(0, 1, "t_orders", 1, 0, 10),
    make_write(10, 2, "t_events", 2, 0, 5),
    make_read(15, 3, (10, 5), begin_time=14),
    make_write(20, 4, "t_orders", 3, 1, 7, "shard = 0"),
    make_read(99, 4, (7, 5), "final_read"),
]
CASES = {
    "repeated_batch": ([make_write(30, 2, "t_events", 2, 0, 5)], set()),
    "concurrent_read": ([make_read(20.5, 3, (10, 5))], set()),
    "open_transaction": ([make_read(30, 3, (10, 5), begin_time=14)], set()),
    "retryable_error": ([make_failure("UNAVAILABLE (retryable): ")], set()),
    "injected_deletion": ([make_failure("OBJECT_NOT_FOUND: "), make_fault(50, "delete_segment", "")], set()),
    "expired_lease": ([EXPIRED_READ, make_fault(43, "pause_host", "catalog", 8)], set()),
    "expired_transaction": (
        [replace(EXPIRED_READ, request={"begin_time": 42}), make_fault(43, "kill_host", "coordinator")],
        set(),
    ),
    "pin_released_at_shutdown": ([EXPIRED_READ, make_fault(50, "terminate_host", "coordinator")], set()),
    "new_pin_lost_in_short_fault": ([EXPIRED_READ, make_fault(50, "pause_host", "catalog")], {"P5"}),
    "pin_lost_at_start_of_long_fault": ([EXPIRED_READ, make_fault(50, "pause_host", "catalog", 14)], {"P5"}),
    "pin_lost_far_below_ttl": (
        [EXPIRED_READ, make_fault(43, "pause_host", "catalog", 8, lease_ttl_seconds=60)],
        {"P5"},
    ),
    "pin_lost_in_clock_jump": ([EXPIRED_READ, make_fault(40, "jump_clock", "coordinator", 14)], {"P5"}),
    "pin_lost_in_stalled_collection": ([EXPIRED_READ, make_fault(40, "stall_at_point", "coordinator", 14)], {"P5"}),
    "pin_lost_with_damaged_segment": ([EXPIRED_READ, make_fault(40, "corrupt_segment", "object_store", 14)], {"P5"}),
    "stalled_compaction": ([replace(make_failure("merges are still due"), kind="compaction")], {"liveness"}),
    "batch_committed_twice": ([make_write(100, 5, "t_events", 2, 0, 5)], {"P1"}),
    "snapshot_id_reused": ([make_write(100, 5, "t_events", number, 0, 5) for number in (4, 5)], {"P1"}),
    "lost_write": ([make_read(99, 4, (7, 0), "final_read")], {"P1"}),
    "doubled_rows": ([make_read(30, 4, (7, 10))], {"P2"}),
    "partial_replacement": ([make_read(30, 4, (17, 5))], {"P2"}),
    "transaction_on_two_snapshots": ([make_read(30, 4, (7, 5), begin_time=14)], {"P2"}),
    "stale_read": ([make_read(30, 3, (10, 5))], {"P3"}),
    "stale_poll": ([make_read(30, 3, (10, 5), "poll")], {"P3"}),
    "wrong_poll": ([make_read(30, 4, (7, 10), "poll")], {"P2"}),
    "decreasing_snapshot_id": ([make_read(17, 2, (10, 5))], {"P3"}),
    "read_before_write": ([make_read(17, 4, (7, 5))], {"P3"}),
    "large_download": ([make_read(30, 4, (7, 5), byte_count=101)], {"P4"}),
    "internal_error": ([make_failure("INTERNAL: ")], {"P5"}),
    "collected_object": ([make_failure("OBJECT_NOT_FOUND: "), make_fault(40, "delete_segment", "")], {"P5"}),
    "lost_pin": ([make_failure("SNAPSHOT_EXPIRED (retryable): "), make_fault(50, "", "worker")], {"P5"}),
    "lost_pin_in_short_fault": (
        [make_failure("SNAPSHOT_EXPIRED (retryable): "), make_fault(50, "external", "", can_expire_pins=False)],
        {"P5"},
    ),
    "revoked_token": ([make_read(30, 4, (7, 5), "unauthorized_read")], {"access"}),
    "hang": ([replace(make_failure(""), end_time=math.inf)], {"liveness"}),
}


@pytest.mark.parametrize(("operations", "expected_promises"), CASES.values(), ids=CASES)
def test_checker_reports_violated_promises(operations, expected_promises):
    history = sorted(CORRECT_HISTORY + operations, key=lambda operation: operation.start_time)
    assert {violation.promise for violation in find_violations(history)} == expected_promises


@pytest.mark.parametrize(("excess_bytes", "expected_promises"), [(0, []), (1, ["P6"])])
def test_checker_bounds_the_upload_of_the_private_join(excess_bytes, expected_promises):
    response = {"bytes_uploaded": workload.MAX_PRIVATE_JOIN_UPLOAD_BYTES + excess_bytes}
    read = Operation("read", "reader", {"query_name": "private_join"}, "", 0, 1, response)
    assert [violation.promise for violation in check_uploads([read])] == expected_promises


@pytest.mark.parametrize(
    ("statistics", "expected_promises"),
    [
        ({}, []),
        ({"result_cache_hit_count": 1}, ["P6"]),
        ({"bytes_uploaded": 5000}, ["P6"]),
        ({"result_cache_hit_count": 1, "retry_count": 1}, []),
    ],
)
def test_checker_reports_reuse_of_another_users_data(statistics, expected_promises):
    response = {"retry_count": 0, "result_cache_hit_count": 0, "bytes_uploaded": 2 << 20} | statistics
    read = Operation("read", "user", {"query_name": "large_upload", "is_first_of_user": True}, "", 0, 1, response)
    assert [violation.promise for violation in check_user_isolation([read])] == expected_promises


def test_history_without_final_read_fails():
    assert [violation.promise for violation in find_violations(CORRECT_HISTORY[:-1])] == ["liveness"]
