# ENUM labels in remote plans

## Problem

DuckDB serializes all labels of an `ENUM` with each occurrence of its type. A column that was uploaded as a value or join key,
as for `lag` or `arg_max`, therefore revealed the labels of filtered rows and those that no row has. A pandas `Categorical`
keeps its categories after a filter, so this was common.

## Options

| Option | Why not |
|---|---|
| Upload text | It sorts and hashes differently, and a downloaded string can exceed the bound that a one-byte code sets |
| Upload integer codes | Every cast and every function that prints a value, such as `to_json` on a nested one, needs a rewrite |
| An `ENUM` of the uploaded labels only | It changes `enum_code`, `hash` and the physical width, and depends on the rows, so each execution must bind again |
| Replace the types in the plan tree | Types also occur in the private bind data of functions, and a missed one leaks silently |

## Decision: mask labels while serializing

The client's plan keeps the real types. The serializer writes a placeholder for each label that is not required. The mapping is
injective and shared by all types, so codes, order, type equality and casts between `ENUM`s are unchanged. Batches carry codes and
no types, so uploads, downloads and their caches need no change. The required labels are computed for each remote call, from
the batches that it sends. That covers prepared statements and the strategies for large inputs.

Remote tables have no `ENUM` columns, so a value in the cluster has one of few sources:

| Source | Required labels |
|---|---|
| An uploaded row, a constant or an `IN` list | Its own |
| A cast of a string that is chosen among those | Those that equal one of the strings. Placeholders avoid all of these strings, or `'#1'::tier` would succeed. |
| Any other cast to the type, `from_json`, and `enum_range` and its relatives | All. `EXPLAIN` shows it and `keys_only` refuses it. |
| `union_tag` | All, but they are the member names that the `UNION` type already carries |

Running a cast of remote strings on the client would keep its labels private, but downloads the strings, before any filter on
the result. `keys_only` still allows the cast if the statement spells out every label.

The cluster still learns the number of labels, the codes of uploaded values, and which masked labels two types share.

## Constants that hold labels

`typeof(tier)`, `enum_range(NULL::tier)` and `PIVOT ... IN tier` become strings before placement, so masking does not see
them. A constant that is only output or grouped on now gets an opaque id; `EXPLAIN` reports the others. Earlier, we turned each into the column of a cross product with one local row, which gave it an opaque id, and
removed that again after a review:

- `s IN enum_range(NULL::code) AND s::INTEGER > 3` became a join, and DuckDB pushed the cast below its guard.
- `DELETE ... RETURNING typeof(tier)` gave an invalid plan.
- The binder leaves no trace of `typeof`, so we matched the text `ENUM('`. Ordinary literals matched too, `keys_only` refused
  them, and a special case for `SUMMARIZE` downloaded a whole table.

`SUMMARIZE` unnests its column types without the user naming them. That `UNNEST` runs on the client, but only above one aggregate row.

## Measurements

- We called each aggregate, macro and generic scalar function with an `ENUM`, and a list, struct and map of one, in 18 argument
  patterns. DuckDB accepted 603 calls. Four reported `Labels Sent`; the others equalled DuckDB and sent only uploaded labels.
- The plans and upload digests of the 105 retail and 10 freight queries are byte-identical before and after. Compare them
  on one cluster: three freight plans also differ between two loads of the same data.
- Finding the labels decodes an upload with an `ENUM` value once more, on one thread. `arg_max` on 5 million local rows took
  439 to 576 ms of client CPU time, against 232 to 281 ms before (three and two medians of 7, busy machine).
