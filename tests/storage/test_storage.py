"""Commit, maintenance and catalog recovery on a cluster of real processes."""

import json
import os
import shutil
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, nullcontext

import pytest

from harness.bucket import Bucket
from harness.catalog import expire_coordinator_leases
from harness.cluster import BINARY_PATH, REPOSITORY_ROOT, get_last_query, run_cluster, wait_until
from harness.minio import run_minio

LEASE_TTL_SECONDS = 30
SMALL_CLUSTER = ("--workers", 2, "--worker-threads", 2)
COMMIT_POINTS = [
    "commit.before_manifest",
    "commit.before_swap",
    "commit.before_record",
    "commit.before_acknowledgement",
]
COMPACTION_STEPS = ["before_rewrite", "after_range", "before_warming", "before_commit"]
COMPACTION_POINTS = [*(f"compaction.{step}" for step in COMPACTION_STEPS), *COMMIT_POINTS]
COLLECTION_STEPS = ["horizon", "listing", "writer_check", "marking", "deletion", "batch_expiry"]


@pytest.fixture(scope="module", params=["garage", "minio"])
def store_name(request):
    return request.param


@contextmanager
def run_storage_cluster(directory, store_name, *options, **settings):
    with run_minio(directory / "minio") if store_name == "minio" else nullcontext({}) as object_store:
        settings_path = directory / "settings.json"
        settings_path.write_text(json.dumps({"object_store": object_store, **settings}))
        with run_cluster(directory / "cluster", *SMALL_CLUSTER, *options, "--settings", settings_path) as cluster:
            yield cluster


def run_cluster_with_maintenance(directory, store_name, **maintenance):
    options = ("--coordinators", 2, "--lease-ttl", LEASE_TTL_SECONDS)
    return run_storage_cluster(directory, store_name, *options, maintenance=maintenance)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory, store_name):
    with run_cluster_with_maintenance(tmp_path_factory.mktemp("storage"), store_name, is_disabled=True) as cluster:
        yield cluster


@pytest.fixture
def numbers(cluster):
    """The table `numbers`, with the values 0 to 19 in two segments."""
    append_numbers(cluster, 0, 10, "--create")
    append_numbers(cluster, 10, 20)
    yield
    cluster.start_processes()
    cluster.run_command("table", "drop", "numbers")


def append_numbers(cluster, begin, end, *arguments):
    return cluster.load_query("numbers", f"SELECT range AS n FROM range({begin}, {end})", *arguments)


def read_numbers(cluster, clause=""):
    with cluster.connect_client() as client:
        return [n for (n,) in client.execute(f"SELECT n FROM wh.numbers {clause} ORDER BY n").fetchall()]


def get_config_path(cluster):
    return cluster.data_directory / "coordinator-0" / "config.json"


def run_with_crash(cluster, fault_point, *arguments):
    """Runs a command whose first coordinator dies at `fault_point`, and returns the command's output."""

    def run_command():
        wait_until(lambda: cluster.run_command("pins", check=False).returncode == 0)
        return cluster.run_command(*arguments)

    cluster.kill_process("coordinator-0")
    cluster.kill_process("coordinator-1")
    environment = {**cluster.get_environment(), "SPLITPLAN_CRASH_AT": fault_point}
    with ThreadPoolExecutor(1) as executor:
        command = executor.submit(run_command)
        coordinator = cluster.run_command(
            "coordinator", "--config", get_config_path(cluster), env=environment, check=False, timeout=60
        )
        assert coordinator.returncode == -9
        cluster.start_processes()
    expire_coordinator_leases(cluster, LEASE_TTL_SECONDS)
    return json.loads(command.result().stdout)


def wait_for_segment_count(cluster, segment_count):
    def collect_garbage():
        cluster.run_command("gc", "--retention", 0)
        return len(Bucket(cluster).list_keys(".parquet")) == segment_count

    wait_until(collect_garbage)


