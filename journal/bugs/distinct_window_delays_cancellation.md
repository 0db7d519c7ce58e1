# distinct_window_delays_cancellation

**Found by.** CI on a loaded machine, in case 8 of `EndlessQueryTest`. On an idle one the case took 1.4 s of its 1.5 s.

**Symptom.** A `DISTINCT` window aggregate with `EXCLUDE` ran for 0.9 to 1.1 s of CPU time after its cancellation.

**Cause.** A profile showed DuckDB's naive aggregator hashing the frames of 2,048 rows. They all lay in one chunk, so it reached no check.

**Fix.** The guard also checks before each such hash. The case now ends 7 ms after its cancellation.

**Cost.** One more call for each hashed row; not measured.

**Test.** `tests/unit/containment/execution_guard_test.cpp`, unchanged.
