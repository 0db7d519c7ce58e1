# decimal_above_precision_wraps

**Found by.** An independent tester (a model) of the operator's tools.

**Symptom.** Polars wrote a sum of 899.91 into a `DECIMAL(4,2)` column, and `load` stored 244.55.

**Cause.** DuckDB's reader narrows a physical value to its logical type without a check, and `load` checks only the casts that it adds.

**Fix.** Before a load, `VerifyValueRanges` reads each decimal, 8- or 16-bit integer, date, time and timestamp leaf without its annotation, at any depth,
and refuses a value that the logical type does not hold.

**Rejected.** Checking the decoded vectors cannot see a value that has wrapped. Decoding these types in SQL would rebuild every ordinary list, map and struct.

**Cost.** Those columns are read twice, the first time on one thread. Two loads of 10 million rows with four such columns took 7.1 and 8.7 s
instead of 5.7 and 6.1 s, on a loaded machine. A decimal above its precision is refused even if it did not wrap.

**Test.** `tests/loading/test_decimal_above_precision_is_refused.py`
