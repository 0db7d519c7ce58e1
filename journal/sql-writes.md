# Writes in SQL

## Problem

The warehouse was read-only in SQL: a derived table passed through the laptop, and a correction needed the command line.
Coordinators are stateless, uploads must never reach the object store, and compaction rewrites recent segments every few seconds.

The options below were compared by reading the code. Only the chosen ones were built.

## Where a transaction lives

| Option | Against it |
|---|---|
| On one coordinator | It is lost with that process, and the load balancer must be sticky. |
| In the client, as a list of segments | The download grows with the write, and the coordinator must decode every segment to trust its statistics. |
| **A manifest under the writer's lease** | Each statement stores one, with all edits so far, so a long transaction costs quadratic metadata. |

Reads need no new code, because the layer is a snapshot, and collection already keeps the objects of a live lease.

## Conflicts of DELETE, UPDATE and MERGE

| Option | Against it |
|---|---|
| Fail if a segment within the scan's ranges is new or changed | Every compaction and nearly every append is a conflict. |
| Run the whole statement again | A statement that takes longer than the feed's interval never commits. |
| Record the row mapping of each merge | It covers neither phantoms nor the rewrites of other deletions. |
| Keep compaction away from the table | An idle transaction stops it. |
| **Run the plan on the changed segments, and compare checksums of the matched rows** | The client must keep its uploads until the commit. |

One check covers compaction, phantoms, and concurrent deletions and updates, and its cost follows what was committed meanwhile.
The checksum is a sum of 64-bit hashes. DuckDB's `hash` of the plain columns lost updates: it XORs the halves of a 128-bit integer, so a `DECIMAL(38,0)`
that went from 0 to -1 looked unchanged, as did NULL against `[]` or a struct of NULLs, and 0.0 against -0.0. Those types are now hashed as sort keys, as text or with their sign bit.
Only the sign of a zero inside a nested value that also holds a `TIMESTAMPTZ` is still missed, because that text depends on the time zone.

The checksum first covered only the columns that a statement reads. That lost an update: of two transactions that each select a balance and then set it to a constant,
both committed. In a `BEGIN` block it now covers the whole row.

The first design took the scan's ranges from the plan as it was. But the planner narrows ranges with the table's own statistics, so a merge of a key above
the table's maximum would not have seen a concurrent merge of that key. The scan of row ids therefore has no column bounds.

A statement that loses a race validates and then runs again, while the winner starts its next statement at once. So the losers join a queue per table.

DuckDB commits its databases in the reverse order of their first use. So a transaction that drained a temporary table into the warehouse kept
the deletion after a conflict, and lost those rows. Every transaction now opens the temporary database first.

## Row ids

A cached column would have been the smallest change, but a segment has another id in a layer than after its commit, and 2.5 MB for each scanned row
group would displace useful columns. The scan builds the ids of a row group when one of its rows first matches.

## Measurements

[The manual](../docs/writing.md#timings) has the times. A large write spends most of its time in DuckDB's Parquet writer and in zstd, and takes 2 to 5 times as
long as in a DuckDB file. A profile of the update of every tenth row shows the same functions, because its vectors exceed the range limit and the segments are rewritten.
A cross join that expanded 5 million rows to a billion took 27 s, and left one of 4 workers idle, because its scan had 5 row groups.

## Not built

- A local input is one task's, however large. Sending segments as `load` does would be a second path.
- Partition values need UTC, and all stages of a plan share its settings. A plan that needs both zones is refused.
- `DELETE` without a condition scans the row ids.
- A long `UPDATE` can adopt appended rows, but runs again if those arrive together with a compaction of rows that it has updated. That run holds compaction back with a barrier.
