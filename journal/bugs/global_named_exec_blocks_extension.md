# global_named_exec_blocks_extension

**Found by.** An independent tester (a model) of the fix of [python_decimal_parameter](python_decimal_parameter.md).

**Symptom.** `LOAD` failed in a script with a global named `exec`, and called that object with the correction's source.

**Cause.** The extension's command resolved `exec` in `__main__`.

**Fix.** It takes `exec` from `builtins`.

**Cost.** None.

**Test.** `tests/python/test_extension_loads_beside_global_named_exec.py`
