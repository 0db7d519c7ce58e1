# idle_connections_keep_cut_off_leader

**Found by.** A tester (a model). The fix for `leader_without_workers_stalls_compaction.md` was incomplete.

**Symptom.** A maintenance leader with idle connections to 12 workers was cut off from them. No other coordinator had compacted after 180 s.

**Cause.** The probe only read the state of a connection, and an idle connection has no keepalive.

**Fix.** The probe is an asynchronous `ReleaseQueries` without queries, which needs no CPU slot on the worker. Any response counts when it
arrives, however late. After a probe interval without a response, the next probe goes to the next worker.

**Rejected.** A blocking call. A short deadline would make every leader resign over a starved worker, and a long one would delay the probe of the
object store, whose absence stops the jobs.

**Cost.** Each coordinator makes two calls to a worker every 3 s, one for each election. If no probed worker answers for 15 s, as when the only
one is paused, the leader resigns, and every coordinator runs the jobs until one answers.

**Test.** `tests/catalog/test_idle_connections_leave_cut_off_leader.py`
