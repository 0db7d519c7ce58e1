# A nested sibling of a nanosecond timestamp became INTEGER

**Found by.** An independent tester (a model), at c996b9a.

**How it showed.** A struct with such a timestamp and a list was refused, or created with `tags INTEGER`.

**Cause.** A nested child that needs no decoding had no default type, so its parent recorded the NULL type.

**Fix.** The parent takes the child's own type.

**Cost.** None.

**Tests.** `tests/loading/test_nested_sibling_of_timestamp_keeps_type.py`.
