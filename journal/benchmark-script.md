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
