"""`cluster up --settings` applies a changed setting to the processes that start afterwards."""

import json

from harness.configuration import ONE_WORKER_OPTIONS, get_config_path, write_json


def change_setting(start_cluster, tmp_path, first_value, second_value):
    """Returns maintenance.is_disabled of the restarted coordinator."""
    path = write_json(tmp_path / "settings.json", {"maintenance": {"is_disabled": first_value}})
    cluster = start_cluster(*ONE_WORKER_OPTIONS, "--settings", path)
    cluster.stop_processes()
    cluster.start_processes("--settings", write_json(path, {"maintenance": {"is_disabled": second_value}}))
    return json.loads(get_config_path(cluster).read_text())["maintenance"].get("is_disabled", False)


def test_maintenance_can_be_enabled_again(start_cluster, tmp_path):
    assert change_setting(start_cluster, tmp_path, True, False) is False


def test_maintenance_can_be_disabled_control(start_cluster, tmp_path):
    assert change_setting(start_cluster, tmp_path, False, True) is True
