# A folded cast of a float constant wrapped around

**Found by.** An independent tester, a model, who followed the known leads on SQL.

**Symptom.** `127.5::DOUBLE::TINYINT` was -128, so `--replace-where "id > 127.5::DOUBLE::TINYINT"` deleted every row.

**Cause.** DuckDB checks the range before it rounds. The correction, `CheckFloatCasts`, ran only on the executable plan,
after constant folding.

**Fix.** It now also runs first on the bound plan. It had also missed the casts of list and array elements, struct
fields and map entries, which it now covers.

DuckDB evaluates a `LIMIT`, a table function's argument and the like while it binds, before any pass. So the extension
also corrects the database's default binder of casts, for these casts and for that of text such as `7.5e-9`.

**Failed attempt.** Casts added with `RegisterCastFunction` counted as the client's own, so they ran on the client and
their input was downloaded.

**Cost.** One more pass over each bound plan. Once the extension is loaded, statements without a remote table get these
two corrections too.

**Tests.** `tests/corrections/test_folded_float_cast_is_exact.py`, `tests/corrections/test_deletion_predicates.py`.
