# wide_rows_cannot_be_deleted

**Found by.** An independent tester (a model) of writes.

**Symptom.** `--replace-where` can fail with `LIMIT_EXCEEDED` on very wide rows.

**Cause.** The copy of the remaining rows read 2,048 rows at a time through a DuckDB query, whose page buffers did not fit
in the job's 512 MiB. It also took a worker of 1 GiB to 1,271 MiB in one run.

**Fix.** Every copy, for a correction or for `files`, is a merge of one segment. A merge sizes its chunks by the width of
the previous rows, to about 8 MiB.

**Earlier attempt.** Keeping the deletion vector when the copy ran out of memory left `files` failing, and is removed. A
higher limit would take a worker of 1 GiB past its own.

**Cost.** A content file can have other bytes than an earlier release would write, with the same rows. That matters only
if workers of both releases store the same missing file at once.

**Test.** `tests/corrections/test_wide_rows_can_be_deleted.py`
