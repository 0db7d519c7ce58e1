# Scheduling tasks on a worker

**Problem.** With 150 queries in flight, a short query waits behind long scans unless the worker preempts them. Query
cost is not known in advance.

## Mechanism

The design proposed stepping `PendingQuery` from a fixed set of threads. A step is 50 chunks, and a selective or fused
scan can work for much longer without emitting one, or wait for S3. So each started task owns a thread and asks for one
of `thread_count` CPU slots; it can then yield or block at any depth. A task gets its thread and DuckDB instance only
when it first gets a slot, and a thread that finishes takes the next task without a context switch.

DuckDB sorts a whole run inside one call, without a yield point. A monitor therefore reclaims the slot of a task that
has not yielded for 25 ms, and the kernel shares the core. Its effect on latency has not been measured. The first
version lost a wake-up when it reclaimed a slot before the thread had woken; the unit test found that.

## Policy

Real traffic contradicted this simulation, and [deadlines replaced the levels](traffic-scheduling.md).

We drove `RunQueue` in virtual time for 300 s: 8 slots, 400 users, the freight mix with *assumed* costs of 20, 70, 12,
20, 10, 60, 200, 300, 200 and 2,500 ms (each ±30%), 8 tasks per short query and 60 per long one. Closed loop has 150
queries in flight; open loop is Poisson at 70% load. These are simulated p99 latencies in ms, from one seed.

| First level, ratio | Closed, short | Closed, long | Open, short | Open, long |
|---|---|---|---|---|
| FIFO | 3,052 | 3,183 | 1,081 | 1,102 |
| 4 ms, 2 | 32 | 145,924 | 41 | 1,437 |
| 4 ms, 4 | 33 | 147,488 | 37 | 1,816 |
| **4 ms, 16** | **31** | **160,308** | **46** | **1,425** |
| 4 ms, 16, no aging | 25 | 173,225 | 45 | 1,434 |
| 4 ms, 16, aging every third slice | 8,998 | 14,277 | 199 | 1,294 |
| 1 ms, 16 | 50 | 62,551 | 42 | 1,766 |
| 16 ms, 32 | 39 | 37,533 | 42 | 1,943 |

Least attained service cuts the short p99 by 100x, and the level sizes matter little for it. Aging in one slice of ten
costs 6 ms. In one of three it takes CPU that short queries need, and their p99 collapses.

The price is the long p99 in a saturated closed loop. By Little's law, some queries must account for the 150 in flight;
if short ones do not, the longest class does. A level boundary that happens to fall between q02 and q07 (the last two
rows) spreads that wait over all long queries. That position depends on the data size and the real costs, so we did not
tune it on assumed ones. It is the first thing to vary against the real load generator.

Service is counted per stage and worker, not per query across the cluster. Otherwise the 1 ms final stage of a long
query would queue behind every other long scan.
