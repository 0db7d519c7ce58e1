# Another host's bundle stopped the catalog for good

**Found by** an independent tester of the operator's tools, a model.

**Symptom.** After one `deploy up` on host2 with host1's bundle, the catalog never formed a quorum again.

**Cause.** Nothing tied a bundle to a machine or a data directory, so the second copy of host1's member removed the real
one from etcd. The removed member then had the longest log and was started again after each exit.

**Fix.** Before it changes anything, `deploy up` refuses a directory with another host's catalog member or object store,
and waits until the bundle's host name leads to this machine: an address of an interface, or one whose connection
arrives here, as through a NAT. A log with its member's own removal no longer ranks as a voter's. Two related checks:
`deploy generate` refuses a changed `base_port`, and the commands ignore the processes of the original when they run on
a copy of a running data directory.

**Cost.** A host whose name does not lead to it starts no process, where it used to start them and fail later.

**Test.** `tests/catalog/test_catalog_serves_after_wrong_bundle.py`, and the tests of a copied directory and of
`base_port` in `tests/deployment`.
