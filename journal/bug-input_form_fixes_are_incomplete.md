# input_form_fixes_are_incomplete

**Found by.** An independent tester (a model) of the fixes of the client and `load`.

**Symptom.** Big-endian UTF-16 without a byte-order mark gave no rows: in `load` if its lines end with CR, and in
`read_csv` with `encoding = 'utf-16'`.

**Cause.** `load` looked only for a line feed, and DuckDB's decoder assumes little-endian.

**Fix.** `load` takes the order from either line end. `read_csv` is open, with no attempt yet, and its test is
marked as expected to fail.

**Test.** `tests/bugs/wrong_answers/test_input_form_fixes_are_incomplete.py`
