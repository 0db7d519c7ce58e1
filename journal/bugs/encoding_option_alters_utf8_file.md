# encoding_option_alters_utf8_file

**Found by.** An independent tester (a model) of the operator's tools.

**Symptom.** With the advised `--encoding windows-1252`, the UTF-8 files of the same load were stored as `MÃ¼ller`.

**Cause.** The option applied to every file that lacks a UTF-16 mark.

**Fix.** A byte-order mark overrides the option. A file without one is refused if it is valid UTF-8 and has the lead
byte C2, C3 or E2, or two adjacent multi-byte characters.

**Failed attempt.** Reading every valid UTF-8 file as UTF-8 caused
[encoding_option_is_ignored](encoding_option_is_ignored.md).

**Cost.** Files of different encodings need separate loads. A valid UTF-8 file is read once more. A Windows-1252 file
whose only non-ASCII text is like `Ã¼` is refused, and must be converted first. A UTF-8 file without that evidence, such
as one whose only non-ASCII text is `Paweł`, is decoded as the option says.

**Test.** `tests/csv/test_encoding_option_keeps_utf8_file.py`
