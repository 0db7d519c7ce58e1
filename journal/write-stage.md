# The write stage

## Problem

A view's build ran as a query, left its result on the workers, and then called `RewriteSegments` to store it. That second path had its own
queue, placement, memory reservation and retry rule, and its threads were outside the CPU scheduler. SQL writes and imports need the same step.

## Options

They were compared by reading the code; only the last was built, and its speed was not measured against the old path.

| Option | Against it |
|---|---|
| The query's last stage stores its own output | A scan without a sort has many small tasks, so it would store many small segments, and a merge of those would store small ones again. The sort's memory and the encoder's would add up. |
| A range shuffle before the write | It moves sorted rows a second time, and unsorted rows have no key. |
| **A further stage whose tasks read consecutive outputs of the producer's tasks** | The rows are encoded as batches once more, as on the old path. |

The chosen stage groups the producer's tasks by their actual row counts, so segments have their full size for any plan. Its output rows are
the serialized segments. That makes them ordinary units, which are accepted from one attempt and withdrawn if a nondeterministic producer
runs again, so the scheduler needed no new rule. The objects of other attempts hold the writer's lease id, and are collected.

A task encodes, describes and uploads on its own thread under the execution guard, so it is preempted and charged like any other.

## Not built

Corrections and merges still use `CompactionService`. [sql-writes.md](sql-writes.md) added partitions and deletions to the stage.
