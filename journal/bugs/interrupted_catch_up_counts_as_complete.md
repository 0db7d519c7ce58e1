# A host with a replaced disk was ready without its blocks

**Found by** an independent tester of the operator's tools, a model.

**Symptom.** `deploy up` and `cluster status` succeeded on an emptied object store host that lacked up to 397 of 401
blocks. A stall of Garage, a peer with an older bundle, or a loaded machine was enough.

**Cause.** The launcher took idle workers as the end of Garage's table synchronization. Garage finishes a partition once
two of its three replicas agree, and only logs a failed call to the third. It also reports a worker as idle until that
has been scheduled. In addition, a host with an empty disk did not ask its peers to connect to it.

**Fix.** `GarageRepair` decides from each node's metrics. A table pass counts only if every node made synchronization
calls, all workers were idle afterwards, no node restarted, and no call between this host and a peer failed. With three
hosts, this host must also hold as many entries as each peer held before. Otherwise the peers reconnect and the pass
repeats. A block pass counts only if Garage has checked as many blocks as it knows. The progress is in a file, so a
repeated `deploy up` continues. An added host is ready only once the layout has it.

**Rejected.** Reading Garage's LMDB file would give the exact set of blocks, but needs a library whose lock format
matches Garage's, and says nothing about entries that only peers have. Comparing entry counts alone fails above three
hosts, where the tables are sharded.

**Cost.** A catch-up fetches every peer's metrics at least three times, so port 7443 must be open between object store
hosts. Above three hosts the evidence is the absence of failed calls, not a comparison of content. The duration on a
large store was not measured.

**Test.** `tests/object_store/test_interrupted_catch_up_is_repeated.py`, and
`test_host_is_ready_only_with_every_block`.
