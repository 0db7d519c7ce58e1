# Stragglers: hedging or work stealing

**Problem.** [Hedging](hedging.md) covers a worker that has stopped. One that is only slow answers its probes, and every
long scan waits for it.

With stealing, the coordinator keeps one task per thread on each worker. Threads that have run out of tasks take the last
pending ones of other workers, divided among the second choices of their row groups. Hedging stays on, because a started
task cannot be stolen.

`python -m bench.experiments.stragglers --workers 3 --worker-threads 1 --round-count 4 --repeat-count 5` runs one query at
a time over 100 million rows and throttles one worker with signals. Cells are q10's latency in ms: the median and range
of four alternating rounds, at a load average near 100. Results were equal.

| Speed of one worker | Hedging alone | With stealing | Stolen tasks per query |
|---|---|---|---|
| 100% | 429 (300 to 578) | 492 (404 to 687) | 2.0 to 2.8 |
| 70% | 696 (532 to 728) | 523 (467 to 649) | 2.4 to 3.8 |
| 25% | 1,072 (914 to 1,334) | 754 (558 to 928) | 5.4 to 7.0 |

No task of q02 was ever stolen, because all of them start at once. With equal workers, stealing raised the coordinator's
CPU for q10 from 57 to 74 ms, as it makes one call per task.

**Choice: hedging.** The target is the p99 of short queries, which stealing cannot help. Stealing remained behind
`SPLITPLAN_WORK_STEALING` until [the scheduler was rebuilt](scheduler-core.md); `ad3ebeb` has it and the experiment. These runs precede the weighting of scan shares by backlog, and neither that nor traffic at
peak was compared with stealing.
