"""A LIMIT must return all its rows when workers fail in a cluster with relays (B3, B6, F3)."""

import concurrent.futures
import ctypes
import json
import os
import signal
import time

import pytest

from harness.cluster import REPOSITORY_ROOT

ROW_LIMIT = 60_000
SETTINGS = {"coordinator": {"max_fan_out": 3, "scan_batch_segments": 16}}
# Each day is a segment. Day 40 has 20,000 matches that take seconds to filter, days 300 to 303 have the other 40,000,
# and days 560 to 575 have further ones. Days 41 to 199 have no match, and together take longer than day 40.
TABLE = """
    WITH days AS (
        SELECT day, day = 40 OR day BETWEEN 300 AND 303 OR day >= 560 AS is_match,
               CASE WHEN day = 40 THEN 20000 WHEN is_match THEN 10000 WHEN day BETWEEN 41 AND 199 THEN 1400
                   ELSE 50 END AS row_count,
               CASE WHEN day = 40 THEN 6 WHEN is_match THEN 0 ELSE 4 END AS note_length
        FROM range(576) days(day))
    SELECT day, is_match::INT * 1000 AS score, md5(day || '-' || id) || md5(id || '+' || day) AS code,
           repeat(md5(id::VARCHAR), note_length) AS note
    FROM (SELECT *, unnest(range(row_count)) AS id FROM days)"""
# The aggregate above the LIMIT runs for a few seconds, during which the workers fail.
QUERY = f"""
    SELECT count(*), max(levenshtein(repeat(code, 2), repeat(reverse(code), 3)))
    FROM (SELECT code FROM wh.scans WHERE score + levenshtein(note, reverse(note)) >= 1000 LIMIT {ROW_LIMIT})"""


def list_worker_groups(cluster):
    """Returns the pids of the two relay groups, which divide the workers by the XXH3 hashes of their names."""
    compute_hash = ctypes.CDLL(REPOSITORY_ROOT / "build/env/lib/libxxhash.so").XXH3_64bits
    compute_hash.argtypes, compute_hash.restype = (ctypes.c_char_p, ctypes.c_size_t), ctypes.c_uint64
    workers = [process for process in cluster.state["processes"] if process["role"] == "worker"]
    workers.sort(key=lambda worker: compute_hash(worker["name"].encode(), len(worker["name"])))
    pids = [worker["pid"] for worker in workers]
    return pids[:2], pids[2:]


def send_signal(pids, signal_number):
    for pid in pids:
        os.kill(pid, signal_number)


def count_finished_scans(cluster):
    log = (cluster.data_directory / "logs/coordinator-0.log").read_text()
    return sum("slow stage" in line and "kind=SPLITS" in line for line in log.splitlines())


def check_row_counts(start_cluster, tmp_path, pauses_group, kills_group, attempt_count):
    settings_path = tmp_path / "settings.json"
    settings_path.write_text(json.dumps(SETTINGS))
    cluster = start_cluster(
        "--workers", 4, "--worker-threads", 2, "--worker-memory", "1GiB", "--settings", settings_path
    )
    cluster.create_table("scans", TABLE, "--partition-by", "day", "--threads", 2)
    connection = cluster.connect()
    connection.execute("SET splitplan_result_cache = false")
    for attempt in range(attempt_count):
        first_group, second_group = list_worker_groups(cluster)
        with concurrent.futures.ThreadPoolExecutor() as executor:
            try:
                send_signal(second_group if pauses_group else [], signal.SIGSTOP)
                connection.execute(
                    "SELECT max(code) FROM wh.scans WHERE day < 32"
                ).fetchall()  # Detects the paused workers.
                scan_count = count_finished_scans(cluster)
                result = executor.submit(lambda: connection.execute(QUERY).fetchone())
                while not result.done() and count_finished_scans(cluster) == scan_count:
                    time.sleep(0.02)
            finally:
                send_signal(second_group, signal.SIGCONT)
            time.sleep(1)
            send_signal(first_group if kills_group else [], signal.SIGKILL)
            row_count = result.result()[0]
            assert row_count == ROW_LIMIT, f"attempt={attempt}"
        cluster.start_processes()


def test_limit_after_a_pause_and_a_loss(start_cluster, tmp_path):
    check_row_counts(start_cluster, tmp_path, pauses_group=True, kills_group=True, attempt_count=8)


@pytest.mark.parametrize(("pauses_group", "kills_group"), [(True, False), (False, True)])
def test_limit_after_one_fault_control(start_cluster, tmp_path, pauses_group, kills_group):
    check_row_counts(start_cluster, tmp_path, pauses_group, kills_group, attempt_count=2)
