# What limits throughput on hundreds of workers

**Problem.** The rebuilt scheduler had only been simulated at scale. Its first run gave 69 queries per second on 40 one-core workers, where
the release had 110 on other machines, and 99 on 140. The final figures and the method are in `docs/benchmarks-scale.md`.

## Calls cost as much as the work

Queueing was 88% of a short query's critical path on 40 workers, although their hosts were 27% idle. On 140 workers, a query used 450 ms in tasks
and about 930 ms of the hosts' time. The rest is gRPC, TLS, the tunnels and stolen time: about 5 ms for each call, whose task took 2 to 5 ms.

Once a quarter of the workers have a queue, a scan with at most 4 row groups per worker is now **packed**: a greedy set cover over each row
group's three choices, priced by the workers' shares. q01's tasks fell from 29 to 16 on 40 workers. An idle cluster keeps the old placement, which
has fewer cache misses and more parallelism. We had [rejected packing before](split-placement.md#cache-misses-on-905-workers); that variant
kept the tasks of the busiest workers.

We replaced the coordinators under traffic, without the writer. Each figure is one window of about 35 s.

| Queries per second | Before | Packing, with the two signals below |
|---|---|---|
| 40 workers | 65 | 79 |
| 140 workers | 101 | 128 |

The simulator separates the parts, with 140 workers, one seed, and costs from before its calibration:

| Variant | Queries per second |
|---|---|
| Before | 145 |
| Shares relative to the median backlog instead of the mean | 152 |
| A backlog estimate that grows while a worker returns nothing | 144 |
| Packing | 185 |
| All three | 189 |

The second signal gains nothing there. It stays because a real worker's backlog rose from 60 to 187 in 4 s while coordinators kept sending to it, and because
halving its time constant gained 2 to 4% with 920 simulated workers. Twelve relay columns per coordinator instead of 4 gained 2 to 5% there, and we chose 8 to
save connections. Passing a column on at 1.5 times the neighbor's backlog instead of 3 gained 5% with 860.

## Two plans overloaded single workers

We first blamed slow machines for the 40 workers' result. But profiles of two of the worst showed them encrypting outgoing data.

| Plan | Cause | Change | Result, on other machines |
|---|---|---|---|
| Four workers sent q09's key filter of 17 MB to all 40, and the scan's output did not shrink | The cost model had no transfer per recipient, and counted rows that another filter removes | Both are now counted | The scan waits 18 ms for its inputs instead of 5.8 s. q09 takes 4.4 s instead of 14.5. |
| One task joined q08's upload to up to 16 million rows, in 15 s | Gathering uses less CPU time than shuffling at every size | Each idle worker adds an eighth to the cost of gathering | 422 workers shuffle 11.6 million rows, and q08 takes 7.7 s. 140 workers had gathered 3.6 million, and took 15.2 s. |

Both terms are zero for up to three workers, with which the other costs were measured. Their constants are estimates, and we tried no others.
With these changes and packing, 40 workers ran 134 queries per second. Other commits, other machines and larger coordinators contributed to that.

## Hosts that stall

With 422 workers, three of the four that most often answered last lost 33 to 49% of their time to other tenants. The worst was still 18% idle.
Each scan now compares its tasks' latencies, as the caller of each measures them, and a worker's backlog estimate is scaled by the square of its
recent ratio to the mean. Reading the steal time would have been simpler, but would miss a slow network.

| 422 workers | Without | Linear | Squared |
|---|---|---|---|
| Simulated with `--stalling-host-share 0.05`, one seed | 92 | 114 | 122 |
| Measured, one run each, with a restart of all workers between them | 108 | | 116 |

Short queries with a retry fell from 1.8% to 0.01%, although most had come from one machine that may just have recovered. 40 workers went from 134 to 140, which is within their noise.
Tied requests were not built, because they double the calls.

## A false alarm

The check of the 422 workers' answers first failed, by a few rows in half a million, with an error that grew like a random walk over the commits. The benchmark's writer
had found the reference cluster's 23 commits in a subdirectory, and started at batch 23. We repeated the check with that offset. The writer now ignores subdirectories.

## Not solved

- **1,000 machines were not available.** The largest cluster had 500.
- A query still waits for its slowest task, and the 422 hosts are 30% idle with 150 queries in flight.
- With 1,500 in flight, 27% of the short queries had a retry, one worker had 3,597 threads, and workers read 25 times as many bytes from files. We did not find the causes.
  q06 had a median of 21 s on three of the four client hosts.
- Every query reads the catalog's head. With two members on stalling hosts, pinning took 120 to 185 ms.
- 140 loads through 12 one-core coordinators stalled for tens of seconds while nearly all hosts were idle and one Garage host was saturated.
