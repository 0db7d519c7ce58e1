"""Each connection setting comes from the first source that has it; the last source is the default profile."""

import json
import os
import secrets
import subprocess

import pytest

from harness.cluster import BINARY_PATH


@pytest.fixture(scope="module")
def deployment(tmp_path_factory):
    """Yields a command runner, an endpoint and a token. The default profile has that endpoint and its CA file."""
    directory = tmp_path_factory.mktemp("deployment")
    environment = {name: value for name, value in os.environ.items() if not name.startswith("SPLITPLAN_")}
    environment.update(XDG_CONFIG_HOME=str(directory / "config"), AWS_EC2_METADATA_DISABLED="true")

    def run_command(*arguments, check=True, **variables):
        command = [BINARY_PATH, *map(str, arguments)]
        result = subprocess.run(command, env=environment | variables, text=True, capture_output=True, timeout=180)
        assert not (check and result.returncode), result.stderr
        return result.stdout

    host = f"127.{1 + secrets.randbelow(254)}.{secrets.randbelow(256)}.1"
    cluster_file = {
        "hosts": [{"name": host, "roles": ["catalog", "object_store", "coordinator", "worker"]}],
        "settings": {"worker": {"thread_count": 1, "memory_limit_bytes": 1 << 30}},
    }
    (directory / "cluster_file.json").write_text(json.dumps(cluster_file))
    run_command("deploy", "generate", directory / "cluster_file.json", "--output-dir", directory / "generated")
    try:
        run_command(
            "deploy", "up", "--bundle", directory / f"generated/hosts/{host}.json", "--data-dir", directory / "data"
        )
        endpoint, token = f"{host}:7410", (directory / "generated/root.token").read_text().strip()
        ca_file = str(directory / "generated/ca.pem")
        run_command("profile", "save", SPLITPLAN_ENDPOINT=endpoint, SPLITPLAN_TOKEN=token, SPLITPLAN_CA_FILE=ca_file)
        yield run_command, endpoint, token
    finally:
        run_command("cluster", "down", "--data-dir", directory / "data", check=False)


def test_ca_file_comes_from_default_profile(deployment):
    run_command, endpoint, token = deployment
    run_command("sql", "-c", "SHOW TABLES", SPLITPLAN_ENDPOINT=endpoint, SPLITPLAN_TOKEN=token)


def test_one_variable_control(deployment):
    run_command, endpoint, token = deployment
    run_command("sql", "-c", "SHOW TABLES", SPLITPLAN_ENDPOINT=endpoint)
    run_command("sql", "-c", "SHOW TABLES", SPLITPLAN_TOKEN=token)
