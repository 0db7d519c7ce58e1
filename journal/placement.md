# Placement: what runs on the client, and what it reveals

## Problem

Any `SELECT` must give DuckDB's result, download little more than that result, and upload only the local values that the
cluster has to compute on.

## The base plan instead of a cost model

The design proposed dynamic programming over sites. We built only the base plan (upload each maximal local subtree, run
the rest remotely) and made the size-dependent choices at run time (`large-local-inputs.md`). The reason: a CSV's row
count is a guess before it is read (1,835 estimated for a 600-row test file), and the download bound must not depend on a
guess.

Delim joins and CTEs need their readers on their own site. Placement first assumes that every reader can be remote, records
each owner whose reader ends up below a download, and repeats with those owners local. A CTE with a local definition is
hoisted above the bridge, so each reader uploads only the columns and rows that it uses.

## DuckDB optimizations that cross the cut

| Optimization | Risk | What we did |
|---|---|---|
| Statistics propagation and compressed materialization | Copies the minimum of a private column into a remote expression | Clear the `statistics` callback of each local scan before the optimizer. `disabled_optimizers` was no option: it is global to the instance |
| Late materialization | Splits a local scan in two | Cleared in the same pass |
| Dynamic join filters | An upload would depend on pipeline order | Removed from joins whose probe side has a remote table |
| `IN` lists | DuckDB gives the list and the join's mark column the same binding, so the analysis took the mark for a local column | The list gets a new table index |

## Opaque ids

Options: one id per row, or one dictionary per column. A row id hides equality too, but a one-byte flag would come back as
17 or more bits per row and break the download bound, and grouping needs per-column ids anyway. A dictionary id never has
more entropy than its value. With 50,000 route keys the upload is 126,695 bytes without the region and 150,023 with its
rank.

The first version followed single columns through projections, groups and sorts. Each later step came from a query that
still uploaded a label:

1. `upper(region)`: compute expressions of one input before the upload. We do not move an expression that can fail,
   because it would see rows that the join drops. DuckDB's `CanThrow` misses narrowing between decimals, so casts have
   their own test.
2. `coalesce(region, 'unplanned')` above an outer join: we first shifted the ranks so that the constant had id 0. That
   allowed one constant per column and was replaced by step 3.
3. Independently written queries joined two summaries on a label, put labels through `UNION ALL`, `CASE`, `PIVOT` and a
   recursive CTE, and all uploaded the label; `keys_only` even accepted the first as a join key. Now columns and constants
   that meet are merged into one domain with one dictionary, and the constants' ids are written into the plan at run time.
4. A `UNION` with local rows at the top uploaded them only to download them again. It now runs on the client.

Not built: evaluating a mixed output expression such as `s.code || p.note` after the download. It would keep `note` local,
but a NULL note makes the result smaller than the downloaded operand, which can break the download bound.
