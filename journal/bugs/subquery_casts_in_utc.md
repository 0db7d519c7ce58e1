# IN, ANY and ALL converted a subquery to TIMESTAMPTZ in UTC

**Found by** the differential fuzzer, and confirmed by an independent tester of the known leads on SQL, a model.

**Symptom.** Outside UTC, `shipped_at IN (SELECT local_time ...)` matched other rows than `shipped_at = (SELECT
local_time ...)`.

**Cause.** DuckDB binds that cast without the session. The cluster was once right, because deserialization binds it
again, and we then made it agree with DuckDB.

**Fix.** That change is undone. `RebindTimeZoneCasts` binds the cast with the session on the client too, so the result
does not depend on where a table lives.

**Cost.** The result differs from DuckDB 1.4.3 and 2.0.1, so the fuzzer compares it with a definition that has an
explicit conversion.

**Tests.** `tests/sql/subqueries/test_subquery_casts_in_session_time_zone.py`.
