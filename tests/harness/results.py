"""Compares query results in values and types, and computes the download bound of a result."""

import math
from dataclasses import dataclass
from typing import Any

import duckdb

FLOAT_TOLERANCE = 1e-9
DOWNLOAD_ALLOWANCE_BYTES = 64 * 1024
TYPE_WIDTHS = {
    **dict.fromkeys(["boolean", "tinyint", "utinyint", "enum"], 1),
    **dict.fromkeys(["smallint", "usmallint"], 2),
    **dict.fromkeys(["integer", "uinteger", "float", "date", "varchar", "blob"], 4),
    **dict.fromkeys(["hugeint", "uhugeint", "uuid", "interval"], 16),
}


@dataclass
class QueryResult:
    columns: list[tuple[str, str]]  # Name and type.
    rows: list[tuple[Any, ...]]


def fetch_result(connection: duckdb.DuckDBPyConnection, sql: str, parameters: object = None) -> QueryResult:
    rows = connection.execute(sql, parameters).fetchall()
    return QueryResult([(column[0], str(column[1])) for column in connection.description], rows)


def are_values_equal(actual: Any, expected: Any) -> bool:
    """Floating-point values can differ by summation order; all other values must be identical."""
    if isinstance(actual, float) and isinstance(expected, float):
        is_close = math.isclose(actual, expected, rel_tol=FLOAT_TOLERANCE, abs_tol=FLOAT_TOLERANCE)
        return is_close or (math.isnan(actual) and math.isnan(expected))
    if isinstance(actual, list | tuple) and isinstance(expected, list | tuple):
        return len(actual) == len(expected) and all(map(are_values_equal, actual, expected))
    if isinstance(actual, dict) and isinstance(expected, dict):
        return are_values_equal(list(actual.items()), list(expected.items()))
    return bool(actual == expected)


def make_sort_key(row: tuple[Any, ...]) -> tuple[list[str], list[str]]:
    """Orders by the exact values first, so that rounding differences rarely reorder rows."""
    return (
        ["" if isinstance(value, float) else repr(value) for value in row],
        [f"{value + 0.0:.7e}" for value in row if isinstance(value, float)],
    )


def assert_results_equal(actual: QueryResult, expected: QueryResult, is_ordered: bool = True) -> None:
    assert actual.columns == expected.columns, f"columns {actual.columns}, expected {expected.columns}"
    assert len(actual.rows) == len(expected.rows), f"row_count={len(actual.rows)}, expected {len(expected.rows)}"
    if actual.rows == expected.rows:
        return
    row_lists = [rows if is_ordered else sorted(rows, key=make_sort_key) for rows in (actual.rows, expected.rows)]
    for row_index, (actual_row, expected_row) in enumerate(zip(*row_lists, strict=True)):
        assert are_values_equal(actual_row, expected_row), f"row {row_index} is {actual_row}, expected {expected_row}"


def get_type_width(type_name: str) -> int:
    base_name, _, parameters = type_name.lower().partition("(")
    if base_name == "decimal":
        precision = int(parameters.split(",")[0])
        return next(width for limit, width in ((4, 2), (9, 4), (18, 8), (38, 16)) if precision <= limit)
    return TYPE_WIDTHS.get(base_name, 8)


def count_variable_bytes(value: Any) -> int:
    """Returns the bytes of `value` outside its fixed width. A nested element counts as 4 bytes plus its strings."""
    if isinstance(value, str | bytes):
        return len(value.encode() if isinstance(value, str) else value)
    if isinstance(value, list | tuple | dict):
        elements = value.values() if isinstance(value, dict) else value
        return sum(4 + count_variable_bytes(element) for element in elements)
    return 0


def compute_download_bound(result: QueryResult) -> int:
    """Returns 2 * F + 64 KiB, where F is the uncompressed size of `result`."""
    fixed_bytes = len(result.rows) * sum(get_type_width(type_name) for _, type_name in result.columns)
    variable_bytes = sum(count_variable_bytes(value) for row in result.rows for value in row)
    return 2 * (fixed_bytes + variable_bytes) + DOWNLOAD_ALLOWANCE_BYTES
