# A spilled ASOF RIGHT or FULL join crashed every worker

**Found by** an independent tester of the clients, a model.

**Symptom.** With a right side above a task's memory and strings over 12 bytes, each worker that tried the task died with
`SIGSEGV`.

**Cause.** The task is repeated with DuckDB's operator and external sorts. That operator scans its sorted right rows twice.
By its source, the first scan turns the string offsets of a block into pointers and can stop without turning them back, and
the scan for unmatched rows converts them again. DuckDB also chooses an external sort by itself, so avoiding `force_external`
would not suffice.

**Fix.** Workers never run DuckDB's operator for these join types. They number the right rows in a materialized CTE, find
each left row's match with an inner or left ASOF join on the keys alone, and add the right rows with an outer hash join on
the number. All of these spill.

**Failed attempt.** With the right rows as the hash join's build side, the query took over 45 s: the pinned hash table left
the ASOF join's merge sort too little memory, so it wrote and reread whole blocks for each vector.

**Cost.** Such a join stores its right side once more and runs a hash join. One that fits in memory still uses the indexed
join.

**Tests.** `tests/execution/test_spilled_asof_right_join.py`.
