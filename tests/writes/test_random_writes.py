"""Random writes have the results and effects that they have in plain DuckDB, also if compaction precedes a COMMIT."""

import os

import pytest

from fuzzer.writes import TABLE_NAMES, WriteGenerator

pytestmark = pytest.mark.shares_cluster


@pytest.mark.parametrize("seed", range(int(os.environ.get("WRITE_FUZZER_SEED_COUNT", "4"))))
def test_random_script_matches_plain_duckdb(small_cluster, mirror, seed):
    generator = WriteGenerator(seed)
    mirror.run_statements(*generator.create_tables())
    for _ in range(12):
        for statement in generator.make_transaction():
            print(statement)
            if statement == "COMMIT":
                small_cluster.run_command("compact", generator.random.choice(TABLE_NAMES))
            mirror.run_statements(statement)
            mirror.compare_tables(*TABLE_NAMES)
