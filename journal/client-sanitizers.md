# The client under the sanitizers

**Method.** `tests/client/test_client_lifecycle.py` runs a Python process with the instrumented extension and the
preloaded runtime, against a real cluster. Four threads open connections and cursors with 1 or 4 DuckDB threads. They run
hybrid joins and a `PIVOT`, leave results and `BEGIN` blocks open, interrupt running and idle statements, fail statements,
close a connection from another thread during a fetch, and close it. Python, DuckDB and gRPC are not instrumented.

```sh
make build-sanitizer-address TARGETS=lib/splitplan.duckdb_extension
SPLITPLAN_CLIENT_SANITIZER=address SPLITPLAN_WORKLOAD="7 6" pytest tests/client/test_client_lifecycle.py  # seed, rounds
```

The `thread` extension links only with an empty `absl::Mutex::Dtor`, as in `tests/unit/sanitizer_defaults.cpp`, which we
passed as an object in `CMAKE_MODULE_LINKER_FLAGS`. Its `TSAN_OPTIONS` had `detect_deadlocks=0`, and suppressed races in
`libgrpc`, `libgpr`, `libabsl_` and `libcares`.

**Result**, for 168 connections each:

| Sanitizer | Reports |
|---|---|
| Address and undefined behavior, without leak detection | None |
| Thread | 65, none of which we judge to be a race |

Of those, 11 have no frame of ours. In 49, the download's state is destroyed after a task of DuckDB has used it. The other 5
free that task's chunks or the task itself. DuckDB orders those accesses with its task counter and reference counts, whose
atomic operations the sanitizer cannot see. We grouped the reports by their stacks and read samples. None has a receiving,
watching or pin-renewing thread of ours racing with the statement on a live object.

**In CI.** `make test-sanitizers` runs one round under AddressSanitizer, in about 10 s. The thread run is not in CI: a
suppression of DuckDB's frames would also hide our races, since one side of each is called by DuckDB.
