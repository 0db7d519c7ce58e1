"""Nodes that cannot create a thread."""

from concurrent.futures import ThreadPoolExecutor

import duckdb
import pytest

from fault.shim import build_shim, create_control_file
from harness.cluster import run_cluster

ROW_COUNT = 600_000
EVENTS = f"SELECT range AS id, range % 4 AS shard, hash(range) AS payload FROM range({ROW_COUNT})"
SESSION_COUNT = 6


def check_queries(client):
    total = client.execute("SELECT sum(id) FROM wh.events WHERE md5(payload::VARCHAR) <> ''").fetchall()
    assert total == [(sum(range(ROW_COUNT)),)]
    assert client.execute("CREATE OR REPLACE TEMP TABLE copy AS FROM wh.events").fetchall() == [(ROW_COUNT,)]


def find_query_error(client):
    try:
        check_queries(client)
    except duckdb.Error as error:
        return str(error)
    return None


@pytest.mark.parametrize("node_name", ["worker-0", "coordinator-0"])
def test_node_survives_and_errors_are_retryable(tmp_path, node_name):
    build_shim(tmp_path / "shim.so")
    shim = create_control_file(tmp_path / "shim_control")
    with run_cluster(tmp_path / "cluster", "--workers", 1, "--worker-threads", 2) as cluster:
        cluster.load_query("events", EVENTS, "--create", "--partition-by", "shard")
        for _ in range(2):
            cluster.load_query("small", "SELECT 1 AS id", "--create")
        cluster.kill_process(node_name)
        with pytest.MonkeyPatch.context() as patch:
            patch.setenv("LD_PRELOAD", str(tmp_path / "shim.so"))
            patch.setenv("FAULT_CONTROL_FILE", str(tmp_path / "shim_control"))
            cluster.start_processes()

        with cluster.connect_client(threads=1) as client, ThreadPoolExecutor(SESSION_COUNT) as executor:
            cursors = [client.cursor() for _ in range(SESSION_COUNT)]
            # gRPC refuses every call unless it has idle handler threads.
            list(executor.map(lambda cursor: cursor.execute("FROM wh.small").fetchall(), cursors))
            with shim.override_settings(failed_thread_percent=100):
                errors = list(executor.map(find_query_error, cursors))
                compaction = cluster.run_command("compact", "small", check=False)
                assert shim.trigger_count > 0
            assert cluster.is_process_runnable(node_name)
            assert [error for error in errors if error and "(retryable)" not in error] == []
            assert compaction.returncode in (0, 75), compaction.stderr
            check_queries(client)
            cluster.run_command("compact", "small")
