# decimal_exponent_is_slow

**Found by.** An independent tester (a model) of the clients.

**Symptom.** A sum over a pandas column of 200,000 values such as `Decimal('1E+2')` took 132 s instead of about 1 s.

**Cause.** The fix of [python_decimal_parameter](python_decimal_parameter.md) called `dladdr` for each native frame of each such value.

**Fix.** The answer for each address is cached.

**Cost.** Such values still take about four times the CPU time of others: 0.19 s against 0.05 s for 10,000, in one run.

**Test.** `tests/loading/test_large_decimal_exponent.py`
