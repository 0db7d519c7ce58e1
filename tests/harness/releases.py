"""Runs the binaries of earlier releases, which `make releases` compiles from the repository's history."""

import os
from pathlib import Path

import pytest

from harness.cluster import BUILD_DIRECTORY
from harness.commands import run_binary

LAST_RELEASE = "6fb4b1f8"  # The default of RELEASES in the Makefile.


def get_old_binary_path(commit=LAST_RELEASE):
    """Skips the calling test if the release is not built, as in a clone without history."""
    test_name = os.environ["PYTEST_CURRENT_TEST"]
    assert test_name.startswith("tests/upgrade/"), "CI builds the release only before the tests of tests/upgrade"
    path = Path(os.environ.get("SPLITPLAN_RELEASE_DIRECTORY", BUILD_DIRECTORY / "releases")) / commit
    if not (path := path / "build/bin/splitplan").exists():
        pytest.skip(f"{path} does not exist; run `make releases RELEASES={commit}`")
    return path


def start_old_cluster(cluster, *options, commit=LAST_RELEASE):
    arguments = ("cluster", "up", "--data-dir", cluster.data_directory, *options)
    run_binary(get_old_binary_path(commit), cluster.environment, *arguments)
    cluster.read_state()


def run_old_command(cluster, *arguments):
    """Returns the output of the last release's command."""
    return run_binary(get_old_binary_path(), cluster.environment, *arguments).stdout
