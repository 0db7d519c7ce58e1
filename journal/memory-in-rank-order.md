# Operator memory in rank order

**Problem.** `test_short_queries_beside_aggregates_and_long_queries` was an expected failure: a rollup of 0.2 s passed its timeout of 15 s beside 24 aggregates and
5 endless queries. And [a worker of the run on ten machines](time-at-0a57eda3.md) was up to 70% idle with a full queue. [The manual](../docs/workers.md#memory) has the rules.

## What the reservations showed

Each row is one run of that test's traffic for 25 to 60 s, on a shared machine at a load average of 15 to 100, with a log of all reservations every few seconds.
The worker has 2 threads, a reserve of 225 MiB and one grant of 450 MiB. All rows use [the new order of tasks](age-over-size.md).

| Rules | Slowest short query, s | In the log |
|---|---|---|
| A pool, and whole grants | Timeout | An endless task that used **8 MiB held the grant**, safe for 32 s. The pool was full of paused tasks, and 10 more had been evicted twice and could start only with the grant |
| Short queries borrow the unused part of a grant. Memory goes by arrival time plus 16 times the size. An evicted task restarts with twice as much | Timeout | Endless queries that still looked short were the oldest, and claimed 450 MiB each. Tasks of 9 MiB waited behind them for 9 s |
| The smallest query first | Timeout | **Livelock.** A query's size grows as it runs, so each task evicted the one that was furthest ahead, up to 21 times |
| Size classes of a factor of 4, and the oldest first within one. Started tasks run before others start behind a waiting one | Timeout; 10.7 | Queries of 17 ms counted as long, because they were deferred. Endless ones borrowed 366 MiB each |
| Deferral only multiplies the size. A short task needs a grant beyond three quarters of the reserve, or spills | Timeout | The aggregates were expected to be a tenth of their size, so each was demoted halfway, and the next one started |
| **The same, with expectations corrected by the user's own earlier runs** | **7.1; 6.6; timeout** | Not logged. The timeout was beside a full build and test run, so [the bug](bugs/short_query_waits_for_memory.md) remains open |

So memory could not be fixed alone: how many tasks hold it depends on how stable the order of the CPU is.

The budget for lost work, the quarter of the pool for new tasks and the rule that a twice-evicted short task needs a grant are gone. We did not repeat
[the measurement on the varied benchmark](isolation.md#memory-for-short-queries) that had led to the first two.

## A small task could starve

Ranks ignore the waiting time, and a task that holds nothing is never evicted, so it never came to compete for a grant. In a driver of `OperatorMemory` alone (8 threads, 1,352 MiB,
a quantum of 0.2 s, 40 short tasks of 150 to 300 MiB in a closed loop), no compaction or long task of 20 MiB finished in 6 s. Under the pool's rules, 32 compactions did.
A task now competes for a grant once it has waited for four quanta. Then 12 of each finished, in at most 1 s, and 655 to 778 short tasks instead of 691 to 705. The starvation was not reproduced on a cluster.

## The circular wait

A task takes its decoded inputs first and operator memory afterwards. But a task that had been evicted waited for operator memory, started again, and then waited for inputs while it
held the grant. The holders of those inputs waited for that grant, until a timeout of 10 s. A task now waits for inputs only in its first run, so the order is always the same.
We found this by reading the code for the recorded stacks, and did not reproduce the idle worker.

A route plan of 50,000 keys takes about 3 MiB by the pool's estimate, which was the limit above which an input waits on a worker of 4 GiB. That limit is now 8 MiB.
