# The statement timeout needed a responsive coordinator

**Found by** an independent tester of access and clients, a model.

**Symptom.** With the coordinator or the catalog paused, a timeout of 2 s gave `UNAVAILABLE` after over 40 s.

**Cause.** Only the coordinator enforced it.

**Fix.** The client ends a call 1 s after the timeout, and limits each call that pins a snapshot or reads schemas to the
timeout. It does so only if the session has set one, because it does not know the cluster's default.

The workers of a paused coordinator still ran until their keepalive failed, for up to 30 s. Each task call now has a gRPC
deadline 0.5 s after the timeout. A relay whose call ends cancels the calls that it has made.

**Cost.** A timer for each task call.

**Tests.** `tests/cancellation/test_statement_timeout_without_coordinator.py`.
