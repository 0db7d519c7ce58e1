# Timing in the Python tests added since c791aa3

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

## One race, found by reading

A test paused the catalog and waited for one coordinator to probe the other. A coordinator finds its peers by polling the catalog, so
one that had not yet read the other's registration would never probe. Only the duration of the fixture's load prevented that. We did
not observe the failure. The test now waits for a call between the two first. It fails if a failed peer probe counts as a success.

## Remaining dependence on timing

| Assumption | Margin |
|---|---|
| A node tries to create a thread while `pthread_create` fails | 10 to 124 attempts in the one-core runs; the test needs 1. |
| A prefetch precedes the next query at least once in 60 s | The first attempt succeeded in both observations on one core. |
| A load survives a paused object store for seven lease renewals, 28 s | From the source: the coordinator retries for 15 s, and the client then for 30 s. |

We wrongly suspected the encoded-upload test, because a large file is not cached within 20 ms of a change. Its 13 MB file is below
the 16 MiB up to which the version includes a checksum, so that rule does not apply.

`tune.maxpollevents` still has no test. Without it, [reads failed in only 3 of 7 saturated runs](object-store-overload.md), so a
behavioural test would not be deterministic.
