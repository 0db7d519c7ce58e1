# Validating untrusted plans

## Problem

DuckDB's deserializer trusts its input. It binds table functions, which opens files; casts a type's description to the
class that the type id implies; writes an ENUM's values into an array of a separately stated size; and recurses without
a limit. A check of the finished plan comes too late for all of these.

## Options

| Option | Outcome |
|---|---|
| A catalog with only safe functions | Not built: it covers functions, but not types, lengths or depth |
| Scan the bytes first | Not possible without a schema: fields carry an id and no wire type |
| A `Deserializer` subclass | Chosen. DuckDB passes each field's name to it, so a value is checked before DuckDB sees it |

A second pass type-checks the plan. Only the coordinator runs both; workers accept plans from the cluster alone.

## What the tests found

- 15,000 single mutations of five plans crashed execution in one place after types and bindings were checked: a
  median's fraction travels as bind data and is used as an array index. It is now checked.
- The allow-list first left out `__internal_compress_*`. Remote tables have no statistics, but a constant column does,
  and a random query produced such a call. They are now allowed, but rebound from their actual argument types, because
  their serialized form selects an implementation freely and string decompression trusts a length byte.
- The documented examples of the allowed scalar functions, and 775 aggregate calls of varied argument types, survive
  two serializations with equal results. The exception is `bitstring_agg(x)` without bounds, which needs statistics.
- Settings were first applied as text. DuckDB reads a Boolean setting without a cast, so any query that consulted one
  failed. The in-process tests missed it because they applied no settings; now they do.

Bind data is private to each function, so these checks cannot prove memory safety. That would take a process boundary.

## Bind data

DuckDB binds a function again when it deserializes it, unless the function has its own deserializer. Random mutations
rarely give such a function consistent but wrong data, so `bind_data_test.cpp` combines the arguments, bind data and
result types of different calls of each.

- Most mismatches are harmless, because DuckDB 1.4 checks a vector's type on every access.
- Three combinations crashed, all of them `struct_pack` with more result fields than arguments: the extra fields stay
  uninitialized. Result types are now checked for it, `struct_insert`, `union_value` and the lambda functions.
- The aggregate inside `list_aggregate` was not validated at all. It is now.
- The unmodified calls found the opposite fault: `date_part(['year', 'day'], d)` was refused, because binding removes its
  first argument and validation assumed the last. A test now runs every scalar overload that it can build arguments for.
