"""The interactive shell and `load` on a pseudo-terminal."""

import json
import os
import re
import select
import signal
import subprocess
import termios
from contextlib import contextmanager

import pytest

from harness.cluster import BINARY_PATH, wait_until


@contextmanager
def run_in_terminal(cluster, home_directory, *arguments):
    terminal, child_terminal = os.openpty()
    termios.tcsetwinsize(terminal, (40, 200))
    environment = {**cluster.get_environment(), "HOME": str(home_directory), "TERM": "xterm"}
    streams = dict.fromkeys(["stdin", "stdout", "stderr"], child_terminal)
    with subprocess.Popen([BINARY_PATH, *arguments], env=environment, **streams) as process:
        os.close(child_terminal)
        try:
            yield process, terminal
        finally:
            process.kill()
            os.close(terminal)


def read_until(terminal, pattern):
    output = ""
    while not re.search(pattern, re.sub(r"\x1b\[[\d;]*\w", "", output), re.DOTALL):
        assert select.select([terminal], [], [], 120)[0], output
        output += os.read(terminal, 65536).decode(errors="replace")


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


def test_progress_bar_advances_and_interrupt_releases_query_and_pin(cluster, client, tmp_path):
    # Only the last rows are expensive, so some tasks finish and the query does not.
    sql = "SELECT max(sha256(repeat(shipment_id::VARCHAR, if(shipment_id < 19500000, 0, 5000)))) FROM wh.shipments"
    with run_in_terminal(cluster, tmp_path, "sql") as (process, terminal):
        read_until(terminal, "D ")
        os.write(terminal, f"{sql};\r".encode())
        read_until(terminal, r" [1-9]\d%")
        assert json.loads(cluster.run_command("pins").stdout)
        process.send_signal(signal.SIGINT)
        read_until(terminal, "D ")
        wait_until(lambda: not client.execute("FROM splitplan_queries()").fetchall())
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
