# encoding_option_alters_utf8_file

**Found by.** An independent tester (a model) of the operator's tools.

**Symptom.** With the advised `--encoding windows-1252`, the UTF-8 files of the same load were stored as `MÃ¼ller`.

**Cause.** The option applied to every file that lacks a UTF-16 mark.

**Fix.** A file that is valid UTF-8 throughout is read as UTF-8.

**Cost.** Such a file is read once more in place of being converted. A Windows-1252 file whose only non-ASCII text is
like `Ã¼` is read as UTF-8.

**Test.** `tests/bugs/lost_data/test_encoding_option_alters_utf8_file.py`
