# Reading the clients against the S3, etcd and gRPC documentation, and DuckDB's source

The tests run against Garage and a small etcd, which reach few of the documented limits. The clients were therefore read
against the S3 API reference (ListObjectsV2, and PutObject, DeleteObjects and CreateBucket as quoted in the SDK's
headers), etcd's maintenance guide, error table and request checks (`v3rpc`), and gRPC's `channel_arg_names.h`. Nothing
was run against Amazon S3.

## Mismatches

| Behavior of the service | Before | Now | Test |
|---|---|---|---|
| S3: a listing with status 200 can be invalid | Malformed XML and error documents were retried, but a truncated page without a token was followed by a request with an empty token | Retried | Scripted server |
| S3: a stored object has an ETag | Any 200 that was not an error document acknowledged a PUT | Retried without an ETag | Scripted server |
| S3: DeleteObjects requires `Content-MD5` | The SDK sent only a CRC-64 | Both are sent | Scripted server, Garage |
| S3: `SlowDown` | Every node retried after the same delays | Jitter | None for the jitter |
| etcd: above its quota it refuses writes until an alarm is cleared | Retried for 10 s, then reported as a lost quorum | Fails at once with the remedy; the quota is 8 GiB instead of 2 | etcd with a quota of 1 MiB |
| gRPC: a string that is not UTF-8 gives `INTERNAL` with no message | A Latin-1 `--batch-id` was retried for 31 s and called retryable | `INVALID_ARGUMENT` at once | Cluster |

The quota matters because a batch id is kept for a week: at 500 bytes each, 7 commits a second fill 2 GiB before any of
etcd's own overhead.

## Checked without a change

| Subject | Finding |
|---|---|
| Paged listings | Follow the token, also after an empty page. |
| Single PUT and multipart limits | A loaded segment has at most 1 GiB and a rewrite cuts at 224 MiB, below the 5 GB of one PUT. Multipart upload is not needed. |
| Partial batch deletes | Errors of single keys repeat the batch. Batches have 100 of the 1,000 keys allowed. |
| CreateBucket outside us-east-1 | Needs a location constraint, but is sent only to Garage. |
| 128 operations a transaction | etcd limits conditions and operations separately. The largest transaction has 128 operations and no condition. It puts no key twice, which etcd refuses. |
| 1.5 MiB a request | A commit record's names are bounded, and a token's record is limited to 64 KiB. |
| Range paging | Each page has its own revision, so compaction cannot fail a scan. Collection needs only the keys that exist throughout, and the horizon's transaction checks the pins again. |
| Compacted watches | Storage uses no watch. |
| Lease expiry | etcd deletes keys some time after the TTL. Every condition is on a key, never on elapsed time. |
| Defragmentation | etcd reuses compacted pages, so it is needed only after the quota is exceeded. |
| Message size | 256 MiB in both directions. Listing the files of 250,000 segments takes about 22 MB. |
| Metadata size | An error is cut to 2,500 bytes, at most 7,500 after percent-encoding, within 8 KiB. |
| Keepalive | Nodes ping every 2 s during calls only; etcd permits one a second. |
| Retries | gRPC's are off. Ours repeat only idempotent or conditional calls. |

## Not changed

- S3 credentials are a fixed key pair; there are no session tokens or instance roles.
- A 403 or `NoSuchBucket` is retried for 15 s like any failure, because another endpoint can answer differently.
- gRPC resolves a name at most every 30 s, so a host whose address changes can be unreachable for that long.
- A commit is one message. 10,000 partitions of a table with about 1,000 columns would exceed it, after the upload.

## DuckDB 1.4.3

*Read* means that the assumption was checked in the named source file. *Run* means that statements on a library's loans, with
UUID keys and nested columns, gave plain DuckDB's result or error in Python. The Python module's source was not available.

| Subject | Assumption | Evidence | Finding |
|---|---|---|---|
| Catalog | An unknown table is a planning error | Read: `bind_drop.cpp`, `bind_simple.cpp`, and a search of the binder for optional lookups | False with `IF EXISTS`; [fixed](shell-startup.md) |
| Catalog | No statement treats a remote table as a native one | Run: `duckdb_*`, `pragma_*`, `CHECKPOINT`, `ANALYZE`, indexes, ten kinds of writes | No crash; writes are refused. `storage_info` is empty, and `DROP VIEW IF EXISTS` of a table is no error. |
| Rebinding | A statement is planned at most twice, first as a copy | Read: `client_context.cpp` | Holds |
| Transactions | An abandoned autocommit statement is rolled back, which releases its pin | Read: `client_context.cpp` | Holds, at the next statement |
| Transactions | Uploads see uncommitted rows, and a remote error aborts the block | Run | Holds |
| Prepared statements | An execution sees new parameters and local rows | Read: `client_context.cpp`. Run: also after `ROLLBACK` and `DETACH` | Holds. After `SET TimeZone`, a remote cast uses the new zone, while DuckDB keeps that of `PREPARE`. |
| Settings | Those that change results travel | Run: time zone, calendar, collation, order, division, scalar subqueries | Holds |
| Interrupts | Only the connection and results refer to the context | Read: the holders of `shared_ptr<ClientContext>`, `physical_result_collector.cpp` | So do prepared statements, which only delay cancelling, and the materialized collector; [fixed](python-interrupts.md) |
| File cache | Serialized expressions identify an input | Run | They also hold text offsets, which caused misses; [fixed](file-cache.md) |
| File cache | Hive columns and `filename` survive the wrapped reader | Run | Holds |
| CSV | The header is the first line that is not blank | Run, through `load` | False with `skip = 0`; [fixed](saved-csv-files.md) |
| CSV | A quote opens only at a field's start | Read: `csv_state_machine_cache.cpp` | Also after one space; the line scan does the same |
