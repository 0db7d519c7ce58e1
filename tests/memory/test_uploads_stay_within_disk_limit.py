"""I1, I5: an upload that exceeds a worker's disk fails with LIMIT_EXCEEDED, and leaves room for other users."""

import concurrent.futures
import contextlib
import shutil
import subprocess
import threading

import duckdb
import pytest

from harness.cluster import create_cluster
from harness.commands import create_token
from harness.processes import MIB

DISK_BYTES = 96 * MIB
# It needs about 20 MB of task outputs on disk.
OTHER_QUERY = "SELECT count(*) FROM (SELECT parcel FROM wh.scans WHERE id < 600000 GROUP BY parcel HAVING count(*) = 1)"


@pytest.fixture
def small_disk_cluster(tmp_path):
    cluster = create_cluster(tmp_path)
    cluster.worker_directory = cluster.data_directory / "worker-0/data"
    cluster.worker_directory.mkdir(parents=True)
    if subprocess.run(
        ["mount", "-t", "tmpfs", "-o", f"size={DISK_BYTES}", "tmpfs", cluster.worker_directory]
    ).returncode:
        pytest.skip("mounting a tmpfs is not permitted")
    with contextlib.ExitStack() as stack:
        stack.callback(subprocess.run, ["umount", "--lazy", cluster.worker_directory])
        stack.callback(cluster.stop_processes)
        cluster.start_processes("--workers", 1, "--worker-threads", 2, "--worker-memory", "512MiB")
        cluster.create_table("scans", "SELECT i AS id, md5(i::VARCHAR) AS parcel FROM range(3000000) t(i)")
        yield cluster


def check_oversized_query(cluster, query):
    first_user = cluster.connect(create_token(cluster, "first", "reader", "scans"))
    first_user.execute("SET splitplan_statement_timeout_seconds = 30; SET threads = 2")
    second_user = cluster.connect(create_token(cluster, "second", "reader", "scans"))
    second_user.execute("SET splitplan_result_cache = false")
    stop_event = threading.Event()

    def collect_other_errors():
        errors = []
        while not stop_event.is_set():
            try:
                second_user.execute(OTHER_QUERY).fetchall()
            except duckdb.Error as error:
                errors.append(str(error)[:120])
        return errors

    def find_min_free_bytes():
        free_bytes = DISK_BYTES
        while not stop_event.wait(0.002):
            free_bytes = min(free_bytes, shutil.disk_usage(cluster.worker_directory).free)
        return free_bytes

    with concurrent.futures.ThreadPoolExecutor(2) as executor:
        other_errors, min_free_bytes = executor.submit(collect_other_errors), executor.submit(find_min_free_bytes)
        try:
            with pytest.raises(duckdb.Error) as failure:
                first_user.execute(query).fetchall()
        finally:
            stop_event.set()
    message = str(failure.value)
    assert message.startswith("LIMIT_EXCEEDED"), message
    assert "disk" in message, message
    assert not other_errors.result(), (
        f"error={message[:200]!r} min_free_bytes={min_free_bytes.result()} other_errors={other_errors.result()[:2]}"
    )


def test_oversized_upload_fails_alone(small_disk_cluster):
    note = "md5(i::VARCHAR) || md5((i + 1e9)::VARCHAR) || md5((i + 2e9)::VARCHAR)"
    local_rows = f"SELECT i AS id, {note} AS note FROM range(3000000) t(i)"
    query = f"SELECT sum(length(note || parcel)) FROM wh.scans JOIN ({local_rows}) USING (id)"
    check_oversized_query(small_disk_cluster, query)


def test_oversized_sort_fails_alone_control(small_disk_cluster):
    query = "SELECT count(*) FROM (FROM wh.scans, range(5) t(copy) ORDER BY parcel, copy OFFSET 1)"
    check_oversized_query(small_disk_cluster, query)
