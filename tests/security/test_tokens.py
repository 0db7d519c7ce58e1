"""Authentication, roles and table grants."""

import base64
import copy
import json

import duckdb
import pytest

from harness.cluster import run_cluster, wait_until


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with run_cluster(tmp_path_factory.mktemp("cluster"), "--workers", 1, "--coordinators", 2) as running_cluster:
        running_cluster.endpoint, running_cluster.second_endpoint = running_cluster.endpoint.split(",")
        running_cluster.load_query("routes", "SELECT 1 AS n", "--create")
        running_cluster.load_query("salaries", "SELECT 2 AS n", "--create")
        yield running_cluster


def create_user(cluster, *arguments):
    """Returns a copy of `cluster` that uses a new token."""
    created = json.loads(cluster.run_command("token", "create", "analyst", *arguments).stdout)
    user = copy.copy(cluster)
    user.token, user.token_id = created["token"], created["token_id"]
    return user


def get_error_code(user, *arguments):
    return user.run_command(*arguments, check=False).stderr.split(":")[0]


def encode_segment(value):
    return base64.urlsafe_b64encode(json.dumps(value).encode()).decode().rstrip("=")


def test_invalid_token_is_refused(cluster):
    user = create_user(cluster, "--tables", "routes")
    header, _, signature = user.token.split(".")
    root_claims = encode_segment({"jti": "root"})
    altered_tokens = [f"{header}.{root_claims}.{signature}", f"{encode_segment({'alg': 'none'})}.{root_claims}."]
    for token in ["", "text", "two\nlines", "é", cluster.token[:-4], *altered_tokens]:
        user.token = token
        assert get_error_code(user, "pins") == "UNAUTHENTICATED"


@pytest.mark.parametrize("role", ["reader", "writer"])
def test_administration_requires_admin_role(cluster, role):
    user = create_user(cluster, "--role", role, "--tables", "*")
    for arguments in [
        ("token", "create", "other", "--tables", "*"),
        ("token", "list"),
        ("token", "grant", user.token_id, "salaries"),
        ("token", "expire", user.token_id, "--ttl", "999d"),
        ("pins",),
        ("gc",),
    ]:
        assert get_error_code(user, *arguments) == "PERMISSION_DENIED"


def test_write_requires_role_and_grant(cluster):
    for arguments in [("--tables", "*"), ("--role", "writer", "--tables", "routes")]:
        with pytest.raises(RuntimeError, match="PERMISSION_DENIED"):
            create_user(cluster, *arguments).load_query("events", "SELECT 1 AS n", "--create")
    writer = create_user(cluster, "--role", "writer", "--tables", "events")
    assert writer.load_query("events", "SELECT 1 AS n", "--create")["row_count"] == 1


def test_grants_change_within_a_session(cluster):
    user = create_user(cluster, "--tables", "Routes")
    with user.connect_client() as client:
        assert client.execute("SELECT name FROM (SHOW ALL TABLES)").fetchall() == [("routes",)]
        with pytest.raises(duckdb.CatalogException):
            client.execute("FROM wh.salaries")
        cluster.run_command("token", "grant", user.token_id, "salaries")
        assert client.execute("FROM wh.salaries").fetchall() == [(2,)]
        cluster.run_command("token", "ungrant", user.token_id, "SALARIES")
        with pytest.raises(duckdb.Error, match=r"PERMISSION_DENIED|does not exist"):
            client.execute("FROM wh.salaries").fetchall()


@pytest.mark.parametrize("action", ["revoke", "expire"])
def test_invalidation_reaches_every_coordinator(cluster, action):
    user = create_user(cluster, "--role", "admin", "--tables", "*")
    for endpoint in (cluster.endpoint, cluster.second_endpoint):
        user.run_command("pins", "--endpoint", endpoint)
    cluster.run_command("token", action, user.token_id)
    assert get_error_code(user, "pins") == "UNAUTHENTICATED"
    wait_until(lambda: get_error_code(user, "pins", "--endpoint", cluster.second_endpoint) == "UNAUTHENTICATED")

    cluster.run_command("token", "expire", user.token_id, "--ttl", "1h")
    assert get_error_code(user, "pins") == ("UNAUTHENTICATED" if action == "revoke" else "")


def test_token_expires_after_its_ttl(cluster):
    user = create_user(cluster, "--role", "admin", "--ttl", "2s", "--tables", "*")
    wait_until(lambda: get_error_code(user, "pins") != "")
    assert get_error_code(user, "pins") == "UNAUTHENTICATED"


def test_invalid_change_is_refused(cluster):
    token_id = create_user(cluster, "--tables", "*").token_id
    for arguments in [
        ("revoke", "unknown"),
        ("revoke", "root"),
        ("ungrant", token_id, "salaries"),
        ("create", "analyst", "--role", "owner", "--tables", "*"),
        ("create", "two\nlines", "--tables", "*"),
    ]:
        assert get_error_code(cluster, "token", *arguments) == "INVALID_ARGUMENT"
    assert get_error_code(cluster, "token", "grant", token_id, "t" * 70_000) == "LIMIT_EXCEEDED"


def test_list_and_logs_hold_no_tokens(cluster):
    user = create_user(cluster, "--tables", "routes")
    output = cluster.run_command("token", "list").stdout
    (record,) = [record for record in json.loads(output) if record["token_id"] == user.token_id]
    assert (record["user"], record["role"], record["tables"]) == ("analyst", "reader", ["routes"])
    log = (cluster.data_directory / "logs" / "coordinator-0.log").read_text()
    assert user.token_id in log
    assert user.token not in output + log
