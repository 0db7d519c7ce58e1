# Comparisons between commits

[The benchmark page](../docs/benchmarks.md) has the current figures and the method.

## `08c4bfd` against `25efff4`

The two did not alternate. They ran on different idle machines of the same size, with seeds 523 and 419, and the default delay
factor rose from 6 to 30 between them. Cells are medians of three rounds.

| | `25efff4` | `08c4bfd` |
|---|---|---|
| Queries per second at peak | 196 (163 to 199) | 180 (166 to 183) |
| Short p99 at peak, ms | 637 (631 to 842) | 352 (341 to 407) |
| Long p99 at peak, ms | 3,874 (3,808 to 5,389) | 6,907 (6,428 to 7,418) |
| The peer's long p99 at peak, ms | 8,037 (7,859 to 8,631) | 7,289 (7,168 to 7,725) |
| Long p99 at peak without clustering, ms | 7,173 (6,546 to 7,583) | 9,676 (9,391 to 10,002) |
| Short p99 under steady load, ms | 77 (71 to 85) | 84 (79 to 89) |
| Client CPU per query at peak, ms | 32 (28 to 34) | 20 (20 to 28) |
| Weighted CPU time of a query alone, ms | 46.5 | 43.7 |

We had [projected](traffic-scheduling.md#one-delay-factor) a long p99 of 5.7 s with a factor of 30, 1.4 times better than the peer's.
It was 1.12 times better, and worse than the peer's in both first rounds after a restart. With a factor of 20, on another machine, it
was 5.7 s at a short p99 of 375 ms. That machine also ran 199 queries per second with 30, at a long p99 of 5.8 s in shorter rounds. So
these runs establish neither a loss of throughput nor that 20 is better; both need alternating runs.

## `25efff4` against release 0.1.0

The two builds alternated for three runs, each on a restarted cluster and with the same requests. No query failed, and the
141 sampled answers of each run were right. `SPLITPLAN_BUILD_DIRECTORY` selects the build.

```sh
python -m bench.traffic --seed 419 --skip-peer --round-count 1 --load-factors --request-count 3000 \
    --checked-share 0.05 --cluster-copy $SPLITPLAN_BUILD_DIRECTORY/loaded
```

| At peak | Queries per second | Server CPU, ms | Client CPU, ms | Short p99, ms | Long p99, ms |
|---|---|---|---|---|---|
| `824e0f1` | 151 (140 to 152) | 52 (51 to 56) | 38 (37 to 38) | 827 (817 to 900) | 5,363 (5,352 to 5,650) |
| `25efff4` | 186 (184 to 201) | 42 (39 to 42) | 34 (32 to 35) | 676 (576 to 679) | 4,059 (3,376 to 4,080) |

## `af75e92` against the baseline

The [baseline](baseline.md) is the first commit that ran the workload. It and `af75e92` alternated for three
runs of `python -m bench.single_query --seed 73 --repeat-count 3`, with the client on the servers' 8 cores. Other jobs
used the other cores, and CPU times were about 1.6 times those of the idle machine. Cells are CPU milliseconds.

| Query | Baseline `6ee051b` | `af75e92` | Gain, where the ranges do not overlap |
|---|---|---|---|
| q01 | 54 (53 to 57) | 34 (33 to 49) | 1.6x |
| q02 | 103 (97 to 109) | 65 (64 to 73) | 1.6x |
| q03 | 25 (19 to 30) | 26 (26 to 31) | |
| q04 | 30 (22 to 44) | 29 (25 to 29) | |
| q05 | 152 (152 to 174) | 31 (30 to 37) | 4.9x |
| q06 | 360 (254 to 361) | 60 (58 to 63) | 6.0x |
| q07 | 335 (311 to 335) | 93 (83 to 100) | 3.6x |
| q08 | 3,074 (2,851 to 3,416) | 668 (667 to 723) | 4.6x |
| q09 | 732 (730 to 779) | 172 (163 to 182) | 4.2x |
| q10 | 1,415 (1,376 to 1,490) | 670 (595 to 672) | 2.1x |
| Weighted by share | 208 (202 to 223) | 71 (70 to 76) | 2.9x |
| Weighted latency, ms | 113 (106 to 113) | 51 (50 to 54) | 2.2x |

The baseline's benchmark does not wait for the second cached copy of each column, so its CPU time includes some of that
one-time work. This overstates the gains, probably most for q05 and q06.

## Traffic at 08c4bfd

Seed 523 and delay factor 30, on an idle machine. The ratios were 6.4x in throughput, 18.5x in short p99 (11.4x with the ramp-up)
and 1.12x in long p99.

| | Peak, ours | Peak, peer | Steady, ours | Steady, peer |
|---|---|---|---|---|
| Requests per round | 4,000 | 1,000 | 600 | 600 |
| Queries per second | 180 (166 to 183) | 28.2 (27.9 to 28.5) | 19.1 (18.7 to 19.5) | 19.1 (18.5 to 19.5) |
| Short p50, ms | 248 (240 to 255) | 5,173 (5,150 to 5,298) | 23 (22 to 30) | 109 (95 to 182) |
| Short p99, ms | 352 (341 to 407) | 6,484 (6,349 to 6,498) | 84 (79 to 89) | 840 (801 to 875) |
| Short p99 with the ramp-up, ms | 553 (492 to 680) | 6,431 (6,331 to 6,479) | 84 (79 to 88) | 874 (803 to 972) |
| Long p50, ms | 6,032 (5,786 to 6,045) | 5,808 (5,662 to 5,877) | 74 (56 to 99) | 319 (233 to 446) |
| Long p99, ms | 6,907 (6,428 to 7,418) | 7,289 (7,168 to 7,725) | 663 (282 to 738) | 2,205 (1,136 to 3,037) |
| Server CPU per query, ms | 43 (43 to 47) | 278 (276 to 281) | 54 (53 to 59) | 318 (315 to 335) |
| Client CPU per query, ms | 20 (20 to 28) | 1 | 24 (24 to 27) | 1 |
| Slowest commit, ms | 394 (340 to 420) | 5,343 (4,828 to 6,123) | 194 (191 to 230) | 58 (34 to 85) |
| Mean bytes up | 233,896 | | 210,614 | |
| Mean bytes down | 3,115 | | 3,134 | |

None of our 13,800 queries failed or was retried, and the 1,430 sampled answers equaled plain DuckDB's on the reported
snapshot. Most uploaded bytes are q08's, which sends about 5 million rows unless its session has sent the same ones before.
Of the 43 ms at peak, the workers use 37.3, the coordinator 4.8 and the catalog 0.8.

The three peak rounds were repeated with seed 8117, which development did not use, on a slower idle machine where the peer ran 17
queries per second. The ratios were 6.8x (6.7 to 8.0) in throughput, 20.1x (19.9 to 22.5) in short p99 and 1.23x (1.09 to 1.24) in
long p99. No query failed, and the 1,205 sampled answers were right.

## Traffic at 0d870f8

Seed 4102 and 4,000 requests on each system. The host was contended during the second of three rounds.

| | Peak, `0d870f8` | Peak, `ad3ebeb` | Peak, peer | Steady, `0d870f8` | Steady, peer |
|---|---|---|---|---|---|
| Queries per second | 122 (108 to 143) | 138 (130 to 176) | 26.6 (19.0 to 27.4) | 18.9, 19.5 | 18.8, 19.3 |
| Short p50, ms | 564 (562 to 599) | 577 (454 to 590) | 242 (234 to 330) | 25, 24 | 114, 96 |
| Short p99, ms | 685 (673 to 711) | 716 (558 to 737) | 912 (815 to 1,268) | 90, 96 | 874, 992 |
| Long p50, s | 0.69 (0.68 to 0.70) | 5.9 (4.4 to 6.1) | 48 (46 to 71) | 0.07, 0.07 | 0.44, 0.39 |
| Long p99, s | 12.9 (12.5 to 13.1) | 7.0 (5.3 to 7.1) | 56 (54 to 79) | 0.91, 0.86 | 1.20, 1.26 |
| Server CPU per query, ms | 62 (54 to 64) | 54 (44 to 56) | 292 (284 to 405) | 64, 62 | 319, 298 |

No query failed, and our 301 sampled answers equaled plain DuckDB's on the reported snapshot. Steady load has two rounds of 400 requests.
