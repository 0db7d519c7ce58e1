"""A batch that an earlier release committed is recognized when it is repeated after the upgrade."""

import pytest

from harness.stored_databases import BATCH_DIRECTORY_NAMES, make_batch_arguments, run_stored_cluster


@pytest.fixture(scope="module", params=["ad3ebeb", "c996b9a"])
def upgraded_cluster(request, tmp_path_factory):
    with run_stored_cluster(f"{request.param}_batches", tmp_path_factory.mktemp("stored")) as cluster:
        yield cluster


@pytest.mark.parametrize("table_name", BATCH_DIRECTORY_NAMES)
def test_batch_of_parquet_file_is_recognized(upgraded_cluster, table_name):
    first_output = (upgraded_cluster.directory / f"{table_name}.json").read_text()
    assert upgraded_cluster.run_command(*make_batch_arguments(upgraded_cluster, table_name)).stdout == first_output