@pytest.mark.parametrize("fault_point", COMMIT_POINTS)
def test_load_is_applied_once_after_crash(cluster, numbers, fault_point, tmp_path):
    (tmp_path / "batch.csv").write_text("n\n20\n")
    assert run_with_crash(cluster, fault_point, "load", "numbers", tmp_path / "batch.csv")["row_count"] == 1
    assert read_numbers(cluster) == list(range(21))


@pytest.mark.parametrize("fault_point", ["replacement.before_commit", "commit.before_record"])
def test_replacement_is_applied_once_after_crash(cluster, numbers, fault_point, tmp_path):
    (tmp_path / "batch.csv").write_text("n\n99\n")
    run_with_crash(cluster, fault_point, "load", "numbers", tmp_path / "batch.csv", "--replace-where", "n % 2 = 1")
    assert read_numbers(cluster) == [*range(0, 20, 2), 99]


@pytest.mark.parametrize("fault_point", COMPACTION_POINTS)
def test_compaction_survives_crash(cluster, numbers, fault_point):
    run_with_crash(cluster, fault_point, "compact", "numbers")
    wait_for_segment_count(cluster, 1)
    assert read_numbers(cluster) == list(range(20))


@pytest.mark.parametrize("step", COLLECTION_STEPS)
def test_collection_survives_crash(cluster, numbers, step):
    cluster.run_command("compact", "numbers")
    run_with_crash(cluster, f"collection.before_{step}", "gc", "--retention", 0)
    wait_for_segment_count(cluster, 1)
    assert read_numbers(cluster) == list(range(20))


def test_transaction_keeps_its_snapshot_through_compaction_and_collection(cluster, numbers, client):
    client.execute("BEGIN")
    assert client.execute("SELECT sum(n) FROM wh.numbers WHERE n < 5").fetchone() == (10,)
    append_numbers(cluster, 20, 30)
    cluster.run_command("compact", "numbers")
    wait_for_segment_count(cluster, 4)
    assert client.execute("SELECT sum(n) FROM wh.numbers").fetchone() == (190,)
    client.execute("COMMIT")
    wait_for_segment_count(cluster, 1)


def test_reads_and_writes_continue_while_any_catalog_member_is_paused(cluster, numbers):
    for number, pid in enumerate(cluster.list_pids("catalog"), start=20):
        os.killpg(pid, signal.SIGSTOP)
        try:
            assert read_numbers(cluster) == list(range(number))
            append_numbers(cluster, number, number + 1)
        finally:
            os.killpg(pid, signal.SIGCONT)
        assert read_numbers(cluster) == list(range(number + 1))


def test_concurrent_replacements_are_serializable(cluster, numbers):
    def replace_rows(index):
        return append_numbers(cluster, 100 * index, 100 * index + 3, "--replace-where", "n >= 15")["snapshot_id"]

    with ThreadPoolExecutor(4) as executor:
        replacements = {index: executor.submit(replace_rows, index) for index in range(1, 13)}
        while not replacements[12].done():
            assert cluster.run_command("compact", "numbers", check=False).returncode in (0, 75)
    for index, replacement in replacements.items():
        expected = [*range(15), *range(100 * index, 100 * index + 3)]
        assert read_numbers(cluster, f"AT (VERSION => {replacement.result()})") == expected


def test_background_maintenance_continues_after_its_coordinator_dies(tmp_path, store_name):
    settings = {"retention_seconds": 0, "compaction_interval_seconds": 1, "collection_interval_seconds": 1}
    with run_cluster_with_maintenance(tmp_path, store_name, **settings) as cluster:
        append_numbers(cluster, 0, 1, "--create")
        for name, first_number in (("coordinator-0", 1), ("coordinator-1", 13)):
            cluster.start_processes()
            cluster.kill_process(name)
            expire_coordinator_leases(cluster, LEASE_TTL_SECONDS)
            for number in range(first_number, first_number + 12):
                append_numbers(cluster, number, number + 1)
            wait_until(lambda: len(Bucket(cluster).list_keys(".parquet")) < 12)
        assert read_numbers(cluster) == list(range(25))


