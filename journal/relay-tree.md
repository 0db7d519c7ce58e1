# Flat against tree: dispatch, merging and shuffles

**Problem.** With 930 one-core workers, a flat query costs its one-core coordinator up to 930 calls per stage, one task
reads every partial result, and a shuffle has 930 x 512 units and as many worker pairs. On a network where the first
packet to an idle peer can take seconds, every node also needs a small and stable set of peers.

## Design

Workers form a grid of about sqrt(N) groups and columns. One worker per group, the relay, forwards the tasks, serves the
broadcast inputs and merges the small outputs. Shuffles go along a group, then along a column.

| Option | Outcome |
|---|---|
| Merge stages only, scheduled by the coordinator | Not enough: the coordinator still calls every worker. Kept for large outputs. |
| A whole group as one task | Not built. With 5% of the workers lost, 77% of the groups of 29 would run again, and one paused worker would cause 29 hedges. |
| A relay that only reports | Built. The coordinator still commits, retries and hedges each task. A merged output lists its attempts, which commit together or not at all, and only first attempts are merged. |

The group count is a power of two so that it survives the loss of 5% of the workers. Columns are a stable matching by
rendezvous score; with columns by rank, one death would shift every later worker to new peers.

## Measurements

All on a 32-core virtual machine with a load average above 100 from other jobs, so CPU times are inflated and only their
ratios and the counts are useful.

**The scheduler's thread alone,** in CPU milliseconds per query, three runs each. 930 worker names shared 40 mock workers
without TLS, which favours flat dispatch. The driver was a temporary variant of the scheduler's unit test.

| Workers | Row groups | Flat | Tree |
|---|---|---|---|
| 930 | 352 | 64, 71, 82 | 23, 24, 26 |
| 930 | 2,800 | 151, 224, 229 | 54, 57, 58 |
| 930 | 1,456, in a shuffled join | not run | 297 (one run) |
| 40 of 8 threads | 920 | 10, 11, 12 | not used |
| 40 of 8 threads | 7,360 | 32, 38, 46 | not used |

**128 real workers** with 3 segments of 50,000 rows each (`bench/fan_out.py`), mean of 8 queries, one run per variant.
Worker CPU includes about 2 ms of idle cost per millisecond of wall time.

| Query | Tasks (flat) | Coordinator ms, flat | Tree | Worker ms, flat | Tree |
|---|---|---|---|---|---|
| q01 | 38 | 29 | 33 | 226 | 416 |
| q02 | 66 | 45 | 30 | 461 | 806 |
| q03 | 17 | 18 | 20 | 143 | 269 |
| q06 | 39 | 36 | 33 | 318 | 364 |
| q07 | 209 | 116 | 50 | 1,139 | 1,161 |
| q09 | 273 | 263 | 158 | 5,324 | 12,495 |
| q10 | 169 | 103 | 48 | 1,369 | 1,505 |

With the tree the coordinator connected to 32 workers instead of 128, and no worker to more than 23, which is its group
of 8 and its column of 16.

**The tree is not free.** It saves the coordinator nothing until a group has about four tasks, and it always costs the
workers more. q09 at this size makes 3,222 fetches against 1,016, because outputs this small mostly travel inline in a
flat shuffle. Flat dispatch therefore remains the default up to 48 workers, and `max_fan_out` can keep it for a larger
cluster with strong coordinators.

## Bottlenecks and mistakes

**A buffered first write stalls.** After relays stopped merging tiny outputs, exactly those queries became slow: q01,
q04 and q08 took 612, 827 and 1,052 ms, against 257 ms for the larger q02. The relay wrote a batch of results with
gRPC's buffer hint. The explanation that fits is that the first write of a call waits for its headers to be sent, which
the hint defers until other traffic, here the next probe. With the first write unbuffered they took 78, 47 and 61 ms
(at half the machine load; q02 took 93). Workers had batched their results the same way, hidden by a probe every 50 ms.

**Block checksums were most of a task.** Each row group carried the checksums of its whole segment, up to 1.8 KB.
Workers now remember them. For 7,360 row groups on 40 workers the scheduler's CPU fell from 50-69 ms to 32-46 ms.

**Rendezvous hashing was not the problem** that row groups times workers suggested. All task creation was under 5% of
the scheduler's profile, so it was left alone. Listing the input units of a shuffle is 10%, and still quadratic.

**Merged output must be as repeatable as its stage.** The seeded fault test found duplicate rows when a deterministic
stage had a nondeterministic merge stage. Relays no longer merge such a pair.

**A relay that is cut off blames its group.** With one fault at a time, 2 of 263 reads failed with `WORKERS_CRASHED`.
A partitioned relay can report two workers as lost in turn, so only its first report now counts. The same schedule then
gave no error in 355 reads.

**Mass failures.** A task meets several dead workers by chance, so the crash limit grows by one per 64 workers. With 40
clients on 128 workers, killing 7 within a second failed none of 496 queries; pausing 7 under 24 clients failed none of
537. The slowest query took 6.8 s in both, against 4.5 and 3.8 s before the fault. Afterwards some workers had up to 71
peers, so a retried partition task now stays in its group.

**Polling.** Each waiting call woke its own thread to check for cancellation; one thread now checks 200 calls per 50 ms.
Each coordinator read the whole membership every 200 ms; the interval is now at least 2 ms per worker. Neither gain was
measured separately.

**A call still holds a thread.** A test process with a worker, 1,500 queued calls and their caller had 1,556 threads and
181 MiB resident, so gRPC's callback API was not needed.

[large-cluster-stalls.md](large-cluster-stalls.md) continues with the changes after the run on 1,000 machines.
