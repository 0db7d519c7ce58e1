# local_store_host_hides_partition

**Found by.** The developer (a model) of the fix of [cut_off_coordinator_attracts_clients](cut_off_coordinator_attracts_clients.md). It is that bug's remainder.

**Symptom.** A coordinator shares a host with Garage. That host loses the other `object_store` hosts, but not the catalog. The load balancer still sends it clients,
and a load fails with `UNAVAILABLE` ("Could not reach quorum").

**Cause.** `ConnectivityDetector` tests only whether an endpoint accepts TCP connections, and the local one does.

**Status.** Open. A probe that needs a quorum would detect it, but its result depends on the store's load, so an overloaded store could make coordinators drop their clients
in turn. It was not tried. Stopping that coordinator moves its clients.

**Test.** `tests/failover/test_partition_beside_local_store_host.py`, an expected failure.

By the code, such a coordinator also counts as healthy for a peer that reaches no `object_store` host at all, whose clients then move to it once.
