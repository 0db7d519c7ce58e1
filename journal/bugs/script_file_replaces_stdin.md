# `splitplan sql -f` read the script as /dev/stdin

**Found by** an independent tester of the clients, a model.

**Symptom.** A script that read `/dev/stdin` got its own lines instead of the piped rows, without an error.

**Cause.** `-f` was implemented by making the script the standard input.

**Fix.** The script is passed to the shell's own `-f`.

**Cost.** None.

**Tests.** `tests/pipes/test_script_file_keeps_stdin.py`.
