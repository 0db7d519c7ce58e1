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

## Results

[docs/result-cache.md](../docs/result-cache.md) has the table. First runs cost no more task CPU than with the cache off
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
