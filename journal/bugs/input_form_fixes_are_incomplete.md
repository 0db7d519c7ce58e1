# input_form_fixes_are_incomplete

**Found by.** An independent tester (a model) of the fixes of the client and `load`.

**Symptom.** Big-endian UTF-16 without a byte-order mark gave no rows: in `load` if its lines end with CR, and in
`read_csv` with `encoding = 'utf-16'`.

**Cause.** `load` looked only for a line feed, and DuckDB's decoder assumes little-endian.

**Fix.** `load` takes the order from either line end. `read_csv` fails with a message that names the byte order if a
buffer has a big-endian mark or line end, and no little-endian line end. It cannot decode such a file, because DuckDB's
decoder has no state in which to keep the order for a buffer without a line end.

**Regression.** A tester (a model) noted that a little-endian file of one line with U+0D00, which is CR in the other
order, was refused. That CR now counts only if more of the other code units are ASCII in big-endian order.

**Cost.** Unmarked big-endian text with CR line ends and no other ASCII character is not recognized.

**Test.** `tests/csv/test_input_form_combinations.py`
