# sql_output_still_truncates_at_nul

**Found by.** An independent tester (a model) of the fix of [sql_output_truncates_at_nul](sql_output_truncates_at_nul.md).

**Symptom.** A column name with `chr(0)`, as from a `PIVOT`, is still cut there in CSV and JSON. So is a value after `.mode csv` under `--format table`, after `.open`,
or after `PRAGMA disable_optimizer`. Conversely, `.mode duckbox` under `--format csv` refuses a value that it can print.

**Cause.** The check is an optimizer extension that examines values, and it knows `--format` but not the shell's current mode.

**Fix.** `--format csv` and `json` no longer use the shell; see [shell-startup.md](../shell-startup.md#csv-and-json-without-the-shell).

**Open.** `.mode csv` under `--format table`, and a column name in the interactive shell. An extension cannot read the stock shell's mode.

**Test.** `tests/cli/test_sql_output_formats_keep_nul.py`
