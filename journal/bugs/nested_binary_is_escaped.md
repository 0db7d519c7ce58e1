# nested_binary_is_escaped

**Found by.** An independent tester (a model) of the operator's tools.

**Symptom.** A binary struct field was stored in a `VARCHAR` field as `Zo\xC3\xAB`, if the struct also had a `BLOB`
field.

**Cause.** The check for escapes compared only whether each whole type contains a `BLOB`.

**Fix.** `ConvertsBlob` compares the types field by field.

**Cost.** If one field is converted, an escape in any binary field of the value refuses the load.

**Test.** `tests/loading/test_nested_binary_is_exact.py`
