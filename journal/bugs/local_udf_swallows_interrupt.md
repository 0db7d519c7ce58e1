# local_udf_swallows_interrupt

**Found by.** An independent tester (a model) of the second batch of fixes.

**Symptom.** A UDF's transient exception became a NULL group without an error, and Ctrl-C inside the UDF was lost.

**Cause.** The attempt at `local_udf_downloads_raw_rows` called the UDF twice under `TRY`, once for the value and once
for the failure flag. `TRY` also catches `KeyboardInterrupt`.

**Fix.** That attempt is undone. One call that returns both would cure the wrong answer, but not the lost interrupt.

**Cost.** None remains: the later fix of `local_udf_downloads_raw_rows` uses no `TRY`.

**Test.** `tests/cancellation/test_local_udf_propagates_interrupt.py`
