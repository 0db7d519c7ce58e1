# full_socket_blocks_catalog_calls

**Found by.** One of six runs of the whole suite, in `test_pins_survive_a_paused_leader`.

**Symptom.** One catalog member of a local cluster was paused. For the next 14 minutes the coordinator answered no query, although the other two members served `etcdctl`.

**Cause.** Inferred from the running process. Its Unix socket to the paused member had a full send buffer: 213,248 bytes for 30,396 bytes of small messages. About 150 threads,
among them the one that reads the head for all queries, were inside catalog calls with deadlines of 300 ms, and the process sent almost nothing in 2 s. gRPC probably
completes a call, even a cancelled one, only after the write that contains it. The renewals of 60 pins, with their retries and cancellations, can fill that buffer while the members elect a leader.
A TCP socket has a larger buffer, and was not tried.

With 300 open transactions and a paused leader, the buffer filled in two of four pauses, and each time a query was still blocked after 10 s.

**Fix.** Partial. A node's Unix sockets ask for a send buffer of 4 MiB, so that the keepalive ping can be written and its timeout closes the connection. No query was blocked in four pauses with it,
of which one queued 483 KB. Where `net.core.wmem_max` is 208 KiB, the buffer only doubles. A full fix lets the caller leave an attempt at its deadline, which needs gRPC's asynchronous API in `EtcdClient`.

**Test.** `tests/snapshots/test_pins_survive_paused_catalog_leader.py`, which is unchanged and reaches this state only by chance.
