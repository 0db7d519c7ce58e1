# input_form_fixes_are_incomplete

**Found by.** An independent tester (a model) of the fixes of the client and `load`.

**Symptom.** Big-endian UTF-16 without a byte-order mark gave no rows: in `load` if its lines end with CR, and in
`read_csv` with `encoding = 'utf-16'`. Two `UNION` variables that hold 1 month and 30 days get one value.

**Cause.** `load` looked only for a line feed, and DuckDB's decoder assumes little-endian. Equal constants are kept
apart by their text, which does not name the member of a `UNION`.

**Fix.** `load` takes the order from either line end. The other two are open, with no attempt yet, and their tests are
marked as expected to fail.

**Test.** `tests/bugs/wrong_answers/test_input_form_fixes_are_incomplete.py`
