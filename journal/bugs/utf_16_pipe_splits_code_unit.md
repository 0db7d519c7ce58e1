# utf_16_pipe_splits_code_unit

**Found by.** The developer (a model), while testing the CSV scan with each source and encoding.

**Symptom.** With `encoding = 'utf-16'`, a pipe that delivers an odd number of bytes in one read gives garbled text or
a parse error, as in plain DuckDB. Files are not affected.

**Cause.** DuckDB's decoder assumes that each read ends with a whole code unit.

**Fix.** The file system of `pipe_replay.cpp` continues a read of a pipe until it has whole code units.

**Rejected attempt.** A replacement of the decoding function could carry the odd byte over, but DuckDB takes a read of one
byte, which decodes to nothing, for the end of the file.

**Cost.** A read of any pipe can wait for one more byte.

**Test.** `tests/pipes/test_utf_16_code_unit_across_reads.py`
