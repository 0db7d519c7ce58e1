# A Python parameter Decimal('5E+2') is bound as 5

**Status.** Fixed for parameters in a process that has called `splitplan.connect`. Open for a process that only loads the
extension, and for such a value in a data frame or a `ConstantExpression`. Those two tests are marked as expected to fail.

**Found by** an independent tester of loading and public bug reports, a model.

**Symptom.** `weight_kg < ?` with `Decimal('500.00').normalize()` selected the rows below 5.

**Cause.** In DuckDB's Python module, `PyDecimal::ToDuckValue` uses a positive exponent as the scale. `Decimal('5E+2')`
becomes the `DECIMAL(3,2)` 5.00, exactly as `Decimal('5.00')` does, before any extension sees it.

**Fix.** `splitplan.connect` wraps the five methods of DuckDB's connection class that take parameters, and writes such
values without an exponent. We first judged this impossible, having considered only a proxy, which would not be a
`DuckDBPyConnection`. A plain wrapper hides the caller's data frames, because DuckDB searches only the innermost frame,
so the call is evaluated in a frame with the caller's variables. Copying them eagerly would keep deleted values alive.

**Why the rest is open.** The extension receives a valid `DECIMAL` and cannot know what the program passed, and the
module's conversion has no hook: `Decimal` is an immutable built-in type. Only a corrected module would help.

**Cost.** The methods are wrapped for every DuckDB connection of the process, and parameter lists are copied.

**Tests.** `tests/bugs/inherited/test_python_decimal_parameter.py`.
