# failed_load_balancer_blocks_cluster_up

**Found by.** An independent tester (a model) of the operator's tools.

**Symptom.** `cluster up --load-balancer` failed without HAProxy, and so did every later `cluster up` on that directory.

**Cause.** The topology is saved before the launch, and no option removes a load balancer.

**Fix.** The command runs `haproxy -v` before it saves the topology.

**Rejected.** Restoring the earlier topology after any failed launch would lose the ports of the processes that did start.

**Cost.** One short process for each `cluster up --load-balancer`.

**Test.** `tests/deployment/test_cluster_up_after_failed_load_balancer.py`
