# `cluster up --settings` could not reset a setting

**Found by** an independent tester of the operator's tools, a model.

**Symptom.** A saved `true` or number stayed when the file changed it to `false` or 0.

**Cause.** Protobuf's merge skips fields that have their default value.

**Fix.** Each field that the file names is cleared in the saved settings before the merge. A list is therefore replaced
instead of extended.

**Cost.** None.

**Tests.** `tests/client/test_settings_can_be_reset.py`.
