# null_list_becomes_integer_list

**Found by.** An independent tester (a model) of the operator's tools, as a lead.

**Symptom.** `load --create` gave `INTEGER[]` to a Parquet list of NULL type in the first file, and refused the text of a later file.

**Cause.** A nested column that needs no decoding took the first file's type, in which NULL had already become `INTEGER`.

**Fix.** Each NULL type in a list, struct or map takes the type that the first other file has at the same path.

**Cost.** None.

**Test.** `tests/loading/test_null_list_keeps_type.py`
