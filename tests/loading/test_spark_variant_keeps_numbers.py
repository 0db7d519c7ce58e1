"""A Spark VARIANT column is stored as the same JSON document, or refused."""

import json
from pathlib import Path

import pytest

from harness.queries import fetch_rows_in_utc
from harness.tables import generate_table_name, load_or_refuse

pytestmark = pytest.mark.shares_cluster


FIXTURE_DIRECTORY = Path(__file__).parents[1] / "fixtures/spark"


def load_document(cluster, file_name):
    """Returns the document of the file's only row, or None if the file is refused."""
    table_name = generate_table_name()
    if not load_or_refuse(cluster, table_name, FIXTURE_DIRECTORY / file_name):
        return None
    return json.loads(fetch_rows_in_utc(cluster, f"FROM wh.{table_name}")[0][0])


def test_fraction_stays_a_number(cluster):
    assert load_document(cluster, "variant_fraction.parquet") in (None, {"price": 19.95, "quantity": 3})


def test_integer_stays_a_number_control(cluster):
    assert load_document(cluster, "variant_integer.parquet") == {"price": 19, "quantity": 3}


def test_20_keys_are_loaded_or_unsupported(cluster):
    path = FIXTURE_DIRECTORY / "variant_20_keys.parquet"
    result = cluster.run_command("load", generate_table_name(), path, "--create", check=False)
    assert result.returncode == 0 or "VARIANT" in result.stderr, result.stderr


def test_19_keys_are_loaded_control(cluster):
    assert load_document(cluster, "variant_19_keys.parquet") == {f"field_name_{index:02}": index for index in range(19)}
