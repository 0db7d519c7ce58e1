# print_command_removes_empty_array

**Found by.** An independent tester (a model) of the fix of [comment_counts_as_dot_command](comment_counts_as_dot_command.md).

**Symptom.** Under `sql --format json`, an empty result directly before `.print` has no `[]`. Neither has one after `.echo on`, `.changes on` or `.open`.

**Cause.** `splitplan sql` takes any output between two markers for the first query's result. `.open` replaces the connection that prints the markers.

**Fix.** `--format csv` and `json` no longer use the shell; see [shell-startup.md](../shell-startup.md#csv-and-json-without-the-shell).

**Test.** `tests/cli/test_csv_and_json_output.py`
