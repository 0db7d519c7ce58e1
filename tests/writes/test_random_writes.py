"""Random writes have the results and effects that they have in plain DuckDB, also if compaction precedes a COMMIT."""

import os

import pytest

from fuzzer.writes import TABLE_NAMES, WriteGenerator
from harness.cluster import run_cluster
from harness.configuration import write_settings
from harness.mirror import open_mirror

# Small tables get many tasks, shuffles and relays, and several row groups in a merged segment.
DISTRIBUTED_SETTINGS = {
    "coordinator": {"row_cost_factor": 2000, "max_broadcast_bytes": 100, "max_gather_rows": 20, "max_fan_out": 2},
    "maintenance": {"compaction_interval_seconds": 1, "row_group_row_count": 300},
}


@pytest.fixture(scope="module", params=[{}, DISTRIBUTED_SETTINGS], ids=["default", "distributed"])
def cluster(request, tmp_path_factory):
    directory = tmp_path_factory.mktemp("random_writes")
    options = ("--workers", 3, "--worker-threads", 1, "--worker-memory", "1GiB")
    with run_cluster(directory / "cluster", *options, "--settings", write_settings(directory, **request.param)) as run:
        yield run


@pytest.mark.parametrize("seed", range(int(os.environ.get("WRITE_FUZZER_SEED_COUNT", "3"))))
def test_random_script_matches_plain_duckdb(cluster, seed):
    generator = WriteGenerator(seed)
    with open_mirror(cluster) as mirror:
        mirror.run_statements(*generator.create_tables())
        for _ in range(12):
            for statement in generator.make_transaction():
                print(statement)
                if statement == "COMMIT":
                    cluster.run_command("compact", generator.random.choice(TABLE_NAMES))
                mirror.run_statements(statement)
                mirror.compare_tables(*TABLE_NAMES)
