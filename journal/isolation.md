# Containing any operator or function

**Problem.** At `ad3ebeb` a task yielded only between vectors of its source and sink. One fuzzy join stalled every user for 86 s
and ignored its cancellation. Expressions allocated 3.8 GiB on a worker limited to 1 GiB. A 0.3 s aggregate waited minutes for a
join's memory grant, a frequent key failed a join, and spill and unread results had no bound.

All figures below are from one shared 32-core machine at a load average of 40 to 200. Read them as ratios.

## Threads or child processes

`bench/experiments/containment.cpp` runs the same DuckDB tasks in five containers on one core, beside a 2 GiB array that stands for the
column cache. The table has the best of three rounds; the worst was up to 5 times slower for every container alike.

| Container | Task of 2,048 rows, ms | Scan of 16 Mi rows, ms | Cancel five endless calls on a busy core, ms | Refuse 4 GB at 256 MiB, ms |
|---|---|---|---|---|
| **Guarded thread, paused by a CPU timer** | 0.078 | 18.7 | 55 | 338 |
| Guarded thread, demoted to `SCHED_IDLE` | 0.082 | 20.1 | 7,157 | 369 |
| `fork` for each task | 8.9 | 26.7 | 56 | 688 |
| Long-lived child, rows over a socket | 0.112 | 44.5 | 46 | 682 |
| Long-lived child that maps the cache | 0.104 | 19.1 | 48 | 741 |

The p99 of the scan beside five endless calls was 29 to 238 ms and did not separate the containers from the noise.

- **Demotion fails the promise.** An unprivileged thread cannot regain its priority, so on a busy core it cannot run even to exit.
- **`fork` costs 100 times a small task**, and grows with the cache. A socket costs 2.4 times on a scan, and rules out fused operators.
- **A child that maps the cache is as fast, and also contains crashes.** It needs the column cache, key indexes and uploads rebuilt
  in shared memory without pointers, with per-user mappings for P6. It stays an experiment; revisit it if DuckDB's crashes matter more.

## The guard

`src/containment` has three hooks and a timer. All call one limit check, which can block or throw.

| Part | What it alone makes possible |
|---|---|
| `operator new` and DuckDB's allocator | Refusing an allocation before it is made. Before, usage was read at the end of a slice |
| `ExpressionExecutor::Execute`, `DataChunk::Reset` | Cancelling nested loops, lambdas and window frames, which never return to the source |
| A CPU timer, every 4 ms | Preempting a single call. The handler blocks only if the interrupted code is DuckDB's and is outside an allocator |
| A jump out of the handler | Cancelling a call that neither allocates nor calls a hook: `levenshtein` of 1 MB strings, `LIKE` with 30 wildcards |

In a profile of a worker at peak, the hooks and checks took about 0.3% of the samples, and waiting for memory 0.4%.
Of 26 expensive queries (edit distances, regular expressions, JSON, ICU series, lambdas, windows, inequality joins, recursion), every one that
was cancelled left the worker idle within 0.4 s, measured in steps of 0.2 s. A small query beside each took 10 to 50 ms.

**What failed or was rejected.**

- *Throwing from the signal handler.* GCC emits cleanup code only for calls. Hence the jump, after which the guard frees the
  expression's remaining blocks of 1 KiB or more. Smaller ones leak, because a lazily initialized static could own them.
- *Throwing from any allocation* would terminate the process inside a destructor. `CanUnwindTo` reads the call-site tables first.
- *The guess that DuckDB is exception-safe at every allocation.* Eight clients that cancelled random expensive queries crashed a worker within
  100 s: `list_aggregate` destroys states that it has not created. Cleared memory makes that a null access, which now abandons the call.
  Outside expressions, operators get 16 MiB to reach a chunk before an allocation throws. The worker then survived 765 cancellations,
  two of them by that path. Other unsafe cleanups may exist.
- *Tracking only the innermost expression's blocks* leaked 25 MiB for each cancelled `list_sort`, which evaluates expressions of its own.
- *One limit of two grants for spillable and other state together* let `mode` reach 717 MB on a 512 MiB worker. With 1.5 grants,
  a median of 70 million values failed. The two kinds are limited separately again.

## Memory for short queries

A fixed share for short queries would halve the only grant of a small worker. Tasks can be repeated, so memory is taken back instead.
The traffic is the tuning half of the varied benchmark: 100 sessions, two workers with 4 threads and 4 GiB, 30 s, one run for each row.

| Step | Result |
|---|---|
| Short queries use the whole pool, evict paused tasks, and spill within the pool | The aggregate beside the join finishes. At peak, similar large queries evict each other: evictions for memory and for started tasks together discard 35% of the CPU time |
| A budget for lost work | Evictions for memory discard 8% of the CPU time without runaways. Short p50 with five runaways is 4.8 s, against 1.1 s without |
| A query that waits 0.5 s for memory counts as large | Short p50 with runaways is 0.54 s, against 0.40 s. Blocked tasks had gained no service and filled the room for started tasks. But a 13 ms rollup now waits 22 s, because the budget is spent |
| A quarter of the pool for tasks in their first 50 ms | Short p99 is 4.5 s with runaways and 3.6 s without, and p50 1.16 and 1.13 s. The rollup's slowest run takes 2.9 s without runaways, **but still 28 s with them** |

Before the budget, the short p99 with runaways was 2.8 to over 5 times that without. The last row is one pair on a loaded machine.
The rollup's outlier is not explained. Two candidates: two evictions leave it waiting for a grant, or it is marked large and finds that quota full.

The first version made a holder safe four times longer after every eviction, so the second stage of a 1 s aggregate waited 8 s.
The stages of one query now count as one eviction.

## Frequent keys

DuckDB's hash join spills by partitioning on the key, which cannot divide one key. A task that fails even with eager spilling runs again with
its largest join swapped, or deduplicated if it only tests for matches. A first version rewrote only joins of shuffled inputs and missed
broadcasts; a swapped `FULL` join then failed with eager spilling and passes without it. The failed runs cost about 1 s for 3 million rows.
Dividing a frequent key among workers would be faster, and is not built.

## Disk

A fixed limit does not fit every disk, so a query may also hold at most seven times the space that remains. n queries then leave
1/(7n + 1) of it. A full disk is the query's fault only if it holds half of the disk cache's reserve; otherwise another worker can help.
A call whose client reads nothing for 5 minutes ends. Resuming already existed, so a client that continues loses only time.
