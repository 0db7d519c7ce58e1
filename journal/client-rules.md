# One set of rules per query

## Problem

The Python package has DuckDB's vendored ICU 66 with time zone data 2025b. libduckdb, which the shell and the servers link, has
ICU 78 with 2026a. A sort key that the client folded or uploaded never equalled a worker's, and `America/Tijuana` differed in 1965.
A plan names a cast only by its types, so workers replaced a cast that the client had registered by the built-in one.

## Options

Only the last was built.

| Option | Assessment |
|---|---|
| Treat ICU calls as client-only | Downloads raw rows for ordinary time zone queries |
| Replace the client's ICU on `LOAD` | Changes the results of local queries |
| Send zone transitions with the plan | A zone name can come from a remote column, and collations remain |
| Link both libraries into the servers | Exact for both clients, at one round trip. The server binary grew from 70 to 82 MB, including a few unrelated commits. |

DuckDB does not report its ICU version. The client sends a checksum of one sort key, and the time zone data's version if its ICU
is a shared library. The DuckDB version fixes the vendored data.

Cast functions cannot be compared by address, because the Python package is another copy of DuckDB. The client compares which
casts are registered with a fresh instance, and treats a differing one as a client-only function.
