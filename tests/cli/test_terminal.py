"""The interactive shell and `load` on a pseudo-terminal."""

import json
import os
import signal

import pytest

from harness.cluster import BINARY_PATH, wait_until
from harness.terminal import open_terminal, read_until


def run_in_terminal(cluster, home_directory, *arguments):
    return open_terminal([BINARY_PATH, *arguments], {**cluster.get_environment(), "HOME": str(home_directory)})


@pytest.fixture(scope="module", autouse=True)
def load_shipments(cluster):
    sql = "SELECT range AS shipment_id FROM range(20000000)"
    cluster.load_query("shipments", sql, "--create", "--partition-by", "shipment_id // 500000")


def test_shell_lists_describes_and_completes_remote_tables(cluster, tmp_path):
    with run_in_terminal(cluster, tmp_path, "sql") as (_, terminal):
        read_until(terminal, "D ")
        for keys, expected in [
            (b"SHOW TABLES;\r", "shipments.*D "),
            (b"DESCRIBE wh.shipments;\r", "shipment_id.*BIGINT.*D "),
            (b"CREATE TABLE notes AS SELECT 6 * 7; FROM notes;\r", "42.*D "),
            (b"FROM wh.shipm\t", r"wh\.shipments"),
        ]:
            os.write(terminal, keys)
            read_until(terminal, expected)


def test_progress_bar_advances_and_interrupt_releases_query_and_pin(cluster, tmp_path):
    # Only the last rows are expensive, so some tasks finish and the query does not.
    sql = "SELECT max(sha256(repeat(shipment_id::VARCHAR, if(shipment_id < 19500000, 0, 5000)))) FROM wh.shipments"
    with run_in_terminal(cluster, tmp_path, "sql") as (process, terminal):
        read_until(terminal, "D ")
        os.write(terminal, f"{sql};\r".encode())
        read_until(terminal, r" [1-9]\d%")
        assert json.loads(cluster.run_command("pins").stdout)
        process.send_signal(signal.SIGINT)
        read_until(terminal, "D ")
        cluster.wait_until_idle()
        snapshot_id = cluster.load_query("shipments", "SELECT 0 AS shipment_id")["snapshot_id"]
        wait_until(
            lambda: all(pin["snapshot_id"] >= snapshot_id for pin in json.loads(cluster.run_command("pins").stdout))
        )
        assert process.poll() is None


def test_load_shows_progress(cluster, plain_duckdb, tmp_path):
    path = tmp_path / "input.csv"
    plain_duckdb.execute(f"COPY (SELECT range AS id, md5(range::VARCHAR) AS note FROM range(3000000)) TO '{path}'")
    with run_in_terminal(cluster, tmp_path, "load", "notes", path, "--create", "--threads", "1") as (process, terminal):
        read_until(terminal, r'[1-9]\d*% read, \d+ MiB stored.*"row_count": 3000000')
        assert process.wait() == 0
