# Flaky Python tests

## Timing in the tests added since c791aa3

After [a flaky unit test](flaky-tests.md), we read these tests for dependence on timing and order, and repeated them at 96b628f
on a shared machine. No run failed. A slow disk was not simulated. So few runs cannot exclude a failure rate of several percent.

| Tests | Condition | Passed runs |
|---|---|---|
| All 895 outside `tests/unit`, except `test_installation.py` | 24 cores, sampled load averages of 30 and 107 | 3 |
| `test_thread_limit.py` | 24 shared cores | 12 |
| `test_catalog_partition.py`, `test_client_connections.py` | 24 shared cores | 10 |
| `test_thread_limit.py` | One core, shared with three busy loops | 8 |
| `test_catalog_partition.py`, `test_client_connections.py` | The same | 6 |
| Shuffled joins, prefetch, keepalives, encoded uploads, lease renewals, interrupts | The same | 1 |

### One race, found by reading

A test paused the catalog and waited for one coordinator to probe the other. A coordinator finds its peers by polling the catalog, so
one that had not yet read the other's registration would never probe. Only the duration of the fixture's load prevented that. We did
not observe the failure. The test now waits for a call between the two first. It fails if a failed peer probe counts as a success.

### Remaining dependence on timing

| Assumption | Margin |
|---|---|
| A node tries to create a thread while `pthread_create` fails | 10 to 124 attempts in the one-core runs; the test needs 1. |
| A prefetch precedes the next query at least once in 60 s | The first attempt succeeded in both observations on one core. |
| A load survives a paused object store for seven lease renewals, 28 s | From the source: the coordinator retries for 15 s, and the client then for 30 s. |

We wrongly suspected the encoded-upload test, because a large file is not cached within 20 ms of a change. Its 13 MB file is below
the 16 MiB up to which the version includes a checksum, so that rule does not apply.

`tune.maxpollevents` still has no test. Without it, [reads failed in only 3 of 7 saturated runs](object-store-overload.md), so a
behavioural test would not be deterministic.

## Random placement in the relay retry test

`test_retries_behind_a_paused_worker_are_counted_by_cause` timed out once in CI. It paused `worker-5` and repeated a query until a
`*_STALLED` retry was counted. The audit above missed it because it looked only at timing.

Placement hashes random object keys, so a given worker of 16 owns none of 64 row groups with probability (15/16)^64 = 1.6%. A
coordinator draws four relay columns from its address, which has a random port, so the worker is never a relay with probability
(3/4)^4 = 32%. In 0.5% of clusters both hold and no query calls the worker. Both draws are fixed for a cluster, so the test's loop
could not help. That this happened in CI is an inference: we have no cluster logs of that run.

We reloaded the table until some worker was in that state, and paused that one: the old test timed out with no retry. The new test
pauses a worker that the preceding query called. On the same cluster it passed 40 of 40 runs, half of them right after the test that
kills a worker. An independent check compared both versions on mutated sources, with a 15 s timeout:

| Mutation | Clusters | Old test fails | New test fails |
|---|---|---|---|
| `FindStall` never reports a stall | 3 | 3 | 3 |
| Each retry is counted twice | 3 | 3 | 3 |
| A relay never reports a stalled worker | 6 | 5 | 4 |
| `STRAGGLER` retries are not counted | 6 | 2 | 1 |

In the last two rows, either version's outcome depends on whether the paused worker is a relay.

Wrong guesses:

- The partial-result cache answers the repeated query. It has no hits for this query.
- `STRAGGLER` hedges precede the stall. When we paused each worker in turn, 3 of 16 pauses caused such hedges, always together with a
  `RELAY_STALLED` retry.
- A resumed worker stays unresponsive. After those pauses, every worker with row groups received tasks again.

## Other random inputs

We read every Python test at b798aaf for dependence on keys, ports, pids, placement, dates and earlier tests. None of the following
had failed a run, and the rates are estimates.

| Fault in the tests | Rate per run of the suite | Change |
|---|---|---|
| The harness polled a dead process by its pid. Threads share the 32,768 ids, which wrapped every 19 s under load. With a forced reuse, `kill_process` timed out and `is_process_runnable` returned true. `SIGCONT` could also reach another test's paused process. | 2e-5 if init reaps every 2 s, as ours does; 2e-3 if it reaps at once | Compare start times. |
| `os.path.realpath` raises if `/proc/PID/fd/N` closes between its `lstat` and its `readlink`, and a test waited for exactly that close. With a close every 2 ms, 113 of 50,000 listings raised. | 1e-4 | `list_open_paths`, with which none raised |
| A test bound the ports of its stopped cluster, which a starting cluster could have just reserved. Not reproduced. | 1e-4 | Take the reservation while binding. |

These values vary between fresh clusters, and their tests are unchanged. The machine's load average was 40 to 135.

| Value | Runs | Range | Required |
|---|---|---|---|
| Tasks of a shuffle join through relays | 25 | 59 to 64 | At least 48 |
| Connections between workers | 25 | 87 to 112 | At most 160 |
| Stolen tasks | 25 | 10 to 25 | At least 3 |
| MB received by a reader that pauses or leaves | 25 | 10.7 to 17.4 | Under 42.7 |
| Rows scanned for a join under `LIMIT` | 25 | 5,151 to 6,168 | Under 2,000,000 |
| Free MB after the disk cache is refilled | 25 | 17.9 to 22.6 | Under 33.6 |
| Objects collected in the mixed fault schedule | 12 | 148 to 408 | At least 1 |
| Largest download in a fault schedule, as a share of its bound | 24 | Up to 21% | At most 100% |
| Slowest operation in a fault schedule | 24 | Up to 19 s | At most 180 s |

In plain DuckDB, none of the 105 retail and 94 placement queries changed its result in eight shuffles of the remote rows. The fuzzer's
seven seeds gave the same outcome counts in three runs with a reference timeout of 20 s. No reference query took over 1.6 s, so a
faster machine runs no query that ours skips. Two concurrent deployments share a subnet with probability 1.5e-5.

### Unresolved: the peak memory of a worker

`test_worker_memory.py` allows a worker with `memory_limit_bytes` of 512 MiB to reach 683 MiB of anonymous memory. In eight runs of
the module, the 16 workers peaked at 544 to 635 MiB. We repeated its join alone on new workers with empty caches:

| Workers, alternating | Runs | Higher peak of the two, MiB | Mean | Standard deviation | Mean duration, s |
|---|---|---|---|---|---|
| Unchanged | 64 | 529 to 615 | 564 | 23 | 16.4 |
| `MALLOC_ARENA_MAX=8` | 32 | 506 to 589 | 538 | 22 | 16.0 |

The peak is a plateau of several seconds. The probability that the join exceeds the bound is 1e-7 for a normal fit and 8e-4 for a
Gumbel fit, and these samples cannot distinguish the two. The arena limit lowers the latter to 1e-4, but it is
[suspected of slowing capped workers](cold-and-capped-caches.md). The bound stands for the machine's memory, so we did not raise it.
