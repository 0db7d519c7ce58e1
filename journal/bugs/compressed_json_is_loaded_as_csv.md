# compressed_json_is_loaded_as_csv

**Found by.** An independent tester (a model) of the operator's tools.

**Symptom.** `load --create` read `events.jsonl.gz` as CSV if its lines split evenly, and took the first record for a header.

**Cause.** `RejectOtherFormats` tested the suffix without removing `.gz` or `.zst`.

**Fix.** It removes them first.

**Cost.** None.

**Test.** `tests/csv/test_compressed_json_is_not_csv.py`
