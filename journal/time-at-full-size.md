# Where the time goes at full size

**Question.** On the slice 1/64 with 40 workers of one core, default settings and a new seed, what are the short p99, the long p99 and the throughput at peak,
how long after the first query on a new table are they reached, and where does the time go? One machine cannot hold 225 GB on 40 workers with their own disks and memory,
and the run on 10 workers had a quarter of the work per query.
