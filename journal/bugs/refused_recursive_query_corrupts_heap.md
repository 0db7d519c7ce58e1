# refused_recursive_query_corrupts_heap

**Found by.** An independent tester (a model) of the clients.

**Symptom.** Python aborted in `malloc` after `keys_only` had refused statements that also had a recursive CTE on the client.

**Cause.** The bridge throws while DuckDB builds pipelines. The unwinding frees the plan, and `Executor::CancelTasks` then writes to each recursive CTE that had
registered itself. A failed pin of a past snapshot throws at the same point.

**Fix.** In a plan with a recursive CTE, the bridge passes any such error to `Executor::PushError`. That interrupts each pipeline before it reads its source.

**Rejected.** Checking in `OnExecutePrepared` would move a privacy check off the one path that every kind of execution takes. Deferring the error in
every plan would let `COPY` create its file before a refusal.

**Cost.** With a recursive CTE, the refusal is an error of the execution, so `COPY` can have created its file.

**Test.** `tests/containment/test_refused_recursive_query_keeps_heap_intact.py`
