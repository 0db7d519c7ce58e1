# Pruning through expressions, inputs and statistics

## Problem

Ranges came only from `column op constant`, through integer casts and one cast between DATE and TIMESTAMP. They pruned
segments; a worker derived its own filters from the plan. Ordinary predicates therefore scanned everything.

Rows scanned of 5 million, in 10 yearly partitions clustered by `sensor`. Each row shows one mechanism by itself.

| Query | ad3ebeb | Now | Mechanism |
|---|---|---|---|
| `year(ts) = 2020` | 5,000,000 | 527,040 | Inverted call |
| `ts > TIMESTAMPTZ '2025-06-01'` | 5,000,000 | 265,280 | Inverted cast |
| `sensor IN [45, 4507]` | 5,000,000 | 2,000 | List rewritten to `IN` |
| Join on two DOUBLE keys | 5,000,000 | 2,000 | Keys cast back |
| Join on one NOCASE key | 5,000,000 | 1,000 | Key computed per dictionary entry |
| `ts > (SELECT max(ts) ...) - INTERVAL 1 DAY` | 10,000,000 | 265,280 | Statistics, then a constant bound |
| `ORDER BY ts DESC LIMIT 3` | 5,000,000 | 265,280 | Bound from statistics (792,320 on old segments) |
| `count(*), min(ts), max(ts)` | 5,000,000 | 0 | Statistics |

## Options

Only the chosen options were built. The others were rejected by reasoning, not by measurement.

- **A hand-written inverse per function.** Each one repeats DuckDB's rounding, calendar and overflow rules, and DuckDB's own
  inverse of `date_trunc` is wrong (duckdb-corrections.md). Rejected.
- **Evaluate the expression on each segment's bounds.** It needs DuckDB in `storage` and in the row group cursor, and costs an
  evaluation per tree entry. Rejected.
- **Binary search over the argument (chosen).** An allow-list states only that a call is monotonic. A bound is an argument at
  which DuckDB's result was seen to be outside the range, so a NULL or an error proves nothing and only steers the search. An
  interval costs at most 128 evaluations, once per query.
- **One interval, or a union.** One interval cannot express `month(ts) = 12`, two periods from a file, or the irregular values
  below. A union of up to 32 travels as its envelope plus `gaps`, which an older reader can ignore.
- **Bounds from inputs: on the coordinator, or on workers.** Both call one function. The coordinator decodes uploads of one chunk
  and prunes segments. Workers know broadcasts and large uploads, and use the bounds that the encoded column already holds.

## What is not monotonic

| Case | Handling |
|---|---|
| `year` of a TIMESTAMPTZ in 2025 BC is 2025. Years of five digits sort wrongly as text. `-NaN` is the greatest value. | Arguments outside a regular range are always kept. |
| Local time repeats when the offset decreases. | The bound moves by the spread of the offsets within three days, which is usually 0. A fixed margin of two days would read 49 hours for "the last hour". |
| January 30, 23:00 plus a month is later than January 31, 01:00 plus a month. | A margin of 7 days |
| `127.5::TINYINT` is -128. | The regular range ends at the target's limits. |
| `fee * 1.2345678` widens `fee` to DECIMAL(17, 2) and has no overflow check, so a probe wrapped around. | The regular range ends where the product leaves its type. |

The last two were wrong guesses that dropped rows. The five seeds of the property test passed; 30 more found the cast, and asking
what else can wrap found the product. The lesson: a call must be monotonic over the argument's *type*, not only over the values
that the plan can produce. After the fix, 55 seeds of 250 generated queries pass. Run more seeds after extending the allow-list.

## Related changes

- **`--replace-where` with 2,000 ids** compared each row with each constant. DuckDB's mark join would lose the rows' order, so the
  loader's sessions hash the list instead. On 5 million rows and a busy machine: 14.5 s before, 2.7 s after, one run each.
- **Dictionary filters are bound lazily.** A join to all 60,000 titles looked up every row group's dictionary, although another
  filter left 104 rows. The filter now waits until the passing rows pay for it, and that scan's CPU time
  fell from 26 ms to 0.5 ms (one profile each).
- **`LIKE` searches the dictionary once** for its longest literal. The gain is small if that literal is common: TPC-H q13's filter
  went from between 281 and 336 ms to 227 ms with its scan, and q09's from 21 to 14 ms (single runs, busy machine).

## Not done

- A filtered top-n stops only within a task. A shared threshold would make a task's output depend on timing.
- `count(*)` with a filter does not use the row counts of the segments that the filter covers.
- Uploads of over 2,048 rows and remote subqueries prune row groups, but not segments.
- Row group statistics cover integers, dates and timestamps only.
