# A RANGE frame with an offset of 0 omitted peers

**Found by** an independent tester of loading and public bug reports, a model.

**Symptom.** `RANGE BETWEEN 3 PRECEDING AND 0 PRECEDING` gave different sums to rows with equal keys.

**Cause.** DuckDB searches a PRECEDING bound only up to the current row, and a FOLLOWING bound only from it, not to the
end of its peers.

**Fix.** A bound that equals the row's key becomes NULL, for which DuckDB uses the peer group's edge. That also covers
offsets from columns.

**Rejected.** Replacing a constant 0 by `CURRENT ROW`, which misses columns and offsets that rounding absorbs.

**Cost.** The bound is computed twice.

**Tests.** `tests/sql/windows/test_range_frame_with_zero_offset.py` and `tests/sql/windows/test_window_frames.py`.
