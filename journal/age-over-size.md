# Age over the cube of size

**Problem.** With [size classes](shortest-expected-service.md), the short p99 on [ten workers](time-at-0a57eda3.md) was 63 s. About 1% of the cheap queries waited as long as q09,
and q02 and q06 had medians of 12 to 14 s. CI also failed once in `test_short_queries_beside_queries_without_state_control`. [The manual](../docs/workers.md#scheduling) has the new rules.

## Causes

- **A class boundary was a cliff.** In that test on a busy machine, the 0.19 s rollup waited at most 4.7 s, and a query of 0.20 s waited 22 s. A slower machine moves the rollup across.
  Likewise a q03 that was charged for a cache fill, or ran its last stage as one task, fell into the class with the backlog and waited behind all of it.
- **The shares decided where the queue formed.** By Little's law, 150 queries in flight wait somewhere, and they gather wherever a class gets less than it needs. q08 was in a short class
  whose share covered its demand. So only q09 gathered, at 1% of the arrivals less what its own share served, and until then q02 and q06 held the sessions.

## What Little's law allows

At X queries per second, with the waiting on a fraction f of the arrivals, each of those waits 150 / (f X) s, and the loop needs about as long to get there. For q09 alone that is
15,000 / X: 300 s at 50 per second. No order improves either figure. Only a second expensive query does: with q08, f is 4%.

Until then the short queries hold the sessions. If the smallest ones never wait, q02 and q06 wait about 150 times their own size. Arrival order would have half to a third of that p99 in the first minutes,
but would make a query of 15 ms wait 45 s behind 150 of 0.3 s. We kept the first.

## The options

| Order | Why not |
|---|---|
| Strictly the smallest first | Of the nearly equal estimates for q02, the largest would take all the waiting. Sessions that repeat small queries would starve all others |
| A deadline of start + k × size | No k fits: 150 queries of 0.3 s need k above 150, and a backlog of q09 that gets a third of the CPU needs 450 |
| One first-in, first-out class above a threshold | The best long p99, but a cliff again |
| **Age over a power of size** | Chosen. It has no unit and no threshold, and a query that is twice as large as expected waits 8 times as long as it would have, not as long as the backlog |

The first three were rejected on paper. Three rules complete the fourth:

- **Deferral.** q08 is only 3.4 times q02, so q02 would wait 1/39 as long as q08, which is 5 s. A query far above the 95th percentile of the arrivals therefore counts 8 times.
- **Routine queries.** To a worker, the test's sessions look like the freight mix: nearly all arrivals are small. But there each *user* always sends one size, so deferring the larger ones starves users
  and drains no backlog. A query that is usual for its user gets that user's fair share.
- **A lane's query runs whenever it is within twice the size of the best one.** That restores arrival order among similar queries, and leaves the lane in debt when a far smaller query arrives.
