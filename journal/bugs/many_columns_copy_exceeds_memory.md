# many_columns_copy_exceeds_memory

**Found by.** An independent tester (a model) of recent fixes.

**Symptom.** A correction that copied a segment of 4,000 `VARCHAR` columns took a worker of 1 GiB to 1,751 MiB. Before the
fix of wide_rows_cannot_be_deleted, the peak was 775 MiB.

**Cause.** A chunk of 2,048 rows of those columns takes 125 MiB, whatever its row count. The merge held several, while
one query with three aggregates for each column computed the new segment's bounds.

**Fix.** That query takes 500 columns at a time. The merge allocates output chunks for their row count, stages only
nested columns, and frees an input when it ends. The peak is about 1,020 MiB.

**Wrong guess.** The merge's chunks seemed to be the whole cause. Shrinking only those left 1,624 MiB.

**Cost.** A new segment's footer is parsed once for each 500 columns. The memory of a merge still grows with the number
of columns; more than 4,000 were not measured.

**Test.** `tests/loading/test_many_columns_fit_memory.py`
