# json_format_prints_spurious_array

**Found by.** An independent tester (a model) of the clients.

**Symptom.** Under `sql --format json`, a script with `.once`, `.output`, `.import` or `.dump` printed a `[]` that belonged to no query.

**Cause.** The fix of [json_format_omits_empty_result](json_format_omits_empty_result.md) takes a query without output on stdout for an
empty result. That also describes a redirected result and the shell's own queries.

**First fix.** A script with a command that redirects results or runs queries gets the shell's output unchanged.

**Left open by it.** Such a script prints nothing for an empty result. A script that `splitplan sql` does not read in advance, an open stream or a file over
4 MiB, still gets the extra `[]`.

**Rejected.** Counting the rows in the extension: it cannot tell where the stock shell prints, or which queries are the shell's own.

**Fix.** `--format csv` and `json` no longer use the shell; see [shell-startup.md](../shell-startup.md#csv-and-json-without-the-shell).

**Test.** `tests/cli/test_csv_and_json_output.py`
