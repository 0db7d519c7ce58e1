# Seven window computations used wrong rows or a wrong formula

**Found by** an independent tester of loading and public bug reports, a model.

**Symptom.** `mad` with `EXCLUDE`, `mode(x ORDER BY y)`, `first_value` without `ORDER BY`, inverted `GROUPS` and `ROWS`
frames, the largest offset, and `fill` beyond a decreasing pair were wrong.

**Cause.** Separate faults of DuckDB: the incremental algorithms of `mad` and `mode`, a streaming operator that ignores
the frame, frames that may start after their end, an overflow that selects the partition's start, and an integer
extrapolation that swaps its points with the wrong sign.

**Fix.** `CorrectWindowFrames` selects the general algorithm for `mad` and `mode`, turns that `first_value` into
`nth_value`, and clamps offsets so that an empty frame ends where it starts. The correction of `fill` is in
[fill_changes_interpolated_values](fill_changes_interpolated_values.md).

**Cost.** Those `mad` and `mode` calls take time proportional to the frame for each row.

**Tests.** `tests/sql/windows/test_frame_edge_cases.py` and `tests/sql/windows/test_window_frames.py`.
