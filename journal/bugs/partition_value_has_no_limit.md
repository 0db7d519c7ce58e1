# A long partition value enlarged every commit

**Found by.** An independent tester, a model, who tested access control.

**Symptom.** One row with a partition value of 60 MB made every later manifest, of any table, 60 MB.

**Cause.** Each manifest holds the first partition value of each table, and its size had no limit.

**Fix.** The coordinator refuses a new segment whose partition value exceeds 4,096 bytes, with `LIMIT_EXCEEDED`.
Compaction and deletions in existing partitions are exempt.

**Cost.** A load with a longer value, which earlier releases accepted, fails.

**Tests.** `tests/loading/test_partition_value_limit.py`.
