# Leads that are not bugs in the current code

A model checked these leads. "Read" means that it ran nothing for that lead.

| Lead | Why it does not hold | Evidence |
|---|---|---|
| A backup with a live pin records the fingerprints of later batches | Only batches below the horizon get fingerprints, and the pin holds the horizon. An [expired pin](bugs/backup_refuses_later_batch.md) was a bug. | The control in `tests/backup/test_restored_backup_accepts_later_batch.py` |
| A delayed duplicate of `ClearDatabase` erases history | The deletion requires a random request key, which it deletes, and the restore's leadership. | Read |
| `catalog restore` reuses table ids under running coordinators | A table's id is the snapshot id of its creation or rollback, and a restore continues after the last recorded snapshot. | Read |
| After `backup restore`, a reused table id gives a wrong scan or a wrong cached column | `ScanResolver` compares the table's name, its schema version and each column's id, name and type. `CommitPrefetcher` can keep an outdated schema, but a cache key includes the column's type, so it only wastes a load. | Read |
| `ProbePositions` compares positions and not content, so a collection trusts a stale head | A stale head needs a restart of the catalog, after which `VerifyCatalog` compares the head's record by content, before any collection ([record](bugs/old_catalog_with_stale_replicas.md)). | Read |
| `deploy generate` accepts a changed bucket | It does, but coordinators refuse a bucket that does not hold the catalog's database, before any write or collection. | Read |
| The file cache keeps a read that raced a rewrite | An entry is stored only if the file's version is the same after the scan. The racing query itself can see a mixture, as in plain DuckDB. The three reported mismatches were not repeated. | Read |
| `ResidentMemory::WaitForDecoders` holds its CPU slot | It does, but `ReclaimStalledSlots` frees the slot after 25 to 50 ms. | Read |
| The AVX2 and SSE4 kernels are not tested | `KernelsTest` runs once for every target that the machine supports. | It passed for both |
| The limit of raw rows refuses `FROM wh.t, json_each(doc) LIMIT 10`, which c996b9a answered with a small download | The lateral join reads its whole input before the `LIMIT`. `FROM (FROM wh.t LIMIT 10), json_each(doc)` runs. | On 1,000,000 rows, c996b9a downloaded all of them: 49.9 MB on the socket, or 17.5 MB for `value` alone |
| It likewise refuses a `UNION ALL` with a UDF branch under `ORDER BY ... LIMIT` | It does if the UDF yields a sort key or filters a branch, or if another branch is local. c996b9a downloaded a whole branch in those cases. | Of 18 forms on 1,000,000 rows, c996b9a downloaded 3.2 to 38.5 MB for the 7 that are refused. The other 11 download under 0.01 MB in both versions |

One lead remains unchecked: a replaced built-in overload is a [documented limit](../docs/guarantees.md), whose test needs a second C++ extension.

## Not yet tried

- With 150 queries in flight on three cores, commits took a median of 15 s, and 500,000 rows were not yet covered by views.
- The verifier of segments has a budget of 2 GiB whatever the coordinator's memory, and its queue can delay small commits behind a wide load.
- With an unclosed quote, `store_rejects` records an empty `csv_line` and a wrong position.
- `connection.sql("SELECT year(day) ...")` fails on month-name dates, although `execute` works. `relation.query()` fails after `USE wh`.
- One run of a client fuzzer stalled without an explanation; two reruns and 936 reconnections did not.
- `load` decodes `k=a%20b` as `a b`, although fastparquet does not escape it. It stores duplicate map keys, and makes dates of versions such as `2024.10.3`.
- `files` may list a copy of a corrected segment whose read-back failed, because it only tests that the key exists.
- A backward jump of both the coordinators' and the store's clocks may change earlier `committed_at` values.
- `load` stores `2025-W53-1` with `%G-W%V-%u` as 2025-12-29, although 2025 has no week 53.
- `cluster up --settings` with `{"object_store": null}` once erased the bundled store's keys from `topology.json`.
- `json_execute_serialized_sql` read another snapshot than the rest of its statement in one of two tries, probably through a connection of its own.
- `committed_at` is set before the head swap, so a stalled commit may change the answer of `AT (TIMESTAMP => ...)` for a past time.
- `load` stores the upper-case `\x48656C6C6F` in a `BLOB` as `H656C6C6F`, which is DuckDB's reading.
- A `backup restore` that is paused before its fences may fence a database that another restore has created meanwhile.
- `backup create` accepts a location with another database's backups, and `restore` takes the newest of either by default.
- `load` splits `route,origin|via|destination` at `|` if only the data rows end with a comma.
- After an election has cleared the token cache, the renewal of a pin needs the object store.
