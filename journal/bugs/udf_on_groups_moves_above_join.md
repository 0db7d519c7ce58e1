# A UDF on groups moved above the join with their table

**Found by** an independent tester of the clients, a model.

**Symptom.** `wh.shipments JOIN (SELECT route_id FROM wh.shipments GROUP BY route_id HAVING get_zone(route_id) < 1) USING (route_id)`
downloaded 300,000 rows for a result of 3,075. With an aggregate above the join, the statement was refused.

**Cause.** `ShouldPassJoin` compared the largest tables of both sides, which an aggregate does not lower. The sides tied, and the call on 500
groups moved above the join.

**Fix.** `ShouldStayOnGroups` keeps a call on the output of an aggregate, `DISTINCT` or `LIMIT` below a join with raw remote rows, if nothing
above the join could drop rows before the call. The semi-join then leaves it at most the join's rows.
The call must be a predicate or be followed by an operator that reduces rows. Otherwise the download is the result, and an upload would only disclose the call's results.

**Failed attempt.** The call also stayed if at most 2,048 groups were estimated; see [udf_on_groups_precedes_later_filter](udf_on_groups_precedes_later_filter.md).

**Rejected.** Lowering `largest_table_row_count` would also move the other side's calls, and would download many groups that a later join drops.

**Cost.** The semi-join scans the other side once more. The call's results and the groups' other columns are uploaded, as values if the cluster computes on them.

**Still open.** The call moves as before under `keys_only`, which could refuse the upload; beside another call on the joined remote rows, whose semi-join
cannot copy a download; and below a further join, filter or limit.

**Tests.** `tests/downloads/test_udf_on_groups_stays_below_join.py`; the case of two calls is an expected failure.
