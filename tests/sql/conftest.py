from contextlib import chdir

import pytest

from harness.retail import create_data_set


@pytest.fixture(scope="module")
def retail_directory(cluster, tmp_path_factory):
    """Loads the retail data set and makes the directory of its local files the working directory."""
    directory = tmp_path_factory.mktemp("retail")
    create_data_set(cluster, directory)
    with chdir(directory):
        yield directory
