# Garage and etcd under power loss

## Problem

System-call traces showed that Garage, with `data_fsync` and `metadata_fsync` on, syncs an object before it answers, but
not the parents of new directories. Killing a process cannot test this, because the page cache survives.

## Method

Ten virtual machines of 8 cores, set up from `docs/deployment.md` with TLS: three with the catalog and Garage, two with a
coordinator and HAProxy, four workers, and a client. Four writers loaded batches of 30,000 rows without pause, with
background compaction on. Every 12 to 32 s, all machines lost power at once: every process was killed and every unsynced
write dropped. After each restart we deleted the workers' caches, so that they could not hide a lost object, read every
row back, and compared the batches with a list of acknowledgements kept on a disk that lost nothing.

## Result

| Power losses | Acknowledged batches | Lost | Doubled or partial | Committed but not acknowledged |
|---|---|---|---|---|
| 12 | 1,233 | 0 | 0 | 7 |

Garage stays. The simulated disk persists all earlier creates and renames at any fsync, as ext4's journal does, so this
run says nothing about the unsynced parent directories on a file system without that property. The launcher's library
[syncs them](bugs/block_directories_are_not_synced.md).

## The main job on the same machines

With 20 million shipments, 8 analysts with their own tokens ran the ten queries twice through HAProxy, with the 2 GB CSV
and a commit every second. All 160 answers, on 11 snapshots, equalled plain DuckDB's.

Separate machines showed two faults that loopback had hidden or made rare:

- `token create` aborted at exit in 1 of 600 runs, inside OpenSSL's exit handler (`rpc-failure-detection.md`). After the
  fix, 1,500 commands and 400 Python clients all exited cleanly.
- These machines' ephemeral ports start at 16384, inside the range from which `cluster up` chose ports, and 1 of 60 local
  clusters failed to bind. The range is now 8192 to 16383.
