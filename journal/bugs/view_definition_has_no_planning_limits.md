# view_definition_has_no_planning_limits

**Found by.** An independent tester (a model) of isolation and access.

**Symptom.** A large or slow constant in a view exhausted the coordinator's memory or kept a core busy for an hour. A
deeply nested JSON constant crashed it.

**Cause.** The analysis of a view and the planning of its builds fold constants, and ran outside
`RunWithPlanningLimits`.

**Fix.** Both run within those limits, and a refusal is cached. The analysis has a thread of its own, because a query
that needs it already has a guard. For the JSON constant see `one_query_ends_all_workers.md`.

**Cost.** One thread creation for each definition that is not cached. An analysis outlives its cancelled call by up to
10 s.

**Test.** `tests/views/test_definition_has_planning_limits.py`
