# A full catalog

Above its quota, etcd raises a persistent NOSPACE alarm and refuses every new key and lease. Large results, restarts and
`gc` all need those, so the documented recovery could not run.

| Option | Result |
|---|---|
| A commit limit below etcd's quota | Not built. etcd compares the file size, which only defragmentation reduces, so a catalog that is already full would stay blocked. |
| No etcd quota; each commit compares `dbSizeInUse` with `catalog.quota_bytes` | Chosen. It adds one call to one member per commit; the latency was not measured. The client disarms an alarm left by an earlier version. |

At first `gc` compacted revisions only above the quota. With a quota of 131,072 bytes, `gc` deleted the batch ids, yet the next
commit failed at 147,456 bytes. The probable cause is that the reported size lags behind writes, so `gc` saw less than
the quota. It now always compacts.

In one run, compaction took the member that served it from 143,360 to 24,576 bytes. The other two reported 139,264 until
the next write. A refusal can therefore be transient, and its code stays retryable. A catalog of 8 GiB was not tested.
