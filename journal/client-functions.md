# Small downloads below client-only functions

**Problem.** A Python UDF must run on the client, and every operator above it used to follow it there. With the UDF in a
view, a join with three local keys downloaded a million rows (7.9 MB) for a result of one row. A CTE whose readers were on
both sides of a client operator was downloaded whole. The fuzzer found 114 such queries among 2,400.

## Options

| Option | Outcome |
|---|---|
| Inline views before binding | Not built: a subquery has the same plan, and DuckDB does not pull projections above joins |
| Pull up predicates and top-n only | The earlier state. It left every computed column below its joins |
| Pull up every client-only expression as a list of deferred steps | Chosen. It passes filters, joins, unions, windows and limits, and is applied below the first operator that needs its result |
| Semi-join reduction: copy the join's other side below the download | Chosen as well, where a step cannot pass (a UDF below an aggregate) or should not |
| Keep a CTE's rows in the cluster between calls | Not built: it needs state with a lease and recovery. Copies of a deterministic definition give the same rows on one snapshot |

Neither rewrite suffices alone. A join can repeat rows, so a step that passes it would download and evaluate a row once per
match; the semi-join downloads it once. The semi-join needs a second evaluation of the other side, which an unordered
`LIMIT` does not allow; the step then passes the join. Local scans are never copied, because a file can change and a stream can be read only
once. They become CTEs of the client.

Above an outer join or a union, a step is guarded by a marker column, so that the function never sees a padded row.

## Mistakes

- A deferred column leaves a placeholder in its projection. A later projection over all columns recorded a replacement for
  that placeholder and overwrote the one that led to the deferred value. The plan then returned `false` instead of the column.
- `EXPLAIN` reports the bindings `0.0` and `0.1` whatever its child is. They equaled those of a replaced scan column, so only the
  explained form of a query failed to bind. We first searched the join rewrite for this.
- A local recursive CTE counted as remote because it contains a CTE reader, so it was neither copied nor passed.

## Results

| Check | Before | After |
|---|--:|--:|
| Breaches of the download bound, fuzzer seeds from 60000 | 114 in 2,400 | 0 in 1,200 |
| The same with only UDF queries | Not run | 0 in 2,760 |

The two rewrites were not measured separately. In 1,200 further queries with the UDF at random positions, one result
differed from DuckDB 1.4.3's: duplicate groups above a `CUBE`. Stock DuckDB with a Python UDF and two threads has that
fault too, in 21 of 40 runs.

## The download limit

The limit applied to each call, so ten branches of a `UNION ALL` could download ten times as much. A coordinator sees one call, and
calls can run at once. It therefore reports its limit with each chunk, and the client adds up the statement's batches.

`SELECT *` on a large table streamed up to the limit before it failed. The limit counts compressed bytes, so metadata alone
proves nothing: a constant column takes a few bytes per batch.

| Option | Outcome |
|---|---|
| Refuse by the uncompressed size | Would refuse compressible results that fit |
| Withhold such a result until it is complete | Built first. It buffers up to the limit on the coordinator, and `fetchone` no longer streams |
| Extrapolate the first 256 KiB to the table's row count | Chosen, with a margin of 2, and only if the stored size exceeds the limit too. The client receives no row |

## One rule for remote columns

**Problem.** A call on a remote column kept every later operator on the client. Whether its download was refused depended on the form of
those operators, so an anti join on `clean(depot)` downloaded a million rows, and `GROUP BY clean(depot)` was refused.

| Option | Outcome |
|---|---|
| The lookup table of local columns, for any column | Chosen. Its arguments are the largest expressions that the cluster can compute, and a predicate uploads only the keys that satisfy it |
| The same, in place of the pull-up and the semi-join reduction | Not built. They are what "after every filter" means: without them, a view with `clean(note)` joined to three keys downloads every note |
| The same, in place of the download of rows and its measurement | Not built. Functions with side effects, lateral functions and two warehouses need that download. A filter that keeps most of ten million unique values would be refused, or would send them three times |
| A budget of 16 MiB | Not built. It would accept 16 times as many raw rows, and only move the point of refusal |

The arguments inherit the budget of the rows that they replace, so the rule does not refuse a statement that had no budget. For such a
statement an estimate chooses: at most 100,000 arguments, and a tenth of the rows. The keys are sorted, because consecutive ids in hash
order would not fit where their rows did.

Two mechanisms went with it. The mark join of a long `IN` list is now a step of the pull-up, which replaces a separate pass and also
lets it follow a limit. Every filter outside the download's pipeline now has the budget, whatever its form and the operator below it.

A million rows with 1,001 depots, beside 60 tables of 100 columns; two workers on a loaded machine, the second of two runs, bytes on the socket.
The old figures include 181 KB of schemas where the statement reads every column.

| Statement | 6fb4b1f8 | With the rule |
|---|---|---|
| Anti join on `clean(depot)` | 2,388,181 bytes, 0.73 s of client CPU | 1,588 bytes, 0.016 s |
| `GROUP BY clean(depot)` | Refused | 1,412 bytes, 0.009 s |

With `--udf-probability 0.2`, 327 of 800 fuzzer queries from seed 61000 used a lookup table, and none differed from DuckDB.

**Cost.** One more scan, remote call and pin. Nearly unique arguments that fit the budget cross the link three times: down, up, and in the result.
