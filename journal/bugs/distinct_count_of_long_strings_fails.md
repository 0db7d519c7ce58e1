# `count(DISTINCT)` of long strings did not spill

**Found by** an independent tester, a model.

**Symptom.** 400,000 strings of 1 KB failed with `LIMIT_EXCEEDED` on 512 MiB workers, where `SELECT DISTINCT` succeeded.

**Cause.** The sets of a `DISTINCT` call must fit in a worker's own operator, and DuckDB's operator, which the repeated task uses, also ran
out of memory.

**Fix.** `SplitDistinctCounts` removes the duplicates in a grouping below the aggregate, which spills. It applies if that count is the only
call, has no `FILTER`, and has one grouping set without floating-point, interval or nested keys. Other `DISTINCT` calls keep their limit.

**Cost.** On 3 million short strings and a loaded machine, a count in 20 groups took 0.5 s instead of 0.4 s, and a total 0.3 s instead of
0.4 s.

**Test.** `tests/memory/test_distinct_count_of_long_strings.py`
