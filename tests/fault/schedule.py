"""Seeded schedules. A schedule is a sequence of rounds, whose faults run concurrently on different roles."""

import itertools
import random
from collections.abc import Iterator

from fault.injector import Fault
from fault.testbed import HOST_COUNTS, LEASE_TTL_SECONDS

COMMIT_STEPS = ("manifest", "swap", "record", "acknowledgement")
COLLECTION_STEPS = ("horizon", "listing", "writer_check", "marking", "deletion", "batch_expiry")
FAULT_POINTS = (
    *(f"commit.before_{step}" for step in COMMIT_STEPS),
    *("view.before_tasks", "view.before_commit"),
    *(f"collection.before_{step}" for step in COLLECTION_STEPS),
    *("compaction.before_rewrite", "compaction.before_commit", "replacement.before_commit", "pin.before_advance"),
    *("compaction.after_range", "compaction.before_warming"),
)
WORKER_FAULT_POINTS = ("merge.before_store", "merge.before_response")
HTTP_SETTINGS = ("rejected_request_percent", "rejected_response_percent", "truncated_response_percent")
DISK_ROLES = ("catalog", "object_store", "worker", "coordinator")

# Each entry has a name, a role and the arguments.
FAULT_TYPES = (
    *itertools.product(("kill_host", "terminate_host", "kill_role", "pause_host"), HOST_COUNTS),
    *itertools.product(["partition_host"], HOST_COUNTS, ("inbound", "outbound", "both")),
    *itertools.product(("crash_at_point", "stall_at_point"), ["coordinator"], FAULT_POINTS),
    *itertools.product(("crash_at_point", "stall_at_point"), ["worker"], WORKER_FAULT_POINTS),
    *itertools.product(("drop_catalog_reply", "drop_commit_reply", "kill_cluster"), ["coordinator"]),
    *itertools.product(("fill_disk", "erase_disk", "restore_old_disk"), DISK_ROLES),
    *itertools.product(["erase_disk_after_outage"], ("catalog", "object_store")),
    *itertools.product(["fill_disks_during_writes"], ["object_store"], (1, 2, 3)),
    *itertools.product(("erase_disks_in_turn", "restore_old_disks_in_turn"), ["object_store"]),
    *itertools.product(("corrupt_cache_files", "delete_cache_files"), ["worker"]),
    *itertools.product(("corrupt_segment", "delete_segment"), ["object_store"]),
    *itertools.product(("corrupt_view_segments", "delete_view_segments"), ["object_store"]),
    *itertools.product(["fail_http_requests"], ["object_store"], HTTP_SETTINGS),
    ("interrupt_streams", "load_balancer"),
    # etcd is linked statically, so the shim cannot change its clock.
    *itertools.product(["jump_clock"], ("object_store", "worker", "coordinator"), (-3600, 3600, 30 * 86400)),
)
MULTI_ROLE_FAULT_NAMES = ("kill_cluster", "drop_commit_reply", "corrupt_segment", "delete_segment")
MULTI_ROLE_FAULT_NAMES += ("corrupt_view_segments", "delete_view_segments")
# The longest outlasts leases and keepalive timeouts.
DURATION_WEIGHTS = {0.2: 6, 1: 8, 3: 4, LEASE_TTL_SECONDS + 6: 1}


def generate_schedule(seed: int, fault_types, fault_count: int, max_round_size: int) -> Iterator[list[Fault]]:
    """The numbers of faults of any two of `fault_types` differ by at most 1."""
    generator = random.Random(seed)
    shuffled_types = itertools.cycle(generator.sample(fault_types, len(fault_types)))
    durations = generator.choices(list(DURATION_WEIGHTS), list(DURATION_WEIGHTS.values()), k=fault_count)
    pending_faults = [
        Fault(name, role, tuple(arguments), duration_seconds, generator.getrandbits(32))
        for (name, role, *arguments), duration_seconds in zip(shuffled_types, durations, strict=False)
    ]
    while pending_faults:
        round_size = generator.randint(1, max_round_size)
        faults: list[Fault] = []
        for fault in pending_faults:
            if len(faults) < round_size and all(can_overlap(fault, other) for other in faults):
                faults.append(fault)
        pending_faults = [fault for fault in pending_faults if fault not in faults]
        yield faults


def can_overlap(first: Fault, second: Fault) -> bool:
    return first.role != second.role and {first.name, second.name}.isdisjoint(MULTI_ROLE_FAULT_NAMES)