def restore_catalog(cluster):
    return json.loads(cluster.run_command("catalog", "restore", "--config", get_config_path(cluster)).stdout)


def test_restore_rebuilds_lost_catalog(tmp_path, store_name):
    with run_storage_cluster(tmp_path, store_name) as cluster:
        (tmp_path / "batch.csv").write_text("n\n10\n")
        append_numbers(cluster, 0, 10, "--create")
        result = cluster.load_files("numbers", tmp_path / "batch.csv", "--batch-id", "second")
        cluster.stop_processes()
        for directory in cluster.data_directory.glob("catalog-?"):
            shutil.rmtree(directory)

        # `cluster up` waits for the coordinator, which does not serve from an empty catalog.
        with subprocess.Popen([BINARY_PATH, "cluster", "up", "--data-dir", cluster.data_directory]) as launcher:
            wait_until(lambda: "catalog restore" in (cluster.data_directory / "logs/coordinator-0.log").read_text())
            assert restore_catalog(cluster)["catalog_epoch"] == 2
        assert launcher.returncode == 0
        cluster.start_processes()  # Reads the endpoint, which moves if another cluster took its port.
        assert cluster.load_files("numbers", tmp_path / "batch.csv", "--batch-id", "second") == result
        cluster.run_command("gc", "--retention", 0)
        assert read_numbers(cluster) == list(range(11))


def restore_fixture(cluster, name):
    fixture_directory = REPOSITORY_ROOT / "tests" / "fixtures" / name
    for path in fixture_directory.rglob("*"):
        if path.is_file():
            Bucket(cluster).put_object(str(path.relative_to(fixture_directory)), path.read_bytes())
    assert restore_catalog(cluster)["missing_object_keys"] == []


def test_opens_database_of_format_version_1(tmp_path, store_name):
    with run_storage_cluster(tmp_path, store_name) as cluster:
        restore_fixture(cluster, "format_version_1")
        assert read_numbers(cluster, "AT (VERSION => 2)") == list(range(20))
        assert read_numbers(cluster) == [*range(15), 99]
        assert read_numbers(cluster, "WHERE label = 'added'") == [99]
        cluster.load_files("numbers", "--replace-where", "n = 0")
        assert read_numbers(cluster) == [*range(1, 15), 99]
        assert read_numbers(cluster, "AT (VERSION => 2)") == list(range(20))


@pytest.mark.parametrize("format_version", [2, 3, 4])
def test_opens_database_of_format_version(tmp_path, store_name, format_version):
    """The fixture has sorted runs, a deletion vector, and a view that covers all but its last row."""
    with run_storage_cluster(tmp_path, store_name, maintenance={"is_disabled": True}) as cluster:
        restore_fixture(cluster, f"format_version_{format_version}")
        assert read_numbers(cluster, "AT (VERSION => 3)") == list(range(30))
        expected = sorted({*range(30), 99} - {10, 11, 19})
        with cluster.connect_client() as client:
            assert client.execute("SELECT sum(n) FROM wh.numbers").fetchall() == [(sum(expected),)]
            assert get_last_query(client)["materialized_views"] == "totals"
        assert read_numbers(cluster) == expected
        cluster.run_command("compact", "numbers")
        assert read_numbers(cluster) == expected


def test_listed_files_hold_the_snapshot(cluster, numbers, plain_duckdb, tmp_path):
    snapshot_id = append_numbers(cluster, 20, 30)["snapshot_id"]
    append_numbers(cluster, 30, 40)
    assert len(cluster.run_command("files", "numbers").stdout.split()) == 4
    for index, url in enumerate(cluster.run_command("files", "numbers", "--snapshot", snapshot_id).stdout.split()):
        (tmp_path / f"{index}.parquet").write_bytes(Bucket(cluster).get_object(url.split("/", 3)[3]))
    assert plain_duckdb.read_parquet(str(tmp_path / "*.parquet")).sum("n").fetchone() == (sum(range(30)),)
