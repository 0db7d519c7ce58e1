# One script for the dense benchmark

**Problem.** Three full-size runs lost time on steps that nobody had rehearsed, because one machine ran `bench.dense.run` and many machines ran seven
separate commands. [The last run](time-at-6fb4b1f8.md) also had defects of method: its latencies omitted unfinished requests, two of its windows were in no
steady state, it did not check the ad hoc answers, a load failed ten times on one coordinator, and nothing recorded when a stage's workers finished.

**Decision.** `python -m bench.scale` has steps that each host runs for its own roles. `local` runs the same steps as processes, through `splitplan deploy`
with TLS, so a rehearsal differs from the real run only in its hosts file. The options below were judged by reasoning, and were not timed against each other.

| Question | Chosen | Rejected |
|---|---|---|
| When does the load end? | The clients and the writer meet at a barrier, which exchanges only JSON values. Each client keeps its load until all have seen their window's requests end, and then cancels the rest. | A fixed extra time is too short for a starved query, and otherwise wastes minutes of a large cluster. If each client stops alone, the last one's requests finish on a lighter load. |
| Who searches for the ad hoc capacity? | Every client, from the same gathered latencies | An operator between windows, which takes a remote command for each |
| Where are answers checked? | Afterwards, on one machine, from the records | On the clients, which holds the cluster |
| How are ad hoc answers checked on 8 billion rows? | A template declares its scope, a period or listed rows, and plain DuckDB runs the unchanged SQL on generated rows of that scope. A test compares each scope with all rows. | Totals per batch, which exist only for fixed shapes |
| When has a worker finished? | At the task's dispatch plus the duration that the worker measured | At the result's arrival: a relay holds results until its whole group has finished. The workers' own clocks: they differ by more than a short stage lasts. |
| How are profiles kept? | The history is read at the window's end and again after its last request | A larger `query_history_bytes`, which is not a default setting |

**Wrong guess.** We took a day's first row from its index. A slice's row draws its id within an interval, so the row before can be on that day too. The test
of the scopes found one missing row in 3,594.

**Known limits.**

- A closed loop frees a slot after the client has computed the answer's totals. In a rehearsal on a saturated machine, 40 slots gave a mean of 26 in flight. The report prints that mean.
- Sessions are Zipf-distributed, so one Python process has at least 15% of the requests. The report's `Client and link` shows when that matters.

## First comparison

`6fb4b1f8` and `64999162` ran alternately on the slice 1/16000 (22 million rows, seed 39), with two workers of one thread, 40 sessions, 150 in flight, a ramp-up of 20 s and
a window of 30 s. `64999162` has automatic views, with `scan_overhead_value_count` scaled to 8,000 and after 150 s of earlier traffic, and the worker stream. It precedes the new scheduler and kernels.
The 32 cores were shared with compilers and tests, so **these runs show that the script works, and support no ratio**. No request failed.

| | `6fb4b1f8` | `64999162` |
|---|---|---|
| Queries per second | 39.4, 45.9, 37.9 | 37.5, 84.0, 45.6 |
| Short p50, s | 2.96, 2.76, 3.13 | 1.08, 0.69, 1.49 |
| Short p99, s | 5.4, 4.6, 5.1 | 11.3, 1.9, 3.7 |
| Long p99, s | 33, 20, 26 | 30, 59, 37 |
| Valid window | No, yes, no | No, yes, no |
| The machine's highest load average | 104, 117, 122 | 133, 74, 154 |

In the run with a short p99 of 11.3 s, the slowest 1% took 12.1 s. Their last tasks spent 11.7 s in a worker's queue before they started, and 8 ms computing.
