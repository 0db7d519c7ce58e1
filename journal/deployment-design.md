# Deployment: object store encryption, tokens and ports

## Encrypting object store traffic

Garage's S3 API has no TLS, but the RPC between Garage nodes is encrypted.

| Option | Result |
|---|---|
| A Garage gateway on every worker's loopback, outside the layout | Tried. Requests still failed with "No such key" after 11 s: a node without a layout role did not receive the key table. |
| The same with a gateway role | Rejected. Every new worker would change the layout, and all nodes form a full mesh. |
| HAProxy terminates TLS in front of each Garage | Chosen. Workers stay stateless and use the same code as for external S3. |

Garage's node keys are derived from the RPC secret, so `bootstrap_peers` is known before any node starts and one command
per host suffices.

Measured with 8 hosts as network namespaces of one shared 32-core machine, on a nearly empty database:

| `deploy up` | Time |
|---|---|
| First start of all hosts (2 runs) | 2.0 and 3.2 s |
| After SIGKILL of every process (3 runs) | 2.8 to 3.1 s |
| Adding a fourth object store host | 2.2 s |
| One storage host with an empty disk | 37 s |

## Where a token's rights live

Claims inside the JWT need no lookup, but a grant could not change, and a revocation list fails open: losing the catalog
would revive revoked tokens. So the JWT holds only an id, and a missing record is a refusal. To keep the catalog off the
query path, coordinators cache records and poll one version key twice a second, whatever the number of users.

## Ports of a local cluster

Binding port 0 and closing it races with other launchers, and any outgoing connection can take that port while its node
is down. Ports therefore come from below the ephemeral range. Each block is reserved by an abstract Unix socket that all
of the cluster's processes inherit, so a reservation needs no cleanup. A stopped cluster can lose its ports, but etcd
stores peer URLs; local members therefore talk to each other over Unix sockets.
