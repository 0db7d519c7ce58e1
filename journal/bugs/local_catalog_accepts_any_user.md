# local_catalog_accepts_any_user

**Found by.** An independent tester (a model) of the known leads on lost data.

**Symptom.** Any user of the machine can read and write the catalog of `cluster up`. A deployment is not affected.

**Cause.** Without a certificate, etcd listened on loopback with no authentication.

**Fix.** The etcd of a local cluster listens only on Unix sockets of mode 0700 in the data directory. Clients connect
through a descriptor of that directory, because a socket's path is limited to 107 bytes. The peer sockets, whose mode
followed the umask, are private too.

**Rejected.** Mutual TLS needs a CA and new configuration fields for a local cluster. etcd's own users can be enabled
only after it has served without them.

**Cost.** A catalog member's `address` in `cluster.json` is no longer host:port. A running cluster of an earlier release
keeps its ports, with a warning, until `cluster down` and `cluster up`.

**Test.** `tests/security/test_local_catalog_refuses_other_users.py`

**Ported tests.** Two earlier reproductions of a full catalog raised etcd's alarm over TCP. They now use the socket, with
the same assertions, in `tests/catalog/test_catalog_alarm.py`.
