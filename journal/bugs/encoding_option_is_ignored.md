# encoding_option_is_ignored

**Found by.** An independent tester (a model) of the fix of encoding_option_alters_utf8_file.

**Symptom.** `load --encoding windows-1252` stored `JOSÉ’S` as `JOSɒS`.

**Cause.** A file that was valid UTF-8 overrode the option. In Windows-1252, an upper-case accented letter before a
symbol is valid UTF-8.

**Fix.** Only a byte-order mark overrides the option. Otherwise `load` follows it, or refuses a file that is
[evidently UTF-8](encoding_option_alters_utf8_file.md), where the cost is listed.

**Test.** `tests/csv/test_encoding_option_applies.py`
