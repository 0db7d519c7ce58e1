"""A load or table command that is repeated with its batch id takes effect once."""

import json

import pytest

from harness.cluster import run_cluster

SMALL_CLUSTER = ("--workers", 1, "--worker-threads", 1, "--worker-memory", "1GiB")
EXPIRE_BATCH_IDS = ("gc", "--retention", 0, "--batch-id-retention", 0)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with run_cluster(tmp_path_factory.mktemp("cluster"), *SMALL_CLUSTER) as cluster:
        yield cluster


@pytest.fixture
def path(tmp_path):
    (tmp_path / "rows.csv").write_text("id\n1\n2\n")
    return tmp_path / "rows.csv"


def count_rows(cluster, table):
    return json.loads(cluster.run_command("table", "describe", table).stdout)["row_count"]


def assert_refused(cluster, *arguments):
    assert "BATCH_ID_REUSED" in cluster.run_command(*arguments, check=False).stderr


def test_rollback_is_repeated_after_its_snapshot_has_expired(cluster, path):
    snapshot_id = cluster.load_files("expired", path, "--create")["snapshot_id"]
    cluster.load_files("expired", path)
    rollback = ("table", "rollback", "expired", "--snapshot", snapshot_id, "--batch-id", "rollback-1")
    first_result = cluster.run_command(*rollback).stdout
    cluster.load_files("expired", path)
    assert json.loads(cluster.run_command("gc", "--retention", 0).stdout)["horizon_snapshot_id"] > snapshot_id
    assert cluster.run_command(*rollback).stdout == first_result
    assert count_rows(cluster, "expired") == 4


@pytest.mark.parametrize("command", [("drop",), ("add-column", "note", "VARCHAR"), ("cluster-by", "id")])
def test_undone_table_command_is_refused(cluster, path, command):
    table = command[0].replace("-", "_") + "_table"
    snapshot_id = cluster.load_files(table, path, "--create")["snapshot_id"]
    arguments = ("table", command[0], table, *command[1:], "--batch-id", table)
    assert cluster.run_command(*arguments).stdout == cluster.run_command(*arguments).stdout
    cluster.run_command("table", "rollback", table, "--snapshot", snapshot_id)
    assert_refused(cluster, *arguments)
    assert count_rows(cluster, table) == 2


def test_load_into_dropped_table_is_refused(cluster, path):
    cluster.load_files("dropped", path, "--create")
    deletion = ("load", "dropped", "--replace-where", "id = 7", "--batch-id", "no-match")
    cluster.run_command(*deletion)
    cluster.run_command("table", "drop", "dropped")
    assert_refused(cluster, *deletion)


def test_other_hive_directory_is_another_batch(cluster, path, tmp_path):
    cluster.load_files("regions", path, "--create", "--batch-id", "regions")
    (tmp_path / "region=north").mkdir()
    assert_refused(cluster, "load", "regions", path.rename(tmp_path / "region=north/rows.csv"), "--batch-id", "regions")


def test_batch_ids_of_two_grants_survive_expiry_and_backup(tmp_path, path):
    def load_batches(cluster, **options):
        results = []
        for table in ("first", "second"):
            token = cluster.create_token(table, "--role", "writer", "--tables", table)
            arguments = ("load", table, path, "--create", "--batch-id", "monday")
            results.append(
                cluster.run_command(*arguments, env=cluster.get_environment() | {"SPLITPLAN_TOKEN": token}, **options)
            )
        return results

    def run_backup_command(cluster, command):
        config_path = cluster.data_directory / "coordinator-0/config.json"
        cluster.run_command("backup", command, "--directory", tmp_path / "backups", "--config", config_path)

    with run_cluster(tmp_path / "source", *SMALL_CLUSTER) as source:
        source.load_files("early", path, "--create", "--batch-id", "sunday")
        source.load_files("early", path)
        source.run_command(*EXPIRE_BATCH_IDS)
        first_results = [result.stdout for result in load_batches(source)]
        assert [result.stdout for result in load_batches(source)] == first_results
        run_backup_command(source, "create")

    with run_cluster(tmp_path / "target", *SMALL_CLUSTER) as target:
        run_backup_command(target, "restore")
        assert [result.stdout for result in load_batches(target)] == first_results
        assert_refused(target, "load", "early", path, "--batch-id", "sunday")
        target.run_command(*EXPIRE_BATCH_IDS)
        assert all("has expired" in result.stderr for result in load_batches(target, check=False))
        assert [count_rows(target, table) for table in ("early", "first", "second")] == [4, 2, 2]
