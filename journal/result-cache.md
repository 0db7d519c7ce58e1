# Where partial results are cached

**Problem.** A query repeated after a commit scanned every segment again, although one was new.

| Option | Outcome |
|---|---|
| On workers, per row group | Not built. Each row group would need its own output. A task costs 1 to 2 ms and q07 scans a row group in about 0.6 ms, so first runs would be several times slower. |
| On workers, per task | Not built. One new segment moves the boundaries of a worker's tasks, and a repeat would still call every worker. |
| On the coordinator, per task | Chosen. It already holds small outputs, so a first run only moves them into the cache. Cached tasks are subtracted from the scan before the rest is divided, so boundaries need not be stable. |

The price is that coordinators share nothing, large outputs are not cached, and a rewritten segment invalidates the other
row groups of its task.

A broadcast input is keyed by its lineage, not by its checksum: its bytes depend on task boundaries.

## First results

First runs cost no more task CPU than with the cache off
(69 against 76 ms, and 58 against 64 ms). After a commit, task CPU falls 8.7 to 9.6 times, but latency only 1.4 to 2.1
times, on a heavily loaded machine. A repeat without any scan still takes 38 to 45 ms there, for planning on both sides,
the pin and the merge task. The new segment's task, with its read from the object store, adds 33 ms.

We expected one thread per worker to lengthen the first run and raise the ratio. The machine's load hid any such effect.

## What went wrong

- Plan leaves carried exact row estimates, which every commit changes. They are now rounded down to a power of 2. The
  first version kept estimates up to 1,024 exact, so small tables never hit after a commit.
- The allow-list was written for retries within seconds. It admitted `age(timestamp)` and casts to `TIMETZ`, which read
  the clock although DuckDB labels them consistent.
- A test of nondeterministic broadcasts saw hits. The table was small enough to be gathered, so its scan did not read the
  broadcast and was rightly cached. The test now uses a cross join.

## Profiling the repeat

On 40 machines with 7.68 billion rows, a repeat took 201 to 350 ms and a first run 291 to 456 ms (answers not checked). We
reproduced that with 40 worker processes, 20 million rows in 5,000 segments and `row_cost_factor` 25.

We expected the 160 cached outputs to be the cost. They were the smallest of three:

1. **Copies of segment descriptions.** Pruning copied each one, with three allocations per column, and building the query
   copied it again. With their destruction, that was about half of the coordinator's profile. Lists now refer to the tree's nodes.
2. **A needless shuffle.** The estimate for `date_trunc('month', ...)` counted every microsecond as a group, so about 300
   groups went through one partition per thread. Each task's output became many tiny units, and a repeat ran 125 tasks.
3. **One output per task.** A worker now merges them after the query ends.

| Version, medians of 5 | First run, ms | After a commit, ms | Without a commit: ms | Coordinator CPU, ms | Tasks | Task CPU, ms |
|---|---|---|---|---|---|---|
| Before | 397 | 340 | 287 | 239 | 125 | 194 |
| 1 and 2, with a hash table for the lookup | 161 | 98 | 48 | 27 | 1 | 4.5 |
| Also 3, and column ranges found by index instead of by search | 151 | 68 | 32 | 12.5 | 1 | 2.8 |

The load average was 140 to 270 and these answers were not checked. The changes within a row were not timed separately;
the search for column ranges was 22% of the coordinator's profile in the second row. The first two changes speed up first
runs too, so the ratio rose only from 1.2 to 2.2.

| How to merge | Outcome |
|---|---|
| As a stage of the first run | Not built. It adds a hop to queries that are never repeated. |
| At the first hit | Not built. The first repeat would gain nothing. |
| Into one output | Not built. Every compaction of recent segments would invalidate all of it. |
| In the background, by the logarithm of segment age | Chosen. It needs no knowledge of the compaction policy. |

**What remains.** On an idle machine a repeat takes 7 ms without a commit and 16 ms after one, of which tasks are 2.3 ms.
The next section examines the difference. The coordinator's work is still linear in the segments. Comparing the trees of two
snapshots would remove that, but planning needs the row counts and ranges of all matching segments too.

## The first query after a commit

Timestamps in the client, the coordinator and two workers, for 96 million rows. Cells are milliseconds between median times of
11 rounds, at a load average of about 100.

| Step | After a commit | Without one |
|---|---|---|
| Client: bind, optimize, serialize | 6.4 | 5.3 |
| Pin the head | 10.9 | 5.0 |
| Plan the stages and create tasks | 2.2 | 2.0 |
| Scan the new segments | 27 | 0 |
| Final merge on a worker | 10 | 7.4 |
| Client link both ways, and fetching 312 rows into Python | 6.6 | 8.4 |

Two costs belonged to the commit. The scan's task waited for the object store, and the pin listed the commit records to verify a
head that the same process had verified just before its acknowledgement. Workers now prefetch a small commit from the moment of
the swap, and the coordinator remembers the last verified head. Both help any first query after a commit.

| Three alternating runs, medians of 7 | Latency, ms | Servers' CPU during the query, ms | First run / repeat |
|---|---|---|---|
| Before | 45, 49, 49 | 48, 54 | 1.9, 1.5, 1.9 |
| After | 31, 29, 33 | 26, 27 | 2.6, 2.7, 2.4 |

The CPU column has the first two runs; the prefetch moves work before the query and does not remove it. The two changes were
not timed separately, and the later build also holds unrelated scheduling changes.

Prefetching when the `Commit` call arrives would start earlier, but its segment descriptions are not validated yet, and a
duplicate batch's never are. A wrong column mapping would then stay in the workers' caches.

The profiles of the client and the coordinator during a repeat are flat: the largest parts are DuckDB's binding (23% of the
client) and stage planning (17% of the coordinator). Running the final merge in the call that scans would save one round trip, and
was not built. It cannot reach 10x either, because a repeat without any scan is only 3.3 to 3.5 times as fast as the first run.
