"""A query's own error must reach the client at once, also if DuckDB's message cuts a multi-byte character."""

import time

import duckdb
import pytest

from harness.tables import generate_table_name


def check_error(cluster, text_sql, expression):
    table_name = generate_table_name()
    cluster.create_table(table_name, f"SELECT {text_sql} AS payload")
    connection = cluster.connect()
    start_time = time.monotonic()
    with pytest.raises(duckdb.Error) as error:
        connection.execute(f"SELECT {expression} FROM wh.{table_name}").fetchall()
    assert str(error.value).startswith("QUERY_FAILED"), f"after {time.monotonic() - start_time:.0f} s: {error.value}"


def test_malformed_json_with_non_ascii_text(cluster):
    check_error(cluster, """'{"consignee": "Северная транспортная компания'""", "payload ->> 'consignee'")


def test_unhex_of_non_ascii_text(cluster):
    check_error(cluster, "'é'", "unhex(payload)")


def test_malformed_json_control(cluster):
    check_error(cluster, """'{"consignee": "Northern Transport and Forwarding Company'""", "payload ->> 'consignee'")
