# An empty result printed no JSON array

**Found by** an independent tester of the clients, a model.

**Symptom.** With `--format json` and two queries, one of them empty, the output had one array.

**Cause.** DuckDB's shell prints nothing for an empty result, and `splitplan sql` added `[]` only if the whole script
printed nothing.

**Fix.** The shell's extension prints a marker before each statement that returns rows. `splitplan sql` removes it, and
prints `[]` if no output follows it.

**Cost.** A script without a query now prints nothing instead of `[]`. The `[]` appears only when the next result starts
or the script ends.

**Tests.** `tests/cli/test_json_format_prints_empty_result.py`.
