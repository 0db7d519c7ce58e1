"""A Parquet TIME outside 00:00 to 24:00, or a timestamp of INT64_MIN, must not be stored as such (L3, L4, I1).

fastparquet writes a pandas timedelta as TIME_MICROS, and NaT as INT64_MIN if the column is not nullable.
"""

import struct

import pytest

from harness.cluster import connect_plain_duckdb
from harness.commands import run_sql
from harness.configuration import ONE_WORKER_OPTIONS
from harness.tables import generate_table_name

pytestmark = pytest.mark.shares_cluster


HOUR_MICROSECONDS = 3_600_000_000
NOT_A_TIME = -(2**63)
PLACEHOLDER_MICROSECONDS = 3_723_456_789


def load_value(cluster, directory, type_name, microseconds, *options):
    """Loads one row whose column `value` has the physical value `microseconds`. Returns the table's name or None."""
    table_name, path = generate_table_name(), directory / "values.parquet"
    value_sql = f"make_timestamp({PLACEHOLDER_MICROSECONDS})::{type_name}"
    connect_plain_duckdb().execute(f"COPY (SELECT {value_sql} AS value) TO '{path}' (COMPRESSION uncompressed)")
    content, placeholder = path.read_bytes(), struct.pack("<q", PLACEHOLDER_MICROSECONDS)
    assert placeholder in content
    path.write_bytes(content.replace(placeholder, struct.pack("<q", microseconds)))
    result = cluster.run_command("load", table_name, path, "--create", *options, check=False)
    is_refused = result.returncode == 1 and ("INVALID_INPUT" in result.stderr or "UNSUPPORTED" in result.stderr)
    assert result.returncode == 0 or is_refused, f"load exited with {result.returncode}: {result.stderr}"
    return None if is_refused else table_name


def check_text_round_trip(cluster, table_name, type_name):
    query = f"SELECT count(*) AS row_count FROM wh.{table_name} "
    query += f"WHERE TRY_CAST(concat(value::VARCHAR, ' ').trim() AS {type_name}) IS DISTINCT FROM value"
    result = run_sql(cluster, query)
    assert result.returncode == 0, result.stderr
    assert '"row_count":0' in result.stdout, f"the stored value is not a valid {type_name}"


@pytest.mark.parametrize(
    ("type_name", "microseconds"),
    [
        ("TIME", NOT_A_TIME),
        ("TIME", -HOUR_MICROSECONDS),
        ("TIME", 120 * HOUR_MICROSECONDS),
        ("TIMESTAMP", NOT_A_TIME),
    ],
)
def test_invalid_value_is_refused_or_readable(start_cluster, tmp_path, type_name, microseconds):
    cluster = start_cluster(*ONE_WORKER_OPTIONS)
    if table_name := load_value(cluster, tmp_path, type_name, microseconds):
        check_text_round_trip(cluster, table_name, type_name)


def test_partitioned_load_does_not_crash(small_cluster, tmp_path):
    load_value(small_cluster, tmp_path, "TIME", NOT_A_TIME, "--partition-by", "value")


@pytest.mark.parametrize("type_name", ["TIME", "TIMESTAMP"])
def test_valid_value_control(small_cluster, tmp_path, type_name):
    table_name = load_value(small_cluster, tmp_path, type_name, HOUR_MICROSECONDS, "--partition-by", "value")
    assert table_name
    check_text_round_trip(small_cluster, table_name, type_name)
