# interrupted_up_leaves_untracked_process

**Found by.** An independent tester (a model) of the operator's tools.

**Symptom.** Ctrl-C in `cluster up`, just after it had started a node, left a process that no later command knew. `up` then failed, or started a
second Garage on the same directory, and `down` left the process running.

**Cause.** `ProcessTable::StartNode` saved the process's record after the process had started.

**Fix.** The child waits on a pipe until its record is durable, and exits at the end of file. That also covers SIGKILL and a failed write
of the record, which blocking signals would not.

**Cost.** Each node starts one `fsync` later.

**Test.** `tests/deployment/test_interrupted_up_tracks_every_process.py`
