# An infinite TIMESTAMP_MS join key failed the query

**Found by** an independent tester of the scan and operators, a model.

**Symptom.** A join of a remote `DATE` column to local `TIMESTAMP_MS` keys failed with a conversion error if one key was
infinite.

**Cause.** The scan's optional key filter casts the keys to the column's type. DuckDB's cast of an infinite
`TIMESTAMP_MS` to `DATE` throws, even as a `TRY_CAST`.

**Fix.** The scan omits the filter for such keys.

**Cost.** That join receives the rows that the filter would have dropped.

**Tests.** `tests/placement/test_infinite_millisecond_join_key.py`.
