"""Runs `splitplan` commands against a cluster."""

import contextlib
import copy
import json
import subprocess

from harness.cluster import BINARY_PATH


def run_binary(binary_path, environment, *arguments, check=True):
    command = [binary_path, *map(str, arguments)]
    result = subprocess.run(command, env=environment, text=True, capture_output=True, timeout=400)
    assert not (check and result.returncode), f"{arguments[:2]} exited with {result.returncode}: {result.stderr}"
    return result


def start_command(cluster, *arguments):
    command = [BINARY_PATH, *map(str, arguments)]
    return subprocess.Popen(command, env=cluster.environment, text=True, stdout=subprocess.PIPE, stderr=subprocess.PIPE)


@contextlib.contextmanager
def run_in_background(cluster, *arguments):
    """Yields the process of a splitplan command, and kills it on exit."""
    process = subprocess.Popen(
        [BINARY_PATH, *map(str, arguments)],
        env=cluster.environment,
        text=True,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
    )
    try:
        yield process
    finally:
        process.kill()
        process.wait()


def bind_token(cluster, token):
    """Returns a copy of cluster whose commands present token."""
    result = copy.copy(cluster)
    result.environment_overrides = {**cluster.environment_overrides, "SPLITPLAN_TOKEN": token}
    return result


def run_as_user(cluster, token, *arguments):
    command = [BINARY_PATH, *map(str, arguments)]
    environment = {**cluster.environment, "SPLITPLAN_TOKEN": token}
    return subprocess.run(command, env=environment, text=True, capture_output=True, timeout=120)


def create_token(cluster, user, role, *table_names):
    return json.loads(cluster.run_command("token", "create", user, "--role", role, "--tables", *table_names).stdout)[
        "token"
    ]


def create_reader_token(cluster, user, *tables):
    result = cluster.run_command("token", "create", user, "--role", "reader", "--tables", *tables)
    return json.loads(result.stdout)["token"]


def describe_table(cluster, table):
    return json.loads(cluster.run_command("table", "describe", table).stdout)


def get_snapshot_id(cluster, table_name):
    return json.loads(cluster.run_command("table", "describe", table_name).stdout)["snapshot_id"]


def create_view(cluster, name, query, check=True):
    return cluster.run_command("materialized-view", "create", name, "--query", query, check=check)


def run_sql(cluster, query, token=None):
    """Returns the completed `splitplan sql` process."""
    environment = {**cluster.environment, **({"SPLITPLAN_TOKEN": token} if token else {})}
    command = [BINARY_PATH, "sql", "--format", "json", "-c", query]
    return subprocess.run(command, env=environment, text=True, capture_output=True, timeout=120)


def fetch_shell_rows(cluster, query):
    result = run_sql(cluster, query)
    assert result.returncode == 0, result.stderr
    return [tuple(row.values()) for row in json.loads(result.stdout)]
