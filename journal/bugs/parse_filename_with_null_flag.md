# One row's NULL option changed parse_filename in other rows

**Found by** an independent tester of the known leads on SQL, a model.

**Symptom.** If `trim_extension` was NULL in a vector's first row, no name of that vector was trimmed.

**Cause.** The path functions test their options for NULL in the first row only. `parse_path` even takes its separator
from that row.

**Fix.** A call of the four path functions whose options are not constant is evaluated one row at a time. A NULL option
means its default, as for a constant.

**Cost.** Such calls are slower. Not measured.

**Tests.** `tests/sql/expressions/test_parse_filename_with_null_flag.py`.
