# Frames that are inverted in some rows failed internally

**Found by** an independent tester of access and clients, a model.

**Symptom.** `mad`, and `lead` or `lag` with an `ORDER BY` argument, failed with `INTERNAL` if columns gave a frame a
start after its end.

**Cause.** DuckDB subtracts the frame's bounds without clamping them.

**Fix.** The end offset of a `ROWS` or `GROUPS` frame is clamped so that the frame is empty but not inverted. A row
whose `RANGE` frame is inverted gets the result of a second call with an empty frame. A first attempt used the segment
tree for such frames, which made `count(*)` 0 and left `EXCLUDE TIES` wrong.

**Cost.** One more call for a `RANGE` frame that is not provably ordered.

**Tests.** `tests/sql/windows/test_inverted_frames_are_empty.py` and `tests/sql/windows/test_window_frames.py`.
