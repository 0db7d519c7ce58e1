# struct_with_json_cast_kills_workers

**Found by.** An independent tester (a model) of storage and views.

**Symptom.** Comparing a column with one text value cast to a struct with a JSON field corrupted the worker's heap.

**Cause.** The cast converts one row, and the JSON field's cast gives its result a validity mask with room for that row.
`Vector::Flatten` of the constant NULL then clears the bits of 2,048 rows. This was read in DuckDB's source, and the
fix's effect confirms it.

**Fix.** In the servers, `Vector::Flatten` first grows the mask of a constant NULL. That covers every function that
leaves a short mask.

**Cost.** One more call and comparison for each flattened vector; not timed.

**Test.** `tests/containment/test_workers_survive_struct_with_json_cast.py`
