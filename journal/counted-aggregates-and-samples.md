# Holistic aggregates and samples without a single task

## Problem

An ungrouped `quantile_disc`, a `quantile_cont` of anything but integers, `mode`, `histogram`, `approx_quantile` and therefore `SUMMARIZE` gathered all rows in
one task. Two kinds of percentile failed for memory on 50 million rows with 10,000 values. Every sample decoded the whole table.

## Options

| Option | Verdict |
|---|---|
| A summary aggregate per function and type | Not built. A summary cannot spill, so it needs a bound on the distinct values, which a DOUBLE lacks. |
| Several passes that narrow each percentile's range | Not built. It shuffles the least, but its number of stages depends on the data. |
| **Count each value, and find ranks and frequencies with windows over the counts** | Chosen. The median had this plan. The scan's kernels count, and windows already spill and divide by ranges. |
| Counts for `approx_quantile` too | Rejected. `SUMMARIZE` would shuffle every distinct value of every column. It exchanges t-digests. |

One row holds each rank, so `any_value` with a filter selects it for any type, and the last aggregate is again decomposable. The ranks repeat DuckDB's arithmetic.
The [two streaming sorts](ungrouped-median.md) of an ungrouped median are gone, because ranges now bound each window's rows.

A sample of `n` rows is a top-n by random keys. Directly on a table, whose row count is exact, a Bernoulli sample of `n + 12 * sqrt(n) + 100` rows precedes it.

## Results

Worker CPU time on 56 million rows, with one thread and a load average of about 50. Each is the median of two runs. The old plans were not timed.

| Query | Time |
|---|---|
| `quantile_disc` and `mode` of two integer columns with 200 and 500 values | 0.19 s |
| `quantile_cont` of a DECIMAL with a million values | 2.3 s |
| `approx_quantile` | 4.5 s. DuckDB's digest sorts every value, and `SUMMARIZE` now builds one per column instead of three. |
| `count(*)` of `USING SAMPLE 1%` | 3 ms |
| `USING SAMPLE 3` of 12 columns | 124 rows scanned. On cold caches it still loaded nearly every row group, in 14 s. |

## Wrong guesses

- I took the value of a window's row to be the input's. DuckDB restores a sorted column from its key, so `30 days` came back as `1 month`. The old median had this defect too, by its code.
- `mode` counts no two NaNs as equal, and a grouping does.
- Counting does not help a `histogram` of small groups, whose merge step holds every entry in a list that cannot spill. On 12 million rows in 3 million groups, with three workers of
  512 MiB on a loaded machine, it took 7.1 s instead of 1.4 s, and beside a `quantile_disc` it failed for memory. Such an aggregate now shuffles its rows. `quantile_disc` alone took 4.1 s
  instead of 1.5 s, and still counts, because that plan spills. Each figure is one run.

## Not done

A grouped percentile still sorts each group's counts in one task. `mad`, `entropy` and `histogram(x, bins)` gather their rows.

The top-n of a sample needs about twice the sample's bytes, and cannot spill. 5,000 rows of 9.6 KB fail on a worker of 512 MiB, where DuckDB's reservoir fits.
