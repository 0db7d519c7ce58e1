# Keeping a worker within its memory limit

**Problem.** DuckDB's limit is per instance, and a worker has dozens of started tasks. Dividing memory evenly would
leave each too little for a join; giving each the whole share would overcommit.

**Choice.** Every instance has a large limit, and tasks report their usage at the end of each slice. One that outgrows
the shared pool pauses until it holds one of a few grants. Inputs are complete before a task starts, so a grant's holder
never waits for another task.

## What the budgets missed

Test: a self-join of 70 million rows on two workers with 2 threads and a 512 MiB limit. One run each, loaded machine.

| Version | Peak resident MiB | Seconds |
|---|---|---|
| Budgets only | 2,285 | 12.6 |
| malloc maps every block above 128 KiB | 1,559 | 15.0 |
| Instead: 4 malloc arenas per slot, and both allocators purged above 7/8 of the limit, checked every 50 ms | 791 | 15.7 |
| The same, checked every 25 ms | 625 | 16.5 |

Most of the excess was free memory. Tasks run on many threads, and both malloc and DuckDB's jemalloc keep freed pages
per arena. The figures include 60 MiB of mapped libraries.

Twelve concurrent large aggregates still reached 786 MiB, probably because each started task holds buffers outside every
budget. Allowing one started task per 64 MiB of the limit and purging above 3/4 of it, together, gave 659 MiB.

- **Spilling was denied.** With external access off at creation, DuckDB refuses its own temporary directory unless it is
  in `allowed_directories`.
- **A single-threaded hash aggregate can fail instead of spilling.** It doubles its table before it checks the limit:
  in plain DuckDB, 8 million groups passed at 112 and 256 MiB and failed at 160 MiB. A task that runs out of memory is
  repeated once with out-of-core algorithms forced.
- **`median`, `mode` and window segment trees allocate outside DuckDB's limit.** The binary replaces `operator new` with
  one that keeps a per-thread total, which is the task's own because a task has one thread. It counts toward the task's
  usage, and the task fails if it could not double within the process's limit. `operator new` and `malloc_usable_size`
  take 1.6% of the profile of a tiny task.

**Remaining limit.** A median of 70 million distinct values fails at 512 MiB, because its window needs 188 MB that
cannot spill. A sort followed by a streaming running total [later removed that](ungrouped-median.md).

With the defaults of a 1-core, 4 GiB machine (one thread, 3 GiB), that median finished in 48 s. The peak over it, the
join, a grouped quantile and a refused `mode`, run one at a time, was 2,397 MiB on the first of two workers.
