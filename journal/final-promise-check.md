# Checking the promises after the speed and scale work

## Problem

The 1,011-fault campaign in [fault-harness.md](fault-harness.md) preceded the partial-result cache, relays, value summaries,
the group table, shuffle join filters, composite key indexes, result pins and the second connection for large uploads. A
model that wrote none of that code listed the documented promises and checked them again.

Rerunning the recorder would have shown little. With default settings its two tables of 100,000 rows are never shuffled
and occupy a few workers. Its one upload was small and constant, it did not check P6, and during external faults it
accepted every `SNAPSHOT_EXPIRED`.

## Promises and their evidence

*History* is a rule of `tests/fault/checker.py`. *Tried* means run as a user on a local cluster for this entry. Files are
under `tests/`, without their `test_` prefix; they were matched to promises by their tests' names.

| Source | Promise | Evidence |
|---|---|---|
| P1 | An acknowledged write survives any crash | History: the final read; `storage`, `deployment`; [power-loss.md](power-loss.md) |
| P1 | A repeated batch applies once; other content under its id is refused | History: one snapshot per batch; `loading`; tried |
| P2 | Values, types, NULLs and order equal plain DuckDB's on one snapshot, with retries | History: replay; `fuzzer`, `retail_queries`, `freight` |
| P2 | A `BEGIN` block reads one snapshot | History; `extension` |
| P3 | Snapshots never decrease, and include every acknowledged commit | History: real-time order over all clients |
| P4 | Download of at most 2F + 64 KiB | History, on the socket; `retail_queries`, `fuzzer` |
| P4 | Its exceptions: client-only functions and large inputs | `placement`, `downloads`. Not under faults. |
| P5 | A fault costs time or gives a retryable error | History: error codes, 180 s timeout |
| P5 | A pin lasts until its query ends or its lease expires | History, with zero retention; `result_pins`; tried with a killed client |
| P5 | A missing or corrupt object is an error | History, with damaged segments |
| P6 | Only values that a remote operator needs are sent, and `EXPLAIN` lists them | History: upload size; `uploaded_bytes`; tried |
| P6 | They never reach the object store, the logs or another user | `untrusted_requests`, `launcher`, `result_cache`; tried |
| P6 | They leave caches and spill files after a stated time | `untrusted_requests`, `result_cache`; tried for uploads. The 30 minutes after a coordinator's loss were not tried. |
| README | The commands for a user's own files | Tried |
| README | `make demo`, `make test`; the speed figures | CI runs the tests; [benchmarks.md](../docs/benchmarks.md). None was run for this entry. |
| sql | SQL cannot modify the warehouse; `keys_only` and the size settings refuse a query | `extension`, `placement`, `limits`; tried |
| sql | Time travel; rebinding after a schema change; prepared statements pin afresh; round trips | `extension`; time travel and round trips tried |
| sql, execution | Losing a worker never reaches the client | `fault/test_schedules.py`; history with relays; `execution`, `relays` |
| sql, execution | A result resumes on another coordinator or fails with `UNIT_LOST` | History; `execution` |
| sql, execution | Backpressure, cancellation and `OVERLOADED` | `downloads`, `execution`, `terminal` |
| result-cache | A cached output never changes a result | History; `result_cache`, `fuzzer` |
| file-cache | An edit invalidates an entry; private permissions | `FileCacheTest`; tried with equal size and modification time |
| csv-files | Each listed file is read correctly, or its error names an option | `saved_files` |
| loading | A load commits all rows exactly or none; exit statuses | History; `loading`, `InputTest`; refusals tried |
| loading | `--replace-where` is atomic and serializable, and leaves old snapshots unchanged | History; `storage`; tried |
| maintenance | Compaction and collection can be interrupted or run twice at once | History, at 14 fault points; `storage` |
| maintenance | Restore recovers every acknowledged commit and refuses a current catalog | `storage`, `fault/test_stale_replicas.py`; the refusal tried |
| deployment | A member with an old or empty disk catches up before it votes | History; `catalog_members`, `deployment` |
| security | Roles, grants, revocation, TLS and untrusted plans | `tokens`, `deployment`, `untrusted_requests`; roles and grants tried |
| install | A client of another protocol gets `VERSION_MISMATCH` | `untrusted_requests`; **failed when tried**, see below |
| install, python | Relocatable packages; profiles have mode 0600; data frames | `installation`, `python`; profiles tried |
| limits | Input beyond a limit is refused, and other queries continue | `limits`, `worker_memory`; four refusals tried |
| local-cluster, monitoring | `up` restarts only what is missing; metrics | `launcher`; tried |
| sql | `sql -c` works offline until it needs the warehouse; a large upload delays no other query | `sql_command`, `client_connections` |
| workers | Small queries overtake large ones, which still progress; users share fairly | `RunQueueTest`, with a simulated clock |
| workers | The disk cache shrinks for spills; operators spill within the memory limit | `full_disk`, `worker_memory` |
| key-sets | Only an unfiltered broadcast is shared between users | History |
| execution | With relays, a worker calls only its group and column | `relays` |
| deployment | A change that would lose data is refused; a bundle holds only its roles' secrets | `cluster_file`, `deployment` |
| deployment, monitoring | Clients leave a paused coordinator | `deployment`; history. No test asserts the stated seconds. |
| maintenance | Another coordinator takes over; `files` lists exactly the table's rows | `storage`. No test asserts the 20 s. |
| maintenance | A batch id is kept for 7 days | `GarbageCollectorTest` |
| maintenance | The recovery of a full catalog | **None**, as that page says |
| storage-format | Later releases open format version 1 | `storage` |
| sql | A local call such as `->>` fails a query only if the cluster uses its value, and uploads only opaque ids | `local_evaluation`, `fallible_expressions`; **failed when tried**, see the [third](#third-check-after-96b628f) and [fifth](#fifth-check-after-masking-enum-labels) checks |
| sql | That error names the function but not the value | Tried. No test asserts the message. |
| sql | A client-only function guards a later cast of a string; only matching and invalid rows are downloaded | `local_evaluation`; tried |
| sql | A prepared statement keeps its settings, and uses no strategy for large inputs after one has changed | `local_evaluation`, which asserts the result but not the absence of a strategy |
| CHANGELOG | A plan omits the labels of a `PIVOT` in a CTE, and of an `ENUM` that is cast to text | `uploaded_bytes` |
| guarantees | After the catalog restarts with old disks, a cached head is verified in a new Raft term or after 1 s without a read, and otherwise within 2 s | The three `CatalogRestoreTest.CachedHeadIsVerified*` tests. No test asserts the 2 s. |
| sql | An `ENUM` sends only the labels of uploaded rows and of literals | `uploaded_bytes`; tried. Not under faults. |
| sql | A cast or function that needs all labels shows `Labels Sent`, and `keys_only` refuses it | `uploaded_bytes`; tried. No test covers `INSERT` or `from_json`. |
| sql | The type names of `SUMMARIZE`, and a constant from a local subquery, stay on the client | `uploaded_bytes`; tried |
| CHANGELOG | A local call keeps its guard above an outer join | `local_evaluation`, `fallible_expressions`; tried |
| CHANGELOG | A failing `TRY` crashes no process, changes no input column and deletes no wrong row | `local_evaluation`, `loading`; tried |
| loading | `latin-1` is a synonym of `windows-1252` | `InputTest` loads text with each name, but does not compare them. |

## Changes to the recorder

A third table has 400,000 rows in 64 partitions, and seven queries are new. Half of the reads draw a parameter that changes
their upload; the others repeat across appends, replacements and compactions. Some sessions stall in the middle of a result.

A query that is meant for a fast path may not take it, so each was confirmed with default settings:

| Path | Confirmed by |
|---|---|
| Value summaries, group table, shuffle join filter | Their functions in a `perf` profile of workers |
| Relays | `RelayTasks` calls in a worker's metrics, with 50 workers |
| Partial-result cache; uploads over 1 MiB, also in a `BEGIN` block | Counts in the checker's summary |
| The P6 rule can fail | Computing on the private column uploads 525,751 bytes; the bound is 256,000 |

The index that the composite key join used was not confirmed. The first group table query had a string key, and a commit
of the same hour returned those to DuckDB; it now has integer keys. No mechanism was removed to test the new queries.

## Results on one machine

| Run | Faults | Reads | With a retry | With a cache hit | Large uploads (in a block) | Violations |
|---|---|---|---|---|---|---|
| bd44791, seed 1 | 15 | 419 | 12 | 195 | 18 (4) | 0 |
| bd44791, seed 2, relays, one worker at a time | 14 | 235 | 27 | 60 | 8 (1) | 0 |
| bd44791, 50 workers, default settings | 5 | 410 | 4 | 171 | 19 (4) | 0 |
| 3c801dc, seed 3, relays | 54 | 770 | 13 | 235 | 31 (6) | 0 |

308 further queries applied the new operators to extreme values of 16 columns: the ends of the integer types, NaN, -0.0,
infinite dates, NUL bytes and all-NULL columns. They ran with relays and forced shuffles, and again after an append and after
a deletion. All 924 results equalled plain DuckDB's, and 725 used the cache. That script is not committed.

For P6, marked keys and labels went through joins and a failing cast, with debug logging and a TTL of 5 s. The upload's
spill file was closed within 9 s, no file under the cluster's directory then contained a marker, and the next query had to
upload again. The search would not find compressed text.

## Defects found

- The batch format gained delta coding while the protocol version stayed 1. An older extension passed the handshake, answered
  some queries, and failed on others with `INVALID_BATCH: unknown stream mode=3`. The test sends a made-up version, so it
  cannot notice a missing increment. The version is now 2.
- `limits.md` said that nothing limits intermediate results on disk, `sql.md` omitted the second round trip of a large
  upload, and `guarantees.md` omitted half of P6.

## Replaced fault tests

| Test | Change | Verdict |
|---|---|---|
| `test_shuffle_counts_each_row_once_after_a_worker_is_lost` | The fault fires at `shuffle.before_result` | As strict: same SQL, data and assertions, and every repeat must be exact. The loss is now certain to hit consumed output. It tests one moment instead of a random one; the `random_shuffle` histories cover the others. |
| `test_streamed_result_resumes_on_another_coordinator` | Waits for the query's listing | As strict; the wait precedes the fault. |
| `test_query_restarts_after_its_connection_fails` | The proxy drops at the same byte count, synchronously | Stricter: the drop is always within the upload. |
| `test_concurrent_clients_survive_worker_kills` | The first restart waits for a retry | As strict. The first outage is longer, and the second worker still restarts at once. |
| `test_restore_rebuilds_lost_catalog` | Runs `cluster up` again to read the endpoint | As strict for the data. That call would also restart a coordinator that exited after the first `cluster up` saw it answer. |
| `SeededFaultTest.DeliversEachRowExactlyOnce` | Shares its body with a relay variant | The same seeds, order of draws and assertions. |
| `test_hot_columns_are_cached_on_a_second_worker` | Allows one copy per hedge | As strict without a hedge. With one, the hedge's copy satisfies it, so it can then pass without the warmer. It injects no fault. |

## On separate machines

The first run, on 40 workers with 778 reads, found 11 violations of P5, all with one cause. The workers' disks had filled,
which was not a planned fault, and `std::filesystem` threw when a rewrite created its directory. That became `INTERNAL`, so
5 writes and 6 compactions failed without a retry. Directory creation now uses the same error codes as other system calls.

The repeat, on 4 workers with 1,347 reads, filled one worker's disk on purpose. That worker answered 50 rewrites with `UNAVAILABLE`, and no operation failed.
Its freight traffic had no error either, but two of three client hosts completed nothing for 40 to 50 s during the faults,
while the recorder's slowest read took 13 s. We did not find the cause, and did not check that traffic's answers.

The third run (`docs/guarantees.md`) used the extended recorder and found no violation. Every client host completed queries
in every 10 s of the faults. Three source changes followed it: the limit on shuffle partitions, the refusal of two-digit years
in `load`, and the shell's exit after a large query.

## Second check, after 824e0f1

Another model compared the list with the design and the documentation. P1 to P6 were complete, but every recorded session
used the root token and local tables. No history could show reuse between users, a stale grant or a stale file cache, and the
runner's settings allowed only tiny broadcasts.

| Promise or fast path | Added to the recorder | With the mechanism broken, in 60 s |
|---|---|---|
| Users share only broadcasts of whole columns | A user per session; whole, filtered and private broadcasts of the same columns | Keyed by table alone: 79 violations of P2 |
| Uploads and cached outputs belong to one user | A new user's first query must miss both | The result cache's key without the user: 3 of P6 |
| A token change applies within 2 s, also to cached results | That user repeats the query after losing access | A token cache that is never cleared: 10 |
| Shared catalog reads and queued commits keep P3 | A read after each acknowledgement | A head reused for 250 ms: 164 of P3, half from those reads. For 50 ms: **none** |
| The file cache never changes a result | A CSV file rewritten with the same size and inode | Not tried |
| The calls for a large input read one snapshot | 25 MB of keys, which take `local_join`; the other strategies are not recorded | Not tried |
| Each execution of a prepared statement is fresh | A fifth of the reads | Not tried |
| Row group statistics decide filters and months | A timestamp column and `monthly_totals` | Not tried |

The history cannot show staleness that is shorter than the exit of `splitplan load` or the gap between two reads.

| Run on one machine | Faults | Reads | Batches | Violations |
|---|---|---|---|---|
| Runner, seed 5, `--default-settings` | 10 | 300 | 59 | 0 |
| Runner, seed 7, `--relays` | 45 | 944 | 155 | 0 |
| Recorder, 40 workers, 3 coordinators, default settings | 6 | 1,752 | 454 | 0 |
| Recorder, 6 workers, 3 coordinators, `row_cost_factor` 2,000 | 6 | 1,253 | 246 | 0 |

Cached outputs are merged only above 48 tasks. The 40-worker run had no merge, and the last run 267.

The first run reported three wrong reads, which were the checker's defect: it memoized expected results by SQL text, which
does not change when the CSV file does.

One limit of P4 was undocumented. A query that sends nothing downloaded 85 bytes of keepalive replies per 15 s without TLS.
With TLS framing, that would reach 64 KiB after about 80 minutes.

## Closing three gaps of the recorder

With default settings, the recorder reached neither relays nor merged cache outputs, and missed a head that was 50 ms stale.
Each row is one run with default settings, on a machine with a load average of 70 to 300.

| Defect put into the source | Change to the recorder | Before | After |
|---|---|---|---|
| A relay's merge omits one of three or more inputs | `--relays --default-settings` starts 52 workers | None, on 3 workers | 16 of P2 in 293 reads and 401 polls |
| A cache merge omits one output of each group of three or more | The poller's table, on 3 workers | None | 358 of P2 and 1 of P1 |
| A coordinator reuses a head for 50 ms, unless the session has seen a later one | The poller, on 3 coordinators for 60 s | None | 4 of P3, of which 3 were polls |

A read after `splitplan load` exits is too late for short staleness. But P3's rule needs no acknowledgement: once any read has
returned a snapshot, every later read must include it. The poller therefore reads throughout each commit.

Two first attempts found nothing:

- One thread that alternated between sessions needs two reads within the stale period, and a read took 30 to 50 ms on that machine.
  With a thread per session, one suffices. Staleness below one read's latency, 25 ms in the last row, remains invisible.
- A table that started empty had no merge after 50 appends. The cache key includes the row count rounded to a power of 2, so the
  entry restarted at each doubling. The table now starts with 3,000 rows.

## A peak run on one machine

`fault.peak` runs the freight traffic and its answer check beside the recorder. Its first two rehearsals did not end in time. In the
second, the busiest session completed none of its 74 q08 queries in 480 s, while the other 8,545 queries finished. Each q08 uploads
about 9 MB, and there are only 31 distinct uploads. They shared the session's 20 Mbit/s link equally, so none was complete and cached before the next ones
started.

A session now sends its large uploads one at a time (cd9a4cb). All of the following ran on one machine, at a load average of 160
to 300. The last check on separate machines remains the one at c791aa3.

| Commit, workers, rows | Freight queries | Failed | Slowest, s | Reads and polls | Violations |
|---|---|---|---|---|---|
| 79573eb, 8, 10 million | 23,249 | 50 with `WORKERS_CRASHED` | 276 | 2,132 and 7,203 | 0 |
| 08c4bfd, 12, 20 million | 12,487 | 0 | 276 | 1,599 and 4,891 | 0 |
| 08c4bfd, 52, 20 million | 11,703 | 0 | 304 | 1,646 and 4,304 | 0 |
| 08c4bfd, 8, 10 million, with the busiest session's proxy in its own process | 22,617 | 0 | 62 | Not checked | Not checked |

Every checked freight answer of the first three runs was correct, but each run exceeded the limit of 180 s, which we left unchanged.
We first blamed the 20 Mbit/s link. The busiest session used only 3.6 to 4.7 of them, and an upload took 36 to 125 s while its
other queries ran, but 6 s afterwards. Its proxy is a set of threads in the Python process that also runs a fifth of all queries.
The last row moved only that proxy, with a patch that was not committed because it lost the socket byte counts. Since 55dd6c6, every proxy runs
[outside the client processes](#proxies-in-separate-processes). Earlier runs of `bench.scale.client` can overstate q08's latency. The same effect probably
contributed to the rehearsals' result, so the gain of the upload queue was not isolated.

The fuzzer's seeds 52000 to 52023 gave no mismatch at 08c4bfd: 18,073 results equaled plain DuckDB's, 8 equaled only unoptimized
DuckDB's, and 292 were skipped. Reading the source changes since ada6220 found no defect. Two uncommitted
scripts compared the riskiest with plain DuckDB: 936 shuffled joins with transferred key ranges, and 180 queries on stored uploads
across file edits and new DuckDB instances. None differed.

## Proxies in separate processes

55dd6c6 gives each client process a second process for its sessions' proxies. We repeated each of the two failed runs once, with the
same source (08c4bfd), seeds, workload, faults and limit. They ran concurrently on 24 cores of one machine, at a load average of 78 to
359 with a median of about 300. Both exited with status 0.

| Seed, workers | Freight queries | Failed | Slowest q08 and other query, s | Reads and polls | Violations |
|---|---|---|---|---|---|
| 2, 12 | 16,157 | 0 | 86 and 11 | 1,379 and 4,124 | 0 |
| 3, 52 | 16,510 | 0 | 85 and 14 | 1,483 and 3,963 | 0 |

Every checked freight answer was correct. The closed loop completed 29% and 41% more queries than in the failed runs, probably because
a waiting q08 holds one of its 150 slots; the machine's other load also differed. The busiest session uploaded 8.1 and 6.6 Mbit/s on
average, and 15 in its best 20 s interval. The cap alone therefore may not explain the remaining 86 s, which we did not break down.

| Seed | Batches | Slowest read and write, s | Relay calls and cache merges, at least | Freight answers checked by totals, and whole |
|---|---|---|---|---|
| 2 | 301 | 8.4 and 6.3 | 0 and 10 | 15,037 and 99 |
| 3 | 299 | 6.9 and 6.9 | 96,611 and 14 | 15,358 and 99 |

Another model checked that the test is as strict as before:

| Property | Check | Result |
|---|---|---|
| Uplink cap | Two sessions in one proxy process, each with two connections that send 5 MB | 19.7 to 19.9 Mbit/s per session |
| Byte counts | The same transfer | Exact in both directions |
| Workload | Both runs' records against the seeded requests, by session, query and date shift | Equal |
| No leaked process | A client process that exits, one that is killed, and the 48 proxy processes of the runs | All ended; those of the runs before their PID namespace did |
| A proxy's failure fails the run | One proxy process killed under `bench.scale.client` | **Exit status 0, and no recorded error** |

In the last case, reading the byte counts raised an exception before the request was recorded, and the client ignored the load generator's
errors. It now exits with status 1 in that case. This fix followed the two runs, whose records were complete.

## Third check, after 96b628f

A model that wrote none of the changes since 96b628f checked them, on one machine.

### Probe queries

An uncommitted script combined 21 local expressions with 20 query shapes, and added uses of `error()` and casts after a Python UDF.
It ran each of the 485 queries in plain DuckDB and on clusters of the old and the new source, with and without `keys_only`. It compared
results, errors, refusals, downloads and the number of columns uploaded as values. 158 also ran on a larger Parquet input, where 20 took
a strategy for large inputs, the same as before. The changes to prepared statements, `SwapHead` and the cached head were read, not probed.

| Finding | Outcome |
|---|---|
| `upper(v)` above `j ->> 'n' AS v` returned NULL for malformed JSON, where DuckDB and the old source fail. | [Fixed](independent-sql-check.md#second-check-the-code-after-c791aa3) in c6a024e. The fuzzer had passed on the defective source. |
| After that fix, with 122 further queries of the class: an inherited check ignores a `CASE` or `TRY` that stayed above an outer join (4 queries). | The old source also fails. Fixed later, in e4723bc. |
| An error on a row that `ORDER BY ... LIMIT` drops is no longer raised, although DuckDB raises it (1 query). | As documented: the cluster does not use that value. |
| A cast that is written before its guarding UDF fails, although DuckDB returned rows (1 query). | The old source also fails, and `docs/limits.md` covers it. |

Of the final 607 queries, 84 that differed from DuckDB on the old source now agree with it.

### Peak runs and the fuzzer

Both `fault.peak` runs passed at c6a024e. They shared 24 cores of one machine with each other, the fuzzer and other work,
at a median load average of about 150 and a maximum of 399.

| | `--seed 12 --worker-count 12` | `--seed 13 --worker-count 52`, with relays |
|---|---|---|
| Reads, polls and batches | 1,183, 2,911 and 231 | 1,295, 3,025 and 244 |
| Violations and errors in that history | 0 | 0 |
| Slowest read and write, s | 8.9 and 12.1 | 9.7 and 13.1 |
| Relay calls and cache merges, at least | 0 and 8 | 61,780 and 10 |
| Freight queries, none of which failed or was stale | 10,472 | 10,033 |
| Freight answers checked by totals, and whole, warm-up included; all correct | 9,748 and 68 | 9,340 and 59 |
| Slowest q08 and slowest other freight query, s; the limit is 180 | 92 and 15 | 73 and 19 |

At c6a024e, `python -m fuzzer.runner --first-seed 54000 --seed-count 24 --query-count 400 --process-count 8` found no mismatch:
18,141 results equaled plain DuckDB's and 5 equaled only unoptimized DuckDB's. It skipped 295 because DuckDB failed or timed out, and
1 because DuckDB's result depended on its threads or join operator.

The same commands had also passed on the source of 2c5e063, before that fix:

| Seed, workers | Freight queries | Failed | Slowest, s | Reads and polls | Violations |
|---|---|---|---|---|---|
| 12, 12 | 11,238 | 0 | 91 | 1,344 and 3,225 | 0 |
| 13, 52 | 11,182 | 0 | 96 | 1,391 and 3,394 | 0 |

### Tests changed to remove races

A verdict without a mutation comes from reading the change.

| Test | Change | Verdict | Mutations that it detects |
|---|---|---|---|
| Storage fixture | No background tasks by default | As strict. The three tests of concurrent nodes keep them on their peers. | No periodic pin advance: `SnapshotOfAnotherCoordinatorIsKeptUntilReleased` |
| Storage fixture | Retries at shutdown | No assertion changed. Only tests with real coordinators now run the default, a single attempt. | |
| `CatalogRestoreTest` | The second node starts later; two more assertions and two new tests | Stricter | No check of the Raft term; none of the read gap (5 of 5 runs each) |
| `ConcurrentReadersWritersAndCollectorsLoseNothing` | Waits for the horizon halfway, instead of asserting it at the end | As strict for data loss: half of the commits now follow an advance. It no longer requires an advance while commits never pause. | |
| `HorizonAndPinsExcludeEachOther` | Reads the horizon after each call | Stricter | Either condition of the transaction removed |
| Five scheduler tests | No straggler hedges | As strict together with the new test of the hedge delay; alone, they would miss a premature hedge. | A straggler delay of 0 |
| `StopsAfterATaskCrashesThreeWorkers` | Only task calls fail | The same assertions. Failing probes remain in `RecoversWhenTheWorkersOfAllAttemptsFailTogether` and `SeededFaultTest`. | A limit of four crashes |
| `ProbesAWorkerThroughTheRelayThatReportedIt` | One probe | Stricter: the first probe must succeed. | A direct probe |
| `AvoidsRegisteredWorkersThatAreDown` | Ports stay reserved | As strict; they still refuse connections. | |
| Scripted S3 server | Ignores connections without a request | As strict; partial requests still count. | |
| Both tests of `test_catalog_partition.py` | Wait for peer discovery | As strict; the wait precedes the fault. | |

No storage test failed when the periodic task omitted `VerifyHead`. `CachedHeadIsVerifiedPeriodically` now does.

## Fourth check, with delay factor 12

The only source change from c6a024e to ca5f275 lowers the default `large_query_delay_factor` from 30 to 12. A model that did not write it
ran `fault.peak` with seeds 22 and 23 and the fuzzer with seeds 55000 to 55015, once each, concurrently on one machine. All three passed,
with 23,039 and 28,373 freight queries, 1,784 and 1,637 reads, and 12,016 equal fuzzer results. The seeds and the machine's other load differed from the third
check's, so the differences in throughput and latency do not measure the factor's effect.

| Seed, workers | Median q08, s | Slowest q08 of session 0 and of any other session, s | Mean upload rate of session 0, Mbit/s; the cap is 20 |
|---|---|---|---|
| 22, 12 | 1.9 | 117 and 56 | 11.7 |
| 23, 52 | 1.3 | 55 and 42 | 5.4 |

The 117 s exceed the third check's maximum of 96 s; the limit is 180. That query uploaded 9.2 MB, used 0.25 s of the cluster's CPU time and
was not retried. This is consistent with waiting for its session's uplink, but we did not break its time down.

## Fifth check, after masking ENUM labels

A model that wrote none of e4723bc compared it with plain DuckDB and with b798aaf, on one machine. Uncommitted scripts checked
results, errors, downloads and the labels in the uploaded bytes. They ran again at 67f7421.

| Probes | At e4723bc | Regression | At 67f7421 |
|---|---|---|---|
| 137 statements with the literal `'ENUM(''x'')'` | 4 lost the guard of a cast, 3 violated P4, and 1 got `INVALID_PLAN`. `keys_only` refused 60. | Yes | None of these; [the rewrite was removed](enum-labels.md) |
| 325 statements on `ENUM`s, with prepared statements, repeats and large inputs | No placeholder or stale result. The same rewrite failed 4. | Those 4 | Equal, except for the `UNION` casts below |
| 460 combinations of a guard and a fallible call | 11 wrong answers | No: b798aaf gave 41, and 24 spurious errors | 10 differ, in which plain DuckDB overwrites an input of `TRY` |
| 700 random expressions of that kind, on 4,200 local rows | 15 wrong answers, 18 lost errors, 2 spurious errors and 16 crashes | No | Equal |
| 35 local functions with an invalid value, matched and unmatched | `LIKE ... ESCAPE` fails on the unmatched row | No | Not fixed; see `docs/limits.md` |
| 190 queries with a user's `TRY`, over types, clauses and scans | Not run; one such query ended all three workers | No | Equal to plain DuckDB with a safe form of `TRY` |

The wrong answers and crashes came from [three defects of DuckDB's `TRY`](try-defects.md). Following each to every component that
evaluates a user's expression found two kinds of data loss in `load`. One defect needs a NULL and an invalid value in the same
vector, and the columns of the earlier tests had no NULLs. The random expressions became `tests/sql/expressions/test_fallible_expressions.py`.

Agreement with plain DuckDB nearly hid the last defect. Both returned no rows for `TRY(chr(c)) IS NULL` on a Parquet file, and
3,006 on a table with the same rows. `--replace-where` reads Parquet too, and deleted the wrong rows.

Two suspicions were wrong. The maps in `local_expressions.cpp` cannot hold a dangling key, because the plan owns each key until the
pass ends. An overwritten input reaches no cache: workers decode copies, and the file cache encodes a chunk before any operator sees it.

These remain, and come from DuckDB:

- A `TRY_CAST` between `UNION` types that fails on a member gives an arbitrary value or an internal error (4 queries).
- A `TRY` that DuckDB pushes into a local scan was not rewritten. This was [fixed afterwards](try-defects.md).
- `--replace-where "CASE WHEN c > 0 THEN chr(c) = 'B' END"` fails with `INVALID_INPUT` if a Parquet dictionary holds a negative `c`.

At 67f7421, `fault.peak` ran with seeds 32 and 33 concurrently, and then the fuzzer with seeds 58000 to 58023. Each ran once and
passed, with 31,604 and 31,395 freight queries, of which the slowest took 70 and 47 s.

## Sixth check: TRY in local scans

A model that wrote none of 1156ec8 probed it on one machine, with an uncommitted script. The reference used no `TRY`: it evaluated each
operand once per distinct value, caught the error in Python, and joined the results back. As a control, plain DuckDB failed the
script's first four Parquet queries and then crashed.

Each predicate ran in 11 query shapes, which included prepared statements and reached all five upload strategies. The inputs were
Parquet (one file, several, `union_by_name` with missing and narrower columns, and Hive partitions), tables in memory and on disk, pandas,
Arrow dictionaries and a cached CSV file. DuckDB pushes `TRY` only into scans of Parquet files and tables.

| Probes | At 1156ec8 | With the fix of 6b2afae |
|---|---|---|
| 4,972 queries with 60 predicates on NULLs and failing rows, including struct fields, `OR` and several predicates on one column | Equal | Equal |
| `TRY(substr('abcdefg', o))`, `left` and string indexing where `o` is 9,999,999,999 in some rows: 66 queries on a table | Equal | Equal |
| The same 66 on Parquet | Five wrong answers for `substr`, and then the client crashed | Equal |
| `--replace-where "TRY(substr('abcdefg', o)) IS NOT NULL"` | Deleted all 6,000 rows instead of keeping 1,052 | Keeps 1,052 |

The failure is the [third defect of `TRY`](try-defects.md), and plain DuckDB has it too. The workaround exempted the functions that we list
as infallible, although the list's own comment names this exception. The first probes of it passed, because they computed the offset
from another column; the failing ones read it directly. The checking model also wrote the fix and its test, so its results
for those lines are not independent.

`fault.peak` and the fuzzer ran concurrently, once before the fix and once after it, and all six runs passed. The second build differed
from 6b2afae only in two comments. [The guarantees](../docs/guarantees.md#measured-results) have its figures. These are from 1156ec8:

| Seed, workers | Freight queries | Failed | Slowest q08 and other query, s | Reads and polls | Violations |
|---|---|---|---|---|---|
| 42, 12 | 22,928 | 0 | 96 and 10 | 1,592 and 4,790 | 0 |
| 43, 52 | 22,929 | 0 | 101 and 8 | 1,592 and 5,109 | 0 |
