# Fixed cost of a task

**Problem.** A short query is a few milliseconds of scanning per task. Earlier trials measured 1.4 ms for a connection,
deserialization and a tiny plan, and 12 ms for a DuckDB instance.

**Choice.** Workers pool single-threaded instances (measured: 11.6 ms and 2.7 MB each), reuse each one's connection,
begin transactions without SQL, and encode output from a result collector instead of materializing it. An instance is
discarded only after an internal error. These went in together, so their separate gains are not known.

CPU microseconds per task over 24 input rows, mean of 3,000, on a heavily loaded 32-core virtual machine. "Process"
includes both ends of the loopback RPC.

| Plan | Task, 1 per call | Process | Task, 100 per call | Process |
|---|---|---|---|---|
| Copy the input | 89 | 725 | 25 | 109 |
| Ungrouped aggregate | 109 | 569 | 59 | 185 |
| Grouped aggregate | 231 | 737 | 109 | 243 |
| Grouped aggregate, sort | 540 | 1,207 | 278 | 549 |
| Join, grouped aggregate | 979 | 2,173 | 474 | 785 |

We expected deserialization to dominate and planned a plan cache. The profile of a task is flat; the largest entries are
kernel wake-ups for RPC, and a call costs about 0.5 ms. So results that finish within 3 ms now share one socket write.
Process cost per grouped task, timed alternately: 420, 409 and 306 µs before; 280, 285 and 269 µs after.

**A mistake.** Plans arrive optimized, so workers first ran with `enable_optimizer` off. DuckDB reads the same flag to
choose its naive, quadratic window aggregator: a median over 70 million values was still running after 9 minutes. The
flag now stays on, and `MakePlanStatement` adds a root that skips only the optimizer.
