# An option with an empty value consumed the next argument

**Found by.** An independent tester (a model), at c996b9a.

**How it showed.** `load T --null-text= a.csv b.csv c.csv` loaded two files.

**Cause.** CLI11 treats `--name=` as an option whose value follows.

**Fix.** `RunCommandLine` splits `--name=` into the option and an empty value. Every option of every command refuses an
empty value, which could otherwise pass for 0 or for the default. `--null-text` and `--thousands-separator` accept one.

**Cost.** A script that passed an empty value to get the default must omit the option.

**Tests.** `tests/csv/test_empty_option_value_keeps_file.py`; `test_empty_option_value_is_refused` in
`tests/loading/test_loading.py`.
