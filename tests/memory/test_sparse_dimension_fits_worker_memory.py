"""The arrays of a dimension's columns, which are as long as the range of its key, stay within a worker's memory."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

from fuzzer.fast_paths import OUTCOME_PREFIX, count_fast_path_uses
from harness.processes import get_peak_memory_mib

WORKER_MEMORY_MIB = 1024
CLIENT_COUNT = 6
KEY_COUNT = 2**17
KEY_STEP = 31
COLUMN_NAMES = [f"m{index}" for index in range(20)]


def create_dimension(connection, key_step, seed):
    columns = ", ".join(f"(hash(i, '{name}', {seed}) % 1000)::SMALLINT AS {name}" for name in COLUMN_NAMES)
    connection.execute(
        f"CREATE OR REPLACE TABLE dimension AS SELECT (i * {key_step})::INTEGER AS k, {columns} "
        f"FROM range({KEY_COUNT}) r(i)"
    )


def fetch_sums(connection):
    sums = ", ".join(f"sum({name})" for name in COLUMN_NAMES)
    return connection.execute(f"SELECT {sums} FROM wh.facts LEFT JOIN dimension USING (k)").fetchall()


def test_wide_dimension_has_arrays_only_if_its_keys_are_dense(start_cluster):
    cluster = start_cluster("--workers", 1, "--worker-threads", 2, "--worker-memory", f"{WORKER_MEMORY_MIB}MiB")
    cluster.create_table("facts", f"SELECT (hash(i) % {KEY_COUNT} * {KEY_STEP})::INTEGER AS k FROM range(400000) r(i)")
    (worker_pid,) = cluster.list_pids("worker")
    with ExitStack() as stack:
        oracle = stack.enter_context(cluster.connect_oracle())
        clients = [stack.enter_context(cluster.connect_client(threads=1)) for _ in range(CLIENT_COUNT)]
        for key_step in (KEY_STEP, 1):
            expected_results = []
            for seed, client in enumerate(clients):
                create_dimension(client, key_step, seed)
                create_dimension(oracle, key_step, seed)
                expected_results.append(fetch_sums(oracle))
            with ThreadPoolExecutor(CLIENT_COUNT) as executor:
                assert list(executor.map(fetch_sums, clients)) == expected_results
            assert get_peak_memory_mib(worker_pid) < WORKER_MEMORY_MIB
            assert (count_fast_path_uses(cluster)[OUTCOME_PREFIX + "dimension_arrays"] > 0) == (key_step == 1)
