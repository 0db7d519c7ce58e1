# repeated_predicate_grows_exponentially

**Found by.** An independent tester (a model) of recent fixes. It is a regression of db17c39 and 22b56c9.

**Symptom.** A filter above 11 subqueries that each redefine a column with `CASE`, over a UDF's long `IN` list or lateral join, failed with
`LIMIT_EXCEEDED` after 13 to 22 s.

**Cause.** `RebindBelowPath` and `TranslateKey` inlined every projection without a size limit. `CanReadUpload` also followed each reference separately.

**Fix.** `InlineWithinLimit` gives up on a copy that grows past 256 nodes. `CanReadUpload` visits each operator once.

**Cost.** A predicate or join key that grows past the limit does not reduce the download.

**Test.** `tests/containment/test_repeated_predicate_has_bounded_plan.py`
