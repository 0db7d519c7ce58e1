"""Repeating a table command after its retryable error does not apply it twice."""

import json
import re

import pytest

from harness.configuration import ONE_WORKER_OPTIONS
from harness.fault_proxies import TcpProxy
from harness.tables import load_batch, make_expected_batches, read_batches

COMMANDS = {
    "rollback": (("table", "rollback", "shipments", "--snapshot", 1), [1, 3]),
    "drop": (("table", "drop", "shipments"), [3]),
}


def check_command(cluster, command_name, loses_reply):
    arguments, expected_batch_numbers = COMMANDS[command_name]
    for batch_number in (1, 2):
        load_batch(cluster, batch_number)
    proxy = TcpProxy(cluster.state["endpoint"], last_request_marker=b"shipments" if loses_reply else None)
    result = cluster.run_command(*arguments, "--endpoint", proxy.address, check=False)
    proxy.close()
    query = "SELECT operation FROM splitplan_snapshots('wh') ORDER BY snapshot_id"
    operations = json.loads(cluster.run_command("sql", "--format", "json", "-c", query).stdout)
    assert len(operations) == 3, "the first attempt did not commit"

    load_batch(cluster, 3)
    if "(retryable)" in result.stderr:
        print(result.stderr)
        batch_id = re.search(r"batch.id[= ]+(\w+)", result.stderr)
        cluster.run_command(*arguments, *(("--batch-id", batch_id[1]) if batch_id else ()))
    assert read_batches(cluster) == make_expected_batches(*expected_batch_numbers)


@pytest.mark.parametrize("command_name", COMMANDS)
def test_retry_after_lost_reply_keeps_later_batch(start_cluster, command_name):
    check_command(start_cluster(*ONE_WORKER_OPTIONS), command_name, loses_reply=True)


@pytest.mark.parametrize("command_name", COMMANDS)
def test_delivered_reply_control(start_cluster, command_name):
    check_command(start_cluster(*ONE_WORKER_OPTIONS), command_name, loses_reply=False)
