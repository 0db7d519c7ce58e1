"""A catalog that commits have filled to its quota refuses only commits, and `gc` recovers it."""

import json

import pytest

from harness.cluster import run_cluster

QUOTA_BYTES = 128 << 10
MAX_BATCH_COUNT = 200
ROW_COUNT = 1_000_000


def test_full_catalog_serves_reads_restarts_and_commits_after_gc(tmp_path):
    settings_path = tmp_path / "settings.json"
    settings = {"catalog": {"quota_bytes": QUOTA_BYTES}, "maintenance": {"is_disabled": True}}
    settings_path.write_text(json.dumps(settings))
    input_path = tmp_path / "row.csv"
    input_path.write_text("id\n7\n")
    arguments = ("--workers", 1, "--worker-threads", 2, "--worker-memory", "2GiB", "--settings", settings_path)
    with run_cluster(tmp_path / "cluster", *arguments) as cluster:
        snapshot_ids = []

        def load_batch(index):
            return cluster.load_files("events", input_path, "--batch-id", f"{index:0256}")["snapshot_id"]

        def fill_catalog():
            for index in range(MAX_BATCH_COUNT):
                cluster.run_command("gc")  # Frees superseded revisions, so that batch ids fill the quota.
                snapshot_ids.append(load_batch(index))

        def assert_acknowledged_rows():
            with cluster.connect_client(threads=2) as client:
                rows = client.execute("BEGIN; SELECT hash(id) FROM wh.events").fetchall()
            assert len(rows) == ROW_COUNT + len(snapshot_ids)

        cluster.load_query("events", f"SELECT range AS id FROM range({ROW_COUNT})", "--create")
        with pytest.raises(RuntimeError, match=rf"UNAVAILABLE.*quota_bytes={QUOTA_BYTES}; run `splitplan gc`"):
            fill_catalog()
        assert_acknowledged_rows()
        assert load_batch(0) == snapshot_ids[0]

        cluster.stop_processes()
        cluster.start_processes()
        assert_acknowledged_rows()

        cluster.run_command("gc", "--retention", 0, "--batch-id-retention", 0)
        for _ in range(3):
            snapshot_ids.append(load_batch(len(snapshot_ids)))
        assert_acknowledged_rows()
