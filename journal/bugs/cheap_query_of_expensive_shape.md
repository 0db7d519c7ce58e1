# cheap_query_of_expensive_shape

**Found by.** A review (by a model) of [the order by expected service](../shortest-expected-service.md).

**Symptom.** On one worker thread beside six long queries, `WHERE k < 2` took 3.3 s after another user had run `WHERE k < 999` twice.
It took 0.03 to 0.04 s without the history, and again once it had finished and lowered the expectation.

**Cause.** A plan shape ignores constants and users, and its cost is scaled by the rows of the segments that remain after pruning. Neither
a filter on the cluster key nor the size of a small local table changes that count much. The query joins the class of its expectation and waits
there for every older query. If it times out first, it leaves no sample, so the next one waits too.

**Fix.** Each sample records its constants and uploads. Samples of a single variant give no expectation for another, and a query's own variant corrects the shape's.
The first run of a cheap variant still waits if most recent runs of its shape, with two or more variants, were long. A trial slice for every query would cover that,
but start the tasks of long queries early.

**Test.** `tests/scheduling/test_cheap_query_of_expensive_shape.py`
