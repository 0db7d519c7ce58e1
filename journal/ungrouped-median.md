# An ungrouped median that spills

[Ranges](counted-aggregates-and-samples.md) have since replaced this plan.

## Problem

DuckDB's `median` keeps every value outside its memory limit. The stage planner therefore counts each value and finds the
middle ones with a window of running totals. That window spills its rows but keeps about 3 bytes for each in memory: for
70 million distinct values it needed 188 MB, and the query failed on a 512 MiB worker ([worker-memory.md](worker-memory.md)).

## Decision

Without groups, each window function became a sort followed by a streaming window, which keeps no state per row. The
running total streams in ascending order. The grand total is not known until the end, but it is the largest running total,
so a second, descending sort brings it to the first row, where `first_value` streams it.

A grouped median keeps the blocking window, because DuckDB streams only windows without partitions.

## Result

The 70 million values took 117 s on 512 MiB workers, in one run on a loaded machine. The price is a second sort. The
blocking window took 48 s with 3 GiB, but the two were not timed under the same conditions. Computing the total in its own
stage would avoid that sort, and was not measured. `tests/memory/test_worker_memory.py` has the query.

Integers with few distinct values use [histograms](value-summaries.md) instead.
