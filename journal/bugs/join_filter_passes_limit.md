# join_filter_passes_limit

**Found by.** An independent tester (a model) of recent fixes.

**Symptom.** `(FROM 'plan.parquet' LIMIT 1000) JOIN lanes USING (lane)`, joined to a remote table, counted 1,000 rows instead of 182. `OFFSET` and `ORDER BY ... LIMIT`
were affected too. Plain DuckDB 1.4.3 has the fault for most of those forms.

**Cause.** A hash join pushes the range of its build keys into the scan of its probe side, through `LIMIT` and top-n, so those count only matching rows.
By the source, the same function passes `DISTINCT ON`, and also places the filter of a top-n operator.

**Fix.** A join or top-n operator loses its filter if that can pass one of those three.

**Cost.** Such a scan reads more rows, and the join cannot use a perfect hash table. Not measured.

**Test.** `tests/sql/joins/test_join_filter_stays_above_limit.py`
