# Three defects of DuckDB's TRY

## Problem

New tests of [guards above outer joins](independent-sql-check.md) passed twice and then crashed in two of three runs, in the
plain DuckDB reference. We had treated `TRY` as safe, and generate it to defer the errors of local expressions, so queries
without a `TRY` of their own were affected too. An independent review then found two more defects by reading DuckDB 1.4.3's executor.

| Defect | Effect in splitplan |
|---|---|
| After an error, `TRY` evaluates each row into a vector of one element, and `COALESCE` writes at the row's index in the chunk. | The client crashed. One query with `TRY(coalesce(...))` ended all three workers of a cluster. |
| A function's result shares the validity mask of an input with NULLs, and `TRY` writes its NULLs there. | A failing `chr(code)` made `code` itself NULL and lost its error. `--partition-by "TRY(z::INT) % 2"` stored 1,000 of 2,000 values as NULL, and `--replace-where` did the same to the rows that it kept. |
| A function that is labelled infallible caches an uninitialized result for a Parquet dictionary when it throws. | `--replace-where "TRY(chr(code)) IS NOT NULL"` deleted all 9,000 rows instead of keeping 3,006. |

We knew the third defect, but had applied its workaround only to the client's local inputs. The fuzzer found none of the three,
although it compares thousands of queries per run. It skips those on which plain DuckDB fails, so it cannot see a lost error.

## Options

| Option | Result |
|---|---|
| Rewrite only a `TRY` of a `COALESCE` or `CASE` | Committed first. It left the second defect. |
| Emit `TRY(struct_pack(v := x)).v` | 700 random guarded queries went from 15 wrong answers, 18 lost errors, 2 spurious errors and 16 crashes to none. It needs a bound function and an alias, which plans omit. |
| Wrap the operand of every `TRY` in a cast to its own type, and mark its functions as fallible | Chosen. The cast has its own full vector, copies no values and needs no catalog. |

Serialization drops that cast, so each site applies `BufferTryOperands` to the plan that it executes: the client, the workers,
and the sessions that load and rewrite segments. This also protects workers from older clients.

We did not time queries with a `TRY`. The freight mix has none, but pays for the search and for [label masking](enum-labels.md).
`bench.single_query --row-count 20000000 --seed 9311` gave a weighted CPU time of 38.7, 33.0 and 44.9 ms at caba26e, and 49.2, 33.8
and 32.6 ms at 6b2afae, alternating on one machine. The peer's own times varied by a third, so these runs cannot resolve a small cost.

## Wrong guesses

We assumed that an operator's expressions include all that it evaluates. A predicate that DuckDB pushes into a scan is stored apart,
so `WHERE TRY(chr(code)) IS NULL` on a local Parquet file still selected no rows, as in plain DuckDB. The rewrite now visits those too.

We first exempted the functions that we list as infallible. `substr` is one, but fails on an offset beyond 32 bits, so
`--replace-where "TRY(substr('abcdefg', o)) IS NOT NULL"` still deleted all 6,000 rows instead of keeping 1,052. No function under
a `TRY` is exempt now.

The first fix for loads added an optimizer extension to the `DBConfig` with which the database is opened. It compiled and had no
effect, because DuckDB does not copy that field. Only the regression test showed it.

`tests/sql/expressions/test_fallible_expressions.py` compares errors as well as results on 400 random queries. All four of its seeds fail
at b798aaf.
