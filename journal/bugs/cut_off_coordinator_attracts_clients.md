# cut_off_coordinator_attracts_clients

**Found by.** An independent tester (a model) that recorded histories under faults.

**Symptom.** A coordinator that had lost only the object store or only the workers had the fewest connections, so the load balancer gave it every new one.
Loads failed after about 80 s and queries after about 60 s, although another coordinator was healthy.

**Cause.** The health port reflected only the catalog and starvation.

**Fix.** `ConnectivityDetector` opens TCP connections to one host of each role. The health port closes after three rounds in which none of a role
accepts one, and a serving peer then connects to both roles. Each further round includes the address that the peer reached. A common outage therefore
closes nothing, and neither does its end. The probe is no request, because kernels complete a connection under any load: see
[busy_coordinators_close_in_turn](busy_coordinators_close_in_turn.md). The client port stays open, so direct clients see no change.

**Cost.** Each coordinator that has a peer opens two empty connections every 2 s, and the protocol between coordinators has one more call. A peer of an older
release lacks it, and then nothing closes. Detection takes about 15 s. It misses a coordinator that still connects to one host of the role, such as its own.

**Test.** `tests/failover/test_clients_avoid_cut_off_coordinator.py`. `test_common_outage_keeps_health_ports.py` covers common outages and recovery.
