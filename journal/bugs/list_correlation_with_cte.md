# A subquery with a CTE and a local list correlation matched every outer row

**Found by** an independent tester, a model.

**Symptom.** `EXISTS (WITH heavy AS (FROM wh.shipments) FROM heavy WHERE list_contains(p.route_ids, route_id))` was true for every
local row, and a lateral join gave each row the matches of all.

**Cause.** For a list correlation, DuckDB numbers the outer rows with a window. It adds that window again for each CTE, under the
same table index. Placement tracks columns by binding, so it uploaded only the last number, while the cluster read the first.

**Fix.** `SeparateRowNumberBindings` gives each repeated window its own table index before optimization.

**Cost.** None.

**Test.** `tests/sql/subqueries/test_list_correlation_with_cte.py`
