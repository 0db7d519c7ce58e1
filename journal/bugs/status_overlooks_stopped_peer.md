# status_overlooks_stopped_peer

**Found by.** An independent tester (a model) of the last batch of fixes.

**Symptom.** `cluster status` exited with 0 just after one of three object store hosts was stopped or paused.

**Cause.** The retry of `FindLaggingNodes` passed once Garage no longer counted the peer as connected, and the peers
were not checked again.

**Fix.** The retry ends with `CheckPeers`, and with a call to every host.

**Rejected or failed.** Without that call and with four or more hosts, the status stayed 0 until Garage noticed the loss, which took 7 to 10 s.

**Cost.** Two more admin requests per status.

**Test.** `tests/deployment/test_status_reports_stopped_peer.py`
