# A predicate above a lateral function uploaded local values

**Found by** an independent tester, a model, as a regression of 043b70e.

**Symptom.** `keys_only` refused `FROM routes JOIN wh.trips USING (route_id), json_each(document) WHERE memo = 'memo 1'`, where
`memo` is local. It also refused a later join on an expression over a local column.

**Cause.** `ReduceDownloads` repeated every portable predicate and join key below the download, whatever the origin of its
columns.

**Fix.** Above a lateral function, it repeats only those that read no local column.

**Cost.** The other predicates and join keys do not reduce the download.

**Test.** `tests/privacy/test_lateral_filter_uploads_no_local_values.py`
