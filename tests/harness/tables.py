"""Creates small tables and input files, and reads them back."""

import json
import uuid

import duckdb

from harness.cluster import connect_plain_duckdb


def generate_table_name():
    return f"t_{uuid.uuid4().hex[:12]}"


def create_empty_table(cluster, column_types):
    """Returns the name of a new table with the columns of the mapping column_types."""
    table_name = generate_table_name()
    select_list = ", ".join(f"NULL::{column_type} AS {name}" for name, column_type in column_types.items())
    cluster.create_table(table_name, f"SELECT {select_list} LIMIT 0")
    return table_name


def load_or_refuse(cluster, table_name, path, *options):
    """Returns True if the load was acknowledged, and False if it failed with INVALID_INPUT."""
    result = cluster.run_command("load", table_name, path, "--create", *options, check=False)
    assert result.returncode == 0 or "INVALID_INPUT" in result.stderr, result.stderr
    return result.returncode == 0


def write_parquet(path, query):
    connect_plain_duckdb(threads=2, memory_limit="2GB").execute(f"COPY ({query}) TO '{path}' (FORMAT parquet)")
    return path


def append_rows(cluster, table_name, begin, end, *options):
    path = cluster.directory / f"{table_name}_{begin}.csv"
    path.write_text("n\n" + "".join(f"{n}\n" for n in range(begin, end)))
    return json.loads(cluster.run_command("load", table_name, path, "--create", *options).stdout)


def write_batch(directory, batch_number, row_count=10_000):
    """The values do not compress, so a segment is too large for Garage's metadata and takes a block."""
    path = directory / f"batch_{batch_number}.parquet"
    query = f"SELECT {batch_number} AS batch, hash(range, {batch_number}) AS value FROM range({row_count})"
    duckdb.connect(config={"threads": 1}).execute(f"COPY ({query}) TO '{path}'")
    return path


def load_batch(cluster, batch_number, *options, table_name="shipments", check=True):
    path = write_batch(cluster.directory, batch_number)
    return cluster.run_command("load", table_name, path, "--create", *options, check=check)


def read_batches(cluster, table_name="shipments"):
    """Returns the row count of each batch number, or the text of the error."""
    query = f"SELECT batch, count(*) AS row_count, max(value % 7) FROM wh.{table_name} GROUP BY ALL ORDER BY ALL"
    result = cluster.run_command("sql", "--format", "json", "-c", query, check=False)
    return (
        result.stderr.strip() if result.returncode else {r["batch"]: r["row_count"] for r in json.loads(result.stdout)}
    )


def make_expected_batches(*batch_numbers):
    return dict.fromkeys(batch_numbers, 10_000)


def is_retryable_error(answer):
    return isinstance(answer, str) and "(retryable)" in answer
