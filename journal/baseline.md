# The baseline commit

**`6ee051b33375496f4209d30e479dd35a2ca8b65d`** is the first commit on which `tests/benchmarks/test_freight.py` was seen to
pass: ten queries equal to plain DuckDB, with a writer, 32 clients and worker kills. Later versions are measured against
it.

The plan was a first version that calls `read_parquet`, followed by the tuned scan. The modules were written side by
side against fixed interfaces, and the column cache, the run index and the fused join were finished before the last
piece of the end-to-end path. So no commit has a working cluster with a naive scan, and the baseline already contains
those three. The scan's own benchmark (`bench/scan`) measures them one at a time.

`make bench` on the baseline: 100 million rows, seed 1, 8 server cores, 2 workers, median of 3. The machine's load
average was about 60 on 32 cores, so the latencies were meaningless and both systems' CPU times are inflated.

| CPU ms | q01 | q02 | q03 | q04 | q05 | q06 | q07 | q08 | q09 | q10 | short | all |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Baseline | 38 | 87 | 20 | 71 | 157 | 210 | 167 | 1,886 | 417 | 640 | 73 | 142 |
| DuckDB 2.0.1 | 175 | 499 | 179 | 150 | 70 | 184 | 1,015 | 1,056 | 710 | 2,943 | 236 | 331 |

We expected the scan to dominate. It did not: q08 is 3% of the queries and was 40% of the weighted CPU time, because
its dates shift on each run, so each run uploads about 5 million new rows that every worker decodes and indexes. A
benchmark that repeats one date range hides this cost entirely.
