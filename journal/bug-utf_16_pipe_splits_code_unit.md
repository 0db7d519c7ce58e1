# utf_16_pipe_splits_code_unit

**Found by.** The developer (a model), while testing the CSV scan with each source and encoding.

**Symptom.** With `encoding = 'utf-16'`, a pipe that delivers an odd number of bytes in one read gives garbled text or
a parse error, as in plain DuckDB. Files are not affected.

**Cause.** DuckDB's decoder assumes that each read ends with a whole code unit.

**Fix.** None. The decoder and its file handle are private to the reader, and the sniffer uses them before the
extension can. A replacement of the decoding function could carry the odd byte over, but DuckDB takes a read of one
byte, which decodes to nothing, for the end of the file. A file system for pipes that fills each read has not been tried.

**Test.** `tests/bugs/inherited/test_utf_16_pipe_splits_code_unit.py`
