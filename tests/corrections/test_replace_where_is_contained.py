"""I1, I2, I4, PA12: the predicate of `load --replace-where` is subject to the limits and checks of a query."""

import signal
import subprocess
import time

import pytest

from harness.commands import bind_token, create_token, run_in_background
from harness.processes import MIB, kill_processes, measure_cpu_seconds, monitor_resident_memory

LIMIT_BYTES = 512 * MIB
SLOW_PREDICATE = "levenshtein(repeat(note, 3000), repeat('x', 10000)) = 0"


@pytest.fixture
def small_cluster(start_cluster):
    cluster = start_cluster("--workers", 1, "--worker-threads", 1, "--worker-memory", "512MiB")
    for name in ("notes", "shipments"):
        cluster.create_table(name, "SELECT i AS id, 'note' || i AS note FROM range(4000) t(i)")
    yield cluster
    kill_processes(cluster.list_pids("worker"))


def create_writer(cluster, table_name):
    return bind_token(cluster, create_token(cluster, f"{table_name}_writer", "writer", table_name))


def check_peak_memory(cluster, *arguments):
    (worker_pid,) = cluster.list_pids("worker")
    writer = create_writer(cluster, "notes")
    with (
        monitor_resident_memory([worker_pid], kill_bytes=4 * LIMIT_BYTES) as peak_bytes,
        run_in_background(writer, *arguments) as process,
    ):
        while process.poll() is None and peak_bytes[worker_pid] <= 4 * LIMIT_BYTES:
            time.sleep(0.05)
    assert peak_bytes[worker_pid] <= LIMIT_BYTES * 6 // 5, f"peak_mib={peak_bytes[worker_pid] // MIB}, limit_mib=512"


def test_predicate_stays_within_memory_limit(small_cluster):
    check_peak_memory(small_cluster, "load", "notes", "--replace-where", "length(repeat(note, 300000)) = 1")


def test_query_stays_within_memory_limit_control(small_cluster):
    check_peak_memory(
        small_cluster, "sql", "-c", "SELECT count(*) FROM wh.notes WHERE length(repeat(note, 300000)) = 1"
    )


def check_correction_after_interrupt(cluster, *arguments):
    """Interrupts one user's command, and then corrects another table as another user."""
    with run_in_background(create_writer(cluster, "notes"), *arguments) as process:
        time.sleep(2)
        process.send_signal(signal.SIGINT)
        process.wait(timeout=10)
    time.sleep(3)
    cpu_seconds = measure_cpu_seconds(cluster.list_pids("worker"), 3)
    try:
        create_writer(cluster, "shipments").run_command("load", "shipments", "--replace-where", "id = 7", timeout=20)
    except subprocess.TimeoutExpired:
        pytest.fail(f"another user's correction waited for 20 s; the worker used cpu_seconds={cpu_seconds:.1f} in 3 s")
    assert cpu_seconds < 0.3


def test_interrupted_predicate_blocks_no_other_correction(small_cluster):
    check_correction_after_interrupt(small_cluster, "load", "notes", "--replace-where", SLOW_PREDICATE)


def test_interrupted_query_blocks_no_correction_control(small_cluster):
    check_correction_after_interrupt(
        small_cluster, "sql", "-c", f"SELECT count(*) FROM wh.notes WHERE {SLOW_PREDICATE}"
    )


def check_short_query_beside(cluster, *arguments):
    """Runs a short aggregate that needs about 100 MiB while a slow command on a table of 6 MB runs."""
    cluster.create_table("large", "SELECT i AS id, md5(i::VARCHAR) AS note FROM range(300000) t(i)")
    cluster.create_table("scans", "SELECT md5((i % 600000)::VARCHAR) AS parcel FROM range(1200000) t(i)")
    reader = cluster.connect(create_token(cluster, "reader", "reader", "scans"))
    reader.execute("SET splitplan_statement_timeout_seconds = 25; SET splitplan_result_cache = false")
    query = "SELECT max(parcel) FROM (SELECT parcel FROM wh.scans GROUP BY parcel HAVING count(*) = 2)"
    expected_rows = reader.execute(query).fetchall()
    with run_in_background(create_writer(cluster, "large"), *arguments):
        time.sleep(2)
        assert reader.execute(query).fetchall() == expected_rows


def test_short_query_does_not_wait_for_memory_of_predicate(small_cluster):
    check_short_query_beside(small_cluster, "load", "large", "--replace-where", SLOW_PREDICATE)


def test_short_query_does_not_wait_for_memory_of_query_control(small_cluster):
    check_short_query_beside(small_cluster, "sql", "-c", f"SELECT count(*) FROM wh.large WHERE {SLOW_PREDICATE}")


def check_no_worker_setting_is_read(cluster, *arguments):
    result = create_writer(cluster, "notes").run_command(*arguments, check=False)
    assert str(cluster.data_directory) not in result.stdout + result.stderr


def test_predicate_reads_no_worker_setting(small_cluster):
    predicate = "(note || current_setting('temp_directory'))::INTEGER = 1"
    check_no_worker_setting_is_read(small_cluster, "load", "notes", "--replace-where", predicate)


def test_query_reads_no_worker_setting_control(small_cluster):
    query = "SELECT count(*) FROM wh.notes WHERE (note || current_setting('temp_directory'))::INTEGER = 1"
    check_no_worker_setting_is_read(small_cluster, "sql", "-c", query)
