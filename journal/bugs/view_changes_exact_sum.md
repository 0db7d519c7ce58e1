# view_changes_exact_sum

**Found by.** An independent tester (a model) of the known leads on SQL.

**Symptom.** With a view, `sum(amount * rate)` over `DOUBLE` was 2e-10 although it is 0 in every order of addition, so
`HAVING` gained a row.

**Cause.** The rollup computed `sum(amount) * rate`, which omits the rounding of each product. Quotients and
`sum(decimal::DOUBLE)` had the same fault. The view fuzzer had shown it, and its factors were then changed to one sign.

**Fix.** A factor leaves a sum only in exact arithmetic. A cast to `DOUBLE` leaves it only for integers below 2^53.

**Cost.** Sums of a `DOUBLE` product or a quotient with a local factor scan the table instead of a view; the time was
not measured. `test_view_matching.py` expected a view for one such query, and now expects none.

**Test.** `tests/views/test_view_keeps_exact_sum.py`
