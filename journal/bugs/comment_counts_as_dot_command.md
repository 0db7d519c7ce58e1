# comment_counts_as_dot_command

**Found by.** An independent tester (a model) of the fix of [json_format_prints_spurious_array](json_format_prints_spurious_array.md).

**Symptom.** A line such as `.env holds the token`, in a comment or a string, removed the `[]` of every empty result.

**Cause.** Any line that started with a dot and a word counted as a command of the shell.

**Fix.** Only the commands that affect the output count. A comment line that starts with one of those is part of the other bug's remainder.

**Cost.** None.

**Test.** `tests/cli/test_comment_is_no_dot_command.py`
