# Checking the new scheduler, containment and corrections

The scheduler was rebuilt, queries began to read a published head, signals began to interrupt DuckDB, and merges, rollbacks,
`AT` clauses, backups and the query history were added. This is a check of the promises by a model that wrote none of that code.
All runs shared one machine of 32 cores with other work, at a load average of about 70 to 90. The commit is `0d870f8`, unless it is
the **later build**: `749a46d` with the `src/containment` part of `cf03d1c`.

## What the history checker does not check

| Promise | Not checked by `fault.checker` | Checked here |
|---|---|---|
| P1, P2, P5 | `--merge-on`, `table rollback`, `AT`, backups, schema changes | Yes; schema changes without faults |
| P1 | `fault.peak` runs no scrub (`scrubbed_bytes` is 0) | No |
| P4 | The freight queries of `fault.peak`; only the recorder's clients are bounded | No |
| P6 | The bucket, logs and query history. It checks upload sizes and cache hits. | Yes, without faults |
| P6 | Deletion after `upload_ttl_seconds` | No |
| P7 | Everything | CPU and idle memory; not peak memory or disk |

## Faults at peak

`python -m fault.peak DIR --worker-count 12`, with ten faults:

| | `--seed 44` | `--seed 45`, later build |
|---|---|---|
| Reads, polls and batches | 1,692, 6,188 and 422 | 2,128, 8,347 and 546 |
| Violations and errors in that history | 0 | 0 |
| Slowest read and write, s | 5.3 and 6.9 | 7.1 and 7.4 |
| Freight queries, none of which failed or was stale | 33,517 | 44,774 |
| Freight answers checked by totals, and whole; all correct | 31,192 and 179 | 41,647 and 240 |
| Slowest freight query, s | 37.9 | 87.4 |

The slowest query of the later build took over twice as long. `large_query_delay_factor` rose from 20 to 100 between the two, but the seed and the load also differ.

## Runaway queries

`fault.runaway` runs slow scalar functions, regular expressions, large lists and strings, recursive CTEs, cross joins and windows, three
at a time, on one worker with 2 threads and 1 GiB. Each is interrupted after 0.1 to 2 s or has a timeout of 1 s. Another user's queries run
beside them and are compared with plain DuckDB. After each round it measures the worker's anonymous memory, and its CPU time from 1 to 2 s
after the last query ended.

| Run | Runaway queries | Checked queries, all correct | Slowest checked query, s | Most idle CPU time, s |
|---|---|---|---|---|
| 37 kinds, one in each round | 222 | 426 | 0.9 | 0.02 |
| 37 kinds, mixed | 444 | 955 | 1.2 | 0.02 |
| 40 kinds, mixed, without the two below | 1,200 | 4,977 | 1.1 | 0.03 |
| 43 kinds, mixed, later build | 516 | 1,339 | 1.2 | 0.02 |

No worker exited and no query hung. **One violation of P7:** a cancelled `list_sort` or `list_grade_up` leaked about 25 MiB.

| Idle worker's anonymous memory, MiB; the limit is 1,024 | `0d870f8` | Later build |
|---|---|---|
| `list_sort` | 1,881 after 72 runs | 325 after 105 |
| `list_grade_up` | 2,809 after 105 runs | 365 after 105 |

These functions evaluate expressions of their own before they sort. Each nested expression cleared the record of the outer call's blocks,
so abandoning the sort freed only the later ones. `cf03d1c` keeps the record until the outermost expression returns.

The mixed run did not report the leak: its memory rose from 351 to about 720 MiB and stayed there for 12 rounds. A worker need not return free
memory below its limit, so only repeating one kind until it passes the limit separates a leak from that.

The fix frees the blocks of finished sibling calls too, which would be wrong for a lazily initialized static variable of 1 KiB or more.
`lazy_calls` puts ICU, JSON, regular expression and formatting calls under an abandoned one, and another user then calls them. 105 runs
showed no crash or wrong answer. That covers those functions only, and the other user may have initialized them first.

## Merges, rollbacks and backups

`fault.corrections` runs three writers on two tables, two readers, backups, compaction and `gc --retention 0`, while it kills and pauses
two workers and two coordinators, with a lease TTL of 5 s. It replays the acknowledged commits in a dictionary. Half of the reads are
`count`, `min` and `max`, and two thirds have an `AT` clause.

| | `--seed 2 --duration 300` | `--seed 3 --duration 200`, later build |
|---|---|---|
| Merges, replacements and rollbacks | 343, 137 and 82 | 198, 70 and 44 |
| Reads | 5,565 | 2,602 |
| Compactions and collections | 140 and 86 | 104 and 62 |
| Kills and pauses | 25 and 30 | 5 and 24 |
| Backups created, and restored into new clusters | 112 and 5 | 69 and 5 |
| Violations | 0 | 0 |

Removing one rollback or one merge from the model of seed 3 gave 4 and 53 violations. No rollback was retried in either run, so one with an unknown
outcome is unchecked. The catalog and the object store had no faults.

In seed 2, 3 of 1,906 reads of the head failed with the retryable `SCHEMA_CHANGED`, although no column changed. A rollback gives the table a new
id, which is the probable cause. P5 allows the error.

## Checks without faults

These used scripts that are not in the repository.

- **Key types.** 69 merges on composite keys of 13 types, with NaN, -0.0, infinite dates and strings of 300 bytes, between 36 rollbacks, 17 drops,
  15 added columns and 19 compactions. All 1,352 reads, half with `AT (VERSION)` and three quarters with `min` or `max`, equaled plain DuckDB's, ignoring the sign
  of zero and NaN. Seven types ended early because the script omitted `--allow-missing-columns`.
- **Parquet uploads.** Files of 8 KB, 10 MB and 19 MB were rewritten in place, through a memory mapping, with a restored modification time, by rename and
  by deletion, and a glob gained and lost a file. All 756 results, on an open connection, prepared and on a new instance, equaled plain DuckDB's.
- **Query history.** 22 queries with private values in files, `VALUES`, variables, macros, field names and error messages ran with and without
  `EXPLAIN ANALYZE`. No such value was in the bucket, the logs or an admin's history, and another user saw none of the 42 records.
