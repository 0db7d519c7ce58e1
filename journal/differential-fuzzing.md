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
which the cluster was right, and left it. That made a result depend on where a table lives. The client now
[uses the session's time zone too](bugs/subquery_casts_in_utc.md). It occurred in 5 of 105,000 queries, so a run of a few thousand would probably have missed it.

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
It is now `tests/sql/expressions/test_fallible_expressions.py`.

## Seeds 59000 to 59023

These gave no mismatch at 1156ec8, where 18,159 results were equal, 8 equalled only unoptimized DuckDB's, and 253 were skipped.
That source still had [a wrong answer under `TRY`](final-promise-check.md#sixth-check-try-in-local-scans), which needs a string offset
beyond 32 bits. The same seeds passed after its fix in 6b2afae; [the guarantees](../docs/guarantees.md#measured-results) have those counts.

## A second oracle

An oracle of our own DuckDB version cannot show the defects that we inherit, so each result is now also compared with DuckDB
2.0.1's. A majority vote would not help, because the cluster and 1.4.3 share their code. Instead each query has a definition in
more basic SQL: an ASOF join as a join with `row_number`, `NOCASE` as `lower`. After any disagreement, both versions run the
definition without their optimizers. Our result must equal theirs, or both results of 2.0.1. This replaces the rule that skipped
unstable queries, and ASOF joins now get NULL keys too.

For a query with a Python UDF, the generator also writes the query for the function's input after every filter, whose size is P4's
`F`. The argument is an MD5 digest, because the other columns compress so well that a whole table can fit in the 64 KiB allowance.

The first run, before any new correction, failed on 108 of 1,600 queries (seeds 100 to 107). The judgements are model-labelled from
the four results of each query; the queries were not minimized.

| Disagreement | Judgement |
|---|---|
| `~` matches a substring in 2.0.1 and the whole string in 1.4.3 | A change of semantics. We follow 1.4.3; the definition is `regexp_full_match`. |
| 2.0.1 prints the seconds of a UTC offset: `-00:36:45` for Lisbon in 1902 | A change of semantics. We follow 1.4.3; the definition removes them. |
| `GROUP BY ALL`, `UNION` and `EXCEPT` under a collation | A defect of 1.4.3 |
| `EXCEPT ALL` under an ICU collation returns the sort key in place of the string | A defect of 1.4.3 |
| ASOF joins with a further predicate, and `ASOF ANTI JOIN` | A defect of 1.4.3 |
| `TRY_CAST(x AS TINYINT) <= 100` holds for an `x` below the type's range | A defect of 1.4.3's optimizer |
| `CUBE (x, TRY_CAST(x AS TINYINT))` has a value where the second key must be NULL | A defect of 1.4.3's optimizer |
| `lead(x, 2 ORDER BY ...)` and `nth_value(x, 2 ORDER BY ...)` | Defects of 1.4.3. The definition selects from a sorted list of the frame's rows. |
| Timestamps before 1976 in `America/Tijuana` | The versions have different time zone databases. We follow the client's, so only the definition on 1.4.3 counts. |
| `COLLATE de` in `> ANY (...)` | A defect of 2.0.1; the definition compares `icu_sort_key`. |
| The median of decimals whose midpoint needs another digit | The versions round differently. We follow 1.4.3; the generator adds the digit. |

## Runs with the second oracle

Each run had fresh seeds and one process per core on virtual machines of 8 cores. All but those from 61000 and 68000 repeated their cached queries after
an append. A run of 50,000 queries takes about 6 minutes on 15 machines. [The corrections](duckdb-corrections.md#defects-that-the-second-oracle-found)
have the causes.

| First seed | Queries | Failed | Kinds |
|---|---|---|---|
| 61000 | 12,800, without UDFs | 47 | ASOF anti and left joins, casts in comparisons, `nth_value`, `row_number`, a collation in a lateral subquery; 8 were differences of 2.0.1 |
| 62100 | 50,400 | 14 | Merged `count(DISTINCT)` calls, `date_trunc`'s nullability, duplicate groups, plans that lost their remote table; 3 `INTERNAL` errors from our own new correction; 3 were differences of 2.0.1 |
| 63000 | 51,520 | 2 | `<>` in `EXISTS`; a breach of P4 by a materialized CTE whose readers had been optimized away |
| 65000 | 47,840 | 0 | 8 further seeds were lost when plain 1.4.3 crashed on an ASOF join in the fuzzer's process. That oracle now has its own. |
| 66000 | 52,800 | 0 | |
| 67000 | 52,800 | 4 | Two from a new key filter, which took the keys of only the first branch of a shuffled union; a `UNION` in a recursive term that was distributed as `UNION ALL`; an `INTERNAL` error for an `IN` list, which plain 1.4.3's join order optimizer also gives and which is not corrected |
| 68000 | 55,200, without appends | 1 | An anti join on an always true comparison of constants. DuckDB's statistics propagation replaces such a join by an empty result. That optimizer can be disabled only for the whole instance, so constant columns are hidden behind a `TRY` while it runs |
| 80016 | 54,400 | 1 | `TRY_CAST(127.5::DOUBLE AS TINYINT)` is -128 in 1.4.3, even without its optimizer. The cast is corrected at execution, so a folded constant keeps the defect |
| 90000 | 54,400 | 0 | |

Several kinds occurred once in 50,000 queries, so a clean run of that size does not show that none is left. Reading the source around each
cause found neighbours that no run had hit: `IS DISTINCT FROM` in `EXISTS`, `CUBE` over both keys of a join, and a predicate on the right side of an
`ASOF RIGHT JOIN`. The generator still has no right or full ASOF join.

Two defects had been in this journal as "unstable in plain DuckDB" or "seen, and not worked around": the duplicate groups and `<>` in `EXISTS`.
Both gave wrong answers to ordinary queries.

## Performance mode

`python -m fuzzer.performance` gives the largest table 1,000,000 rows, uses the default settings, and compares the CPU time of the client and the
whole cluster with that of DuckDB 2.0.1 on native storage. It ignores queries under 50 ms, whose fixed cost would fill the report.
With `--first-seed 212 --seed-count 16 --query-count 30` at `270654a`, 80 of 455 queries took over five times the peer's CPU time. The kinds are
model-labelled from the SQL, without profiles:

| Kind | Ratio |
|---|---|
| An interval join below a selective join | 4,700 |
| `OR` of equalities in `ON` | 17 to 84 |
| A key expression on the large side of a join whose other side is empty or matches nothing | 27 to 53 |
| Correlated aggregates | 25 to 34 |
| `IN` with a NULL element, and top-k without a filter | 17 to 20 |
| `LEFT JOIN` with a predicate on its left side | 6 to 12 |

At `749a46d`, after the indexed joins and wider pruning, the same command reported 46 of 469 queries, and the worst ratio was 86, for a lateral
aggregate. The generator had changed, so the two runs have different queries.

## The campaign of 0.2.0

Seeds 32000 to 32023 found nothing in 9,600 queries. Seeds 32100 to 32115 found
[regular_expression_bound_has_no_rank](bugs/regular_expression_bound_has_no_rank.md). At `dcbe34a`, seeds 33000 to 33075 reported two queries of seed 33035. The
generator and the oracles are unchanged, so that seed still reports them.

| Query | Difference | Explanation |
|---|---|---|
| 220 | One row, where 2.0.1 has four; 1.4.3 gives no result to compare | `date_trunc('day', timestamp)` is a `DATE` in 1.4.3, so a `time_bucket` of 5 hours returns that day. The anti join alone gives the same row on local copies. The whole query was not checked further. |
| 247 | No match, where both versions have some | A `TIMESTAMPTZ` is tested with `IN` against a `TIMESTAMP` subquery, which both versions [convert in UTC](bugs/subquery_casts_in_utc.md). The equality join of the same columns has no match in plain DuckDB either. |

At `dc6ea34`, seeds 34000 to 34075 reported four queries.

| Seed and query | Difference | Explanation |
|---|---|---|
| 34033, 160 | An offset of -08 for Tijuana in May 1953, where 2.0.1 has -07; 1.4.3 gives no result to compare | The versions' time zone rules differ: plain 1.4.3 has -08 for that time. The other rows were not compared. |
| 34062, 367 and 34066, 252 | `DOWNLOAD_LIMIT_EXCEEDED` | Each aggregates a UDF's result over more than 1 MiB of raw rows, which is refused by default. 7b872fd refuses them too. |
| 34075, 309 | 157 rows, where 2.0.1 has 161 | The `time_bucket` of a `DATE` again. Run separately, plain 1.4.3 returns the same 157 rows. |
