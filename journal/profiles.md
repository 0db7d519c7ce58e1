# Profiles and the statement timeout

**Problem.** `EXPLAIN ANALYZE` showed one CPU total for the whole remote plan. TPC-H q18 took 5 s, and nothing said that 1.1 s of it
was one task that deduplicated 4.5 million keys for a filter that removed no row. The first profile showed that.

## Timing operators

| Option | Outcome |
|---|---|
| DuckDB's profiler alone | It has rows and bytes, and covers finalization tasks. But it reads the wall clock, and our sources and sink wait for I/O and for a CPU slot. It cannot see fused operators. |
| A probe operator between every two operators, with the thread's CPU clock | Not built. It changes the pipelines, and a delim join casts its children to their types. |
| The thread's CPU clock around every fused step | Not built. It is a system call, and a step takes a few microseconds per vector. |
| **Chosen:** DuckDB's profiler for its operators, and our own scopes for sources, fused steps and the output | A scope reads the steady clock, and the CPU clock only after an interval of 50 µs or more, which may hide a wait. DuckDB's times are scaled down if the sum exceeds the task's CPU time. |

The weakness is that scaling: on a busy worker, the operator that was preempted most looks too expensive.

Operators are timed only if the client's profiler is on. TPC-H at scale factor 3, busy machine, medians of 9 alternating runs:

| | Worker CPU, plain | Profiled | Bytes downloaded, plain | Profiled |
|---|---|---|---|---|
| q01 | 234 ms | 244 ms | 533 | 1,670 |
| Orders by customer segment | 40 ms | 42 ms | 297 | 1,116 |

Every task still reports five numbers, from which the coordinator builds the stage profiles and the critical path for the history.
Under 984 short joins, the functions of the profile and the history had 0.9% of the coordinator's `perf` samples, without their allocations.

Operator trees travel as flat lists with a depth, because protobuf refuses messages nested more than 100 deep. Tasks of one stage
can run different trees, for example if a join is fused on one worker only, so equal trees are summed and others are listed apart.

## The critical path

Taking the last task of each stage would call a scan of 100 tasks on 8 threads mostly "queueing", although the cluster is busy with
that very query. So a stage's CPU share is the least time in which an idle cluster could run it. Imbalance between its tasks,
beyond the longest one, counts as queueing.

## CPU time of running tasks

Heartbeats on running calls would wake the coordinator once per call, on 1,000 workers, for a figure that is rarely read. So
`splitplan_queries()` asks the workers, which read the CPU clocks of their tasks' threads.

## The timeout

The error is `LIMIT_EXCEEDED`, because an older client takes an unknown code for a retryable transport failure and would run
the query eight times. A call that is blocked on an idle client can only be reset, which loses the message. The client therefore sends
the statement's age with every call: its attempt to resume fails at once, with the right error.
