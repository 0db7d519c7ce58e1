"""A commit of a lost database leaves no record in the empty bucket that replaced its own."""

import os
import signal

import pytest

from bugs.faults_support import get_process, get_process_state, restart_with_environment, start_command, write_settings
from bugs.operator_support import SMALL_CLUSTER, append_rows
from harness.bucket import Bucket
from harness.cluster import wait_until


@pytest.mark.xfail(reason="paused_commit_enters_replaced_bucket", strict=True)
def test_replaced_bucket_has_no_commit_record(start_cluster, tmp_path):
    cluster = start_cluster(*SMALL_CLUSTER, "--settings", write_settings(tmp_path, maintenance={"is_disabled": True}))
    append_rows(cluster, "numbers", 0, 10)
    restart_with_environment(cluster, "coordinator-0", SPLITPLAN_PAUSE_AT="commit.before_record")
    coordinator_pid = get_process(cluster, "coordinator-0")["pid"]
    bucket = Bucket(cluster)
    path = tmp_path / "late.csv"
    path.write_text("n\n100\n")
    with start_command(cluster, "load", "numbers", path) as load:
        try:
            wait_until(lambda: get_process_state(coordinator_pid) == "T")
            for key in bucket.list_keys():
                bucket.delete_object(key)
        finally:
            os.kill(coordinator_pid, signal.SIGCONT)
        load.communicate(timeout=300)
    assert bucket.list_keys(".commit") == []
