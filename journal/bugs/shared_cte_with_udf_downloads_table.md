# A shared CTE with a UDF downloaded its table

**Found by** an independent tester of the clients, a model.

**Symptom.** `WITH s AS (SELECT id, charge, clean(note) AS note FROM wh.shipments) SELECT id, note FROM s WHERE charge = (SELECT max(charge) FROM s)`
downloaded 300,000 rows for a result of four, past the raw row limit. With `>` it was refused.

**Cause.** Each reader gets a copy of the definition, but unread columns were pruned last. The aggregating copy still had the call during
`PullUpClientFunctions` and `ReduceDownloads`, so it counted as a download and no semi-join was added. After the pruning,
`ListReducedDownloads` saw that the download could be reduced, and exempted it from the limit.

**Fix.** `MinimizeDownloads` also prunes directly after it has copied a CTE.

**Failed attempt.** Pruning every such plan made `clean(region) || note`, with a local `region`, upload the function's results where they
were only output: the `local_input` CTE of the copies stops the pull-up, and the call is then tabulated. A plan that has a call on
a local column above remote rows is therefore not pruned early.

**Cost.** One more pass over such a plan, and the second scan of a semi-join.

**Second fix.** A projection no longer computes the first column of a reader that needs none, as `count(*)`.

**Still open.** The plans that are not pruned early, and a CTE that is a `UNION ALL` with local rows, if the call's arguments are nearly unique.

**Tests.** `tests/downloads/test_shared_cte_with_udf_has_bounded_download.py`
