# wide_rows_cannot_be_deleted

**Found by.** An independent tester (a model) of writes.

**Symptom.** `--replace-where` can fail with `LIMIT_EXCEEDED` on very wide rows.

**Cause.** The copy of the remaining rows reads 2,048 rows at a time through DuckDB's Parquet reader, whose page buffers
do not fit in the job's 512 MiB.

**Fix.** Partial. If the copy exhausts that memory, a correction keeps the file with a deletion vector, unless that has
more than 16,384 ranges.

**Cost.** The deleted rows stay in the file until the next compaction.

**Open.** `files` needs the copy, and still fails. A higher limit would take a worker of 1 GiB past its own. The
compaction's reader needs less memory, but writes other bytes, and all writers of one content file must store the same
object.

Such a correction also took a worker of 1 GiB to 1,271 MiB in one run (879 MiB in another): a rewrite is not guarded as
a task is.

**Test.** `tests/bugs/promises/test_wide_rows_cannot_be_deleted.py`
