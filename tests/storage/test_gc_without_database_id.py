"""`gc --retention 0` advances the horizon on a coordinator that did not make the database's first commit (S7)."""

import json
from base64 import b64decode

import pytest

from harness.bucket import Bucket
from harness.catalog import read_catalog
from harness.cluster import wait_until
from harness.cluster_faults import get_process
from harness.configuration import ONE_WORKER_OPTIONS, write_settings
from harness.tables import append_rows

# A coordinator learns the database id within 2 s, so one attempt can miss the race.
ATTEMPT_COUNT = 5


def wait_for_peer_pin(cluster, collector_name, snapshot_id):
    """A collection waits only briefly for the other coordinator to advance its pin."""

    def has_advanced():
        pins = json.loads(read_catalog(cluster, "get", "--prefix", "database/pins/")).get("kvs", [])
        peer_keys = [b64decode(pin["key"]) for pin in pins if collector_name.encode() not in b64decode(pin["value"])]
        return all(int(key.split(b"/")[2]) >= snapshot_id for key in peer_keys)

    wait_until(has_advanced)


@pytest.mark.parametrize("collector_name", ["coordinator-1", pytest.param("coordinator-0", id="control")])
def test_collection_follows_first_commits(start_cluster, tmp_path, collector_name):
    settings_path = write_settings(tmp_path, maintenance={"is_disabled": True})
    for _ in range(ATTEMPT_COUNT):
        cluster = start_cluster(*ONE_WORKER_OPTIONS, "--coordinators", 2, "--settings", settings_path)
        cluster.environment["SPLITPLAN_ENDPOINT"] = get_process(cluster, "coordinator-0")["address"]
        append_rows(cluster, "numbers", 0, 10)
        cluster.run_command("table", "drop", "numbers")
        cluster.environment["SPLITPLAN_ENDPOINT"] = get_process(cluster, collector_name)["address"]
        wait_for_peer_pin(cluster, collector_name, 2)
        assert json.loads(cluster.run_command("gc", "--retention", 0).stdout)["horizon_snapshot_id"] == 2
        assert Bucket(cluster).list_keys(".parquet") == []
        cluster.stop_processes()
