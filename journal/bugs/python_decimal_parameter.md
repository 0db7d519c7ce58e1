# A Python parameter Decimal('5E+2') is bound as 5

**Found by** an independent tester of loading and public bug reports, a model.

**Symptom.** `weight_kg < ?` with `Decimal('500.00').normalize()` selected the rows below 5.

**Cause.** In DuckDB's Python module, `PyDecimal::ToDuckValue` uses a positive exponent as the scale. `Decimal('5E+2')`
becomes the `DECIMAL(3,2)` 5.00, exactly as `Decimal('5.00')` does, before any extension sees it.

**Fix.** The module reads every `Decimal` through `as_tuple`. When the extension loads into a process that has imported
the module, it runs `decimal_correction.py`, which replaces that method in the type's dictionary. For a positive exponent
it returns the expanded digits, but only if the module is on the native stack and the calling Python code is not itself
reading `as_tuple`. That covers parameters, data frames, `ConstantExpression` and UDF results, with or without the package. It
also corrects `1E+258` and `1E-258`, of whose exponents the module kept 8 bits.

**Failed attempts.** A proxy for the connection would not be a `DuckDBPyConnection`. Wrappers of the five methods that
take parameters missed every other path, and caused `decimal_wrapper_gaps` and `parameter_with_flat_attribute`; they are
removed. We had judged the rest impossible because `Decimal` is immutable, which holds only for `setattr`.

**Cost.** Each `as_tuple` of the process runs twice, through Python code. A value with a positive exponent also needs a
native backtrace. Native code that a UDF calls can get the expanded tuple, which is the same number.

**Tests.** `tests/python/test_decimal_parameter.py`.
