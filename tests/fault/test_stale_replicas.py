"""Only one of three object store hosts has the latest objects: one was down, and one returns with an old disk."""

import json
import shutil

from harness.deployment import run_deployment, start_hosts

BATCH_COUNT = 5
SETTINGS = {"maintenance": {"is_disabled": True}, "worker": {"thread_count": 2}}


def test_catalog_restore_keeps_acknowledged_commits(tmp_path):
    role_lists = (["coordinator", "worker"], ["catalog"], *[["object_store"]] * 3)
    with run_deployment(tmp_path, *role_lists, settings=SETTINGS) as deployment:
        server_host, catalog_host, _, reverted_host, lagging_host = deployment.hosts
        reverted_host.stop_processes()
        shutil.copytree(reverted_host.data_directory, tmp_path / "backup")
        reverted_host.start_processes()
        lagging_host.stop_processes()
        for number in range(BATCH_COUNT):
            server_host.load_query("numbers", f"SELECT {number} AS n", "--create")

        for host in (server_host, catalog_host, reverted_host):
            host.stop_processes()
        shutil.rmtree(catalog_host.data_directory)
        shutil.rmtree(reverted_host.data_directory)
        (tmp_path / "backup").rename(reverted_host.data_directory)
        start_hosts([catalog_host, reverted_host, lagging_host])

        (config_path,) = server_host.data_directory.glob("coordinator-*/config.json")
        config = json.loads(config_path.read_text())
        config["object_store"]["endpoints"].sort(key=lambda url: reverted_host.name not in url)
        config_path.write_text(json.dumps(config))
        server_host.run_command("catalog", "restore", "--config", config_path)
        server_host.start_processes()
        with server_host.connect_client() as client:
            assert client.execute("FROM wh.numbers ORDER BY n").fetchall() == [(n,) for n in range(BATCH_COUNT)]
