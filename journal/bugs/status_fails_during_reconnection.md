# `cluster status` reported missing redundancy while a connection was being restored

**Found by** a run of `test_replaced_disk_of_stalling_host_has_every_block` on a loaded machine, where `cluster status`
exited with 75 directly after `deploy up`. Its message was not captured, so the cause below is the likeliest one for that
run, not a confirmed one. The test helper now prints the message.

**Symptom.** "only 2 of 3 object store hosts are connected", for about a second after a peer had stalled.

**Cause.** The peer monitor closes the connection to a stalled node and restores it once the node answers. Garage notices
the closure only at its next message, which can be a ping 15 s later. `cluster status` sampled the connections once.

**Fix.** It repeats the check of the connections, and that of the blocks and table sizes, for 5 s before it fails.

**Cost.** With a peer that is down, `cluster status` takes 5 s longer.

**Test.** `tests/deployment/test_status_during_reconnection.py`.
