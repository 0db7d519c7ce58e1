"""Validation in `splitplan deploy generate`, which opens no connections."""

import json
import subprocess

import pytest

from harness.cluster import BINARY_PATH

ALL_ROLES = ["catalog", "object_store", "coordinator", "worker"]
ROLES_WITHOUT_STORE = ["catalog", "coordinator", "worker"]
S3_CREDENTIALS = {"bucket": "bucket", "access_key_id": "id", "secret_access_key": "secret"}


def generate_deployment(directory, hosts, **fields):
    path = directory / "cluster_file.json"
    path.write_text(json.dumps({"hosts": [{"name": name, "roles": roles} for name, roles in hosts], **fields}))
    command = [BINARY_PATH, "deploy", "generate", path, "--output-dir", directory / "generated"]
    return subprocess.run(command, capture_output=True, text=True, check=False)


@pytest.mark.parametrize(
    ("hosts", "fields"),
    [
        pytest.param([], {}, id="no_hosts"),
        pytest.param([("a", ALL_ROLES[:3])], {}, id="no_worker"),
        pytest.param([("a", ROLES_WITHOUT_STORE)], {}, id="no_object_store"),
        pytest.param([("a", ALL_ROLES), ("b", ["catalog"])], {}, id="two_catalog_members"),
        pytest.param([("a", ALL_ROLES), ("a", ["worker"])], {}, id="duplicate_host"),
        pytest.param([("a", ALL_ROLES), ("b", [])], {}, id="no_roles"),
        pytest.param([("a", [*ALL_ROLES, "workers"])], {}, id="unknown_role"),
        pytest.param([("../a", ALL_ROLES)], {}, id="path_in_name"),
        pytest.param([("a:7400", ALL_ROLES)], {}, id="port_in_name"),
        pytest.param([("a", ALL_ROLES)], {"public_names": ["b,DNS:c"]}, id="invalid_public_name"),
        pytest.param([("a", ALL_ROLES)], {"base_port": 65530}, id="port_overflow"),
        pytest.param([("a", ALL_ROLES)], {"setings": {}}, id="unknown_field"),
        pytest.param(
            [("a", ROLES_WITHOUT_STORE)],
            {"settings": {"object_store": {"endpoints": ["http://0.0.0.0:0"], **S3_CREDENTIALS}}},
            id="plaintext_object_store",
        ),
    ],
)
def test_invalid_cluster_file_is_refused(tmp_path, hosts, fields):
    result = generate_deployment(tmp_path, hosts, **fields)
    assert (result.returncode, result.stderr.split(":")[0]) == (1, "INVALID_ARGUMENT")
    assert not (tmp_path / "generated").exists()


@pytest.mark.parametrize(
    "hosts",
    [
        pytest.param([("a", ALL_ROLES[1:]), ("b", ["catalog"])], id="moved_catalog"),
        pytest.param([("a", ROLES_WITHOUT_STORE), ("b", ["object_store"])], id="moved_object_store"),
        pytest.param([("a", ALL_ROLES), ("b", ["object_store"])], id="other_replication_factor"),
    ],
)
def test_change_that_loses_data_is_refused(tmp_path, hosts):
    generate_deployment(tmp_path, [("a", ALL_ROLES)]).check_returncode()
    assert generate_deployment(tmp_path, hosts).stderr.startswith("INVALID_ARGUMENT")


def test_regeneration_keeps_authority_and_root_token(tmp_path):
    paths = [tmp_path / "generated" / name for name in ("ca.pem", "root.token")]
    generate_deployment(tmp_path, [("a", ALL_ROLES)]).check_returncode()
    expected_contents = [path.read_text() for path in paths]
    generate_deployment(tmp_path, [("a", ALL_ROLES), ("b", ["worker"])]).check_returncode()
    assert [path.read_text() for path in paths] == expected_contents


def test_change_of_base_port_is_refused(tmp_path):
    generate_deployment(tmp_path, [("a", ALL_ROLES)]).check_returncode()
    assert "base_port must remain 7400" in generate_deployment(tmp_path, [("a", ALL_ROLES)], base_port=8400).stderr
