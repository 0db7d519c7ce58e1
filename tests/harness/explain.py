"""Reads the output of EXPLAIN."""

import json
from typing import Any

import duckdb


def list_operators(connection: duckdb.DuckDBPyConnection, sql: str) -> list[dict[str, Any]]:
    ((_, text),) = connection.execute(f"EXPLAIN (FORMAT JSON) {sql}").fetchall()
    operators: list[dict[str, Any]] = json.loads(text)
    for operator in operators:
        operators.extend(operator["children"])
    return operators
