"""While the hosts of an intact block are down, a query fails with a retryable error."""

import collections
import json
from concurrent.futures import ThreadPoolExecutor

import duckdb

from harness.configuration import ONE_WORKER_OPTIONS, write_json
from harness.hosts import RevertibleDeployment

PARTITION_COUNT = 150
ROWS_QUERY = f"SELECT range % {PARTITION_COUNT} AS part, hash(range) AS value FROM range({PARTITION_COUNT * 1000})"


def choose_stopped_hosts(deployment, stores):
    """Returns three hosts without which stores[0] and the object table work, and partitions that only they store."""
    key_holders = {name for name in stores if deployment.count_objects(name) > 0}
    paths_by_block = collections.defaultdict(dict)
    for name in stores:
        for path in (deployment.directory / name).glob("object-store-*/data/*/*/*"):
            paths_by_block[path.name][name] = path
    parts_by_hosts = collections.defaultdict(list)
    for paths in paths_by_block.values():
        path = next(iter(paths.values()))
        if (
            len(paths) == 3
            and stores[0] not in paths
            and len(key_holders & paths.keys()) <= 1
            and path.read_bytes().startswith(b"PAR1")
        ):
            parts_by_hosts[tuple(paths)] += duckdb.sql(f"SELECT part FROM read_parquet('{path}')").fetchone()
    return max(parts_by_hosts.items(), key=lambda item: len(item[1]))


def check_outage(start_cluster, directory, endpoint_count):
    with RevertibleDeployment(directory) as deployment:
        _, *stores = deployment.add_hosts(["catalog", "coordinator", "worker"], *[["object_store"]] * 6)
        deployment.start_hosts(*stores)
        bucket_config = json.loads((directory / f"generated/hosts/{stores[0]}.json").read_text())["topology"][
            "settings"
        ]["object_store"]
        bucket_config["endpoints"] = [f"http://{name}:7441" for name in stores[:endpoint_count]]
        settings_path = write_json(directory / "settings.json", {"object_store": bucket_config})
        cluster = start_cluster(*ONE_WORKER_OPTIONS, "--settings", settings_path)
        cluster.create_table("shipments", ROWS_QUERY, "--partition-by", "part", "--memory-limit", "1GB")
        cluster.run_command("sql", "-c", "SELECT sum(value % 7) FROM wh.shipments WHERE part = 0")
        stopped_hosts, parts = choose_stopped_hosts(deployment, stores)

        def query_partition(part):
            query = (
                "SET splitplan_statement_timeout_seconds = 40; SELECT sum(value % 7) FROM wh.shipments "
                f"WHERE part = {part}"
            )
            return cluster.run_command("sql", "-c", query, check=False).stderr

        deployment.stop_hosts(*stopped_hosts)
        with ThreadPoolExecutor(6) as executor:
            errors = list(executor.map(query_partition, parts[:6]))
        print(*errors, sep="")
        deployment.start_hosts(*stopped_hosts)
        assert not any(map(query_partition, parts[:6])), "the blocks are intact"
        assert any(errors)
        assert not any("CORRUPT_OBJECT" in error for error in errors)


def test_outage_behind_one_endpoint_is_retryable(start_cluster, tmp_path):
    check_outage(start_cluster, tmp_path, endpoint_count=1)


def test_outage_with_every_endpoint_control(start_cluster, tmp_path):
    check_outage(start_cluster, tmp_path, endpoint_count=6)
