"""Runs clusters and commands of an earlier release."""

import subprocess

import duckdb

from harness.commands import run_binary
from harness.releases import get_old_binary_path

ROWS_QUERY = "SELECT range AS n, TIMESTAMP '2026-03-01' + INTERVAL (range) HOUR AS shipped_at FROM range(72)"


def start_old_cluster(cluster, *options, commit="ad3ebeb"):
    """Starts `cluster` with the release `commit`."""
    arguments = ("cluster", "up", "--data-dir", cluster.data_directory, *options)
    run_binary(get_old_binary_path(commit), cluster.environment, *arguments)
    cluster.read_state()


def run_old_command(cluster, *arguments):
    command = [get_old_binary_path(), *map(str, arguments)]
    return subprocess.run(command, env=cluster.environment, text=True, stdout=subprocess.PIPE, check=True).stdout


def write_rows(directory):
    directory.mkdir(exist_ok=True)
    duckdb.connect().execute(f"COPY ({ROWS_QUERY}) TO '{directory}/rows.parquet'")
    return directory / "rows.parquet"
