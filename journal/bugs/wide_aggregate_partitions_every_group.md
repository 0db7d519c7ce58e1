# wide_aggregate_partitions_every_group

**Found by.** An independent tester (a model) of the scan and operators.

**Symptom.** A `GROUP BY` with about 1,100 aggregates takes minutes, where 800 take seconds.

**Cause.** One block of 2,048 wide group rows exceeded the share at which the table is full, so a partition was divided
until it had one group.

**Fix.** A partition of at most 2,048 groups is divided only if the memory beside its rows exceeds that share. Other
tables are unchanged, because a higher limit would make them allocate further blocks.

**Cost.** None.

**Test.** `tests/memory/test_wide_aggregate.py`
