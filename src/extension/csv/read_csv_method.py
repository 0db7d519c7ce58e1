"""Makes Python's `read_csv` method use the extension's CSV reader. The extension runs this file.

DuckDB 1.4.3's method detects the layout and the types from a sample, and passes them to the table function as if the
caller had stated them. The replacement passes only the caller's options.
"""

import functools
import os
from collections.abc import Callable, Mapping
from typing import Any

import duckdb
from duckdb.sqltypes import DuckDBPyType

METHOD_NAMES = ("read_csv", "from_csv_auto")
SQL_OPTION_NAMES = {
    "date_format": "dateformat",
    "decimal": "decimal_separator",
    "delimiter": "delim",
    "dtype": "dtypes",
    "escapechar": "escape",
    "lineterminator": "new_line",
    "na_values": "nullstr",
    "quotechar": "quote",
    "sep": "delim",
    "skiprows": "skip",
    "timestamp_format": "timestampformat",
}
LINE_TERMINATORS = {
    duckdb.CSVLineTerminator.LINE_FEED: r"\n",
    duckdb.CSVLineTerminator.CARRIAGE_RETURN_LINE_FEED: r"\r\n",
}


def format_literal(value: Any) -> str:
    match value:
        case str():
            return "'" + value.replace("'", "''") + "'"
        case int():
            return str(value)
        case Mapping():
            fields = (f"{format_literal(str(key))}: {format_literal(item)}" for key, item in value.items())
            return "{" + ", ".join(fields) + "}"
        case list() | tuple():
            return "[" + ", ".join(map(format_literal, value)) + "]"
        case duckdb.CSVLineTerminator():
            return format_literal(LINE_TERMINATORS[value])
        case _:
            return format_literal(str(DuckDBPyType(value)))


def format_options(options: Mapping[str, Any]) -> list[str]:
    literals: dict[str, str] = {}
    for name, value in options.items():
        sql_name = SQL_OPTION_NAMES.get(name, name)
        if not name.isidentifier() or sql_name in literals:
            raise duckdb.InvalidInputException(f"read_csv got the unknown or repeated option {name!r}")
        if name == "header" and type(value) is int:  # As in pandas, it is the index of the header's row.
            if value != 0:
                raise duckdb.InvalidInputException(f"read_csv accepts only 0 as an integer header, not {value}")
            literals[sql_name] = "true"
        elif name == "encoding" and isinstance(value, str) and value.lower() == "utf8":
            literals[sql_name] = "'utf-8'"
        elif name == "lineterminator" and value in duckdb.CSVLineTerminator.__members__:
            literals[sql_name] = format_literal(duckdb.CSVLineTerminator.__members__[value])
        elif value not in ([], {}):  # An empty collection states nothing, and SQL rejects it.
            literals[sql_name] = format_literal(value)
    return [f'"{name}" = {literal}' for name, literal in literals.items()]


def has_extension(connection: duckdb.DuckDBPyConnection) -> bool:
    """Only binds a statement, so an open result of `connection` stays open."""
    try:
        connection.sql("FROM splitplan_last_query()")
    except duckdb.CatalogException:
        return False
    return True


def wrap_method(method: Callable[..., duckdb.DuckDBPyRelation]) -> Callable[..., duckdb.DuckDBPyRelation]:
    @functools.wraps(method)
    def read_csv(connection: duckdb.DuckDBPyConnection, path_or_buffer: Any, **options: Any) -> duckdb.DuckDBPyRelation:
        if not has_extension(connection):
            return method(connection, path_or_buffer, **options)
        options = {name: value for name, value in options.items() if value is not None}
        sources = path_or_buffer if isinstance(path_or_buffer, list) else [path_or_buffer]
        if not sources or not all(isinstance(source, str | bytes | os.PathLike) for source in sources):
            # Only DuckDB's own relation can keep a file object alive.
            return method(connection, path_or_buffer, **{"sample_size": -1} | options)
        paths = list(map(os.fsdecode, sources))
        arguments = [format_literal(paths if len(paths) > 1 else paths[0]), *format_options(options)]
        alias = next(filter(None, paths[0].split(".")), "read_csv")  # As DuckDB's method names it.
        return connection.sql(f"FROM read_csv({', '.join(arguments)})").set_alias(alias)

    return read_csv


def read_csv_in_module(
    path_or_buffer: Any, *, connection: duckdb.DuckDBPyConnection | None = None, **options: Any
) -> duckdb.DuckDBPyRelation:
    return (connection or duckdb.default_connection()).read_csv(path_or_buffer, **options)


def replace_methods() -> None:
    if duckdb.read_csv.__name__ != read_csv_in_module.__name__:
        for name in METHOD_NAMES:
            setattr(duckdb.DuckDBPyConnection, name, wrap_method(getattr(duckdb.DuckDBPyConnection, name)))
            setattr(duckdb, name, read_csv_in_module)


replace_methods()
