# Differential fuzzing

## Problem

Placement, staging and the fused scan each rewrite plans, and each was tested alone. The fuzzer (`tests/fuzzer`) tests
them together, through stock DuckDB and a real cluster. A seed chooses 1 to 5 workers, six skewed tables, their layouts, a
time zone, and thresholds that make small tables shuffle. Each table reference is randomly remote, a local table or a local
file. Each result is compared with plain DuckDB's in values and types, and its download is counted on the socket.

## Runs

| Run | Queries | Failures | Causes |
|---|---|---|---|
| First seed | 300 | 48 | Boolean settings applied as strings; unresolved column bindings on the client |
| Seeds from 1000 | 27,000 | 41 | 38 ASOF joins; 3 others |
| Seeds 3000 to 3209 | 105,000 | 12 | 5 time zone casts, 5 nested `BETWEEN`s, 2 unstable in plain DuckDB |
| Seeds 5000 to 5159, 660 queries each, commit `8c1ca0d` | 105,600 | 1 | Unstable in plain DuckDB |

In the last run, 102,391 results were equal, 69 equalled plain DuckDB's only with its optimizer off, and none exceeded the
download bound. Plain DuckDB failed or took over 2 s on 3,128 queries, and changed its own answer with its settings on 11.
The one reported failure has no remote operator; plain DuckDB with two threads returned 12 different row counts for it in
60 runs, ours among them.

## What we learned

**Serialization does not preserve casts.** DuckDB casts the column of an `IN`, `ANY` or `ALL` subquery to `TIMESTAMPTZ`
in UTC, but a deserialized cast is bound again and uses the session's time zone. We first saw this as a defect of DuckDB in
which the cluster was right, and left it. That made a result depend on where a table lives. The client now makes the UTC
conversion explicit. It occurred in 5 of 105,000 queries, so a run of a few thousand would probably have missed it.

**The bridge evaluates local inputs that plain DuckDB skips.** DuckDB cannot evaluate `BETWEEN` on a struct or list in a
filter, but never tries if the other side of the join is empty. We now split it into two comparisons. Another failing
local expression can still raise an error that plain DuckDB avoids in this way.

**Plain DuckDB is not a perfect oracle.** Besides `duckdb-join-defects.md`, version 1.4.3 returns duplicate groups for a
`GROUP BY` over a `ROLLUP` with several threads, and its join operators disagree about `> ALL` on structs that contain
NULL. The cluster now avoids the second defect. We considered removing these forms from the
generator, which would also have stopped testing their stable cases. Instead, after a mismatch, the fuzzer sets the query
aside only if plain DuckDB changes its own result with two threads and nested loop joins. The exception is ASOF joins,
whose NULL left keys the generator omits; a unit test checks those against a subquery.

## Seeds 30000 to 30059

With the relays, summaries, new key indexes and partial-result cache in the build, 400 queries per seed and their repeats after
appends gave no mismatch and no breach of P4. 45,062 results were equal, 17,577 of them with cached partial results, and 17
equalled only unoptimized DuckDB's. 740 were skipped because plain DuckDB failed or timed out, and 4 because its own result varied.

## Seeds 58000 to 58023

At 67f7421, 400 queries per seed gave no mismatch: 17,954 results were equal, 9 equalled only unoptimized DuckDB's, and 329 were skipped.
Seeds 55000 to 55015 had also passed, on a source with [wrong answers and crashes under `TRY`](try-defects.md). A small generator
for that class, with NULLs and invalid values in each column and a comparison of errors, failed on 51 of 700 queries at e4723bc.
It is now `tests/sql/test_fallible_expressions.py`.

## Seeds 59000 to 59023

These gave no mismatch at 1156ec8, where 18,159 results were equal, 8 equalled only unoptimized DuckDB's, and 253 were skipped.
That source still had [a wrong answer under `TRY`](final-promise-check.md#sixth-check-try-in-local-scans), which needs a string offset
beyond 32 bits. The same seeds passed after its fix in 6b2afae; [the guarantees](../docs/guarantees.md#measured-results) have those counts.
