# full_socket_blocks_catalog_calls

**Found by.** One of six runs of the whole suite, in `test_pins_survive_a_paused_leader`.

**Symptom.** One catalog member of a local cluster was paused. For the next 14 minutes the coordinator answered no query, although the other two members served `etcdctl`.

**Cause.** Inferred from the running process. Its Unix socket to the paused member had a full send buffer: 213,248 bytes for 30,396 bytes of small messages. About 150 threads,
among them the one that reads the head for all queries, were inside catalog calls with deadlines of 300 ms, and the process sent almost nothing in 2 s. gRPC probably
completes a call, even a cancelled one, only after the write that contains it. The renewals of 60 pins, with their retries and cancellations, can fill that buffer while the members elect a leader.
A TCP socket has a larger buffer, and was not tried.

**Fix.** None yet. The caller must be able to leave an attempt at its deadline, which needs gRPC's asynchronous API in `EtcdClient`, or the connection must be closed when a write stalls.
Limiting the unanswered calls to a member would only delay the blockage.

**Test.** `tests/snapshots/test_pins_survive_paused_catalog_leader.py`, which is unchanged and so fails intermittently.
