"""Opens DuckDB with a warehouse attached."""

from collections.abc import Mapping
from pathlib import Path
from typing import Any

import duckdb

from splitplan.installation import EXTENSION_PATH


def quote_literal(value: object) -> str:
    return "'" + str(value).replace("'", "''") + "'"


def connect(
    endpoint: str = "",
    token: str | None = None,
    *,
    ca_file: str | Path | None = None,
    profile: str | None = None,
    secret: str | None = None,
    database: str | Path = ":memory:",
    config: Mapping[str, Any] | None = None,
    extension_path: str | Path = EXTENSION_PATH,
) -> duckdb.DuckDBPyConnection:
    """Returns a DuckDB connection with the warehouse attached as `wh`.

    `endpoint` is one host:port, or several with commas. `profile` and `secret` name saved credentials. Omitted values
    come from SPLITPLAN_ENDPOINT, SPLITPLAN_TOKEN and SPLITPLAN_CA_FILE, and then from the default profile.
    `database` and `config` are passed to duckdb.connect.
    """
    if "://" in endpoint:  # ATTACH would take it for a remote file.
        raise duckdb.InvalidInputException(f"INVALID_ARGUMENT: endpoint={endpoint!r} is a URL; pass host:port")
    options = {"TOKEN": token, "CA_FILE": ca_file, "PROFILE": profile, "SECRET": secret}
    clauses = [f"{name} {quote_literal(value)}" for name, value in options.items() if value]
    options_sql = f"({', '.join(clauses)})" if clauses else ""
    connection = duckdb.connect(database, config={"allow_unsigned_extensions": True, **(config or {})})
    try:
        connection.load_extension(str(extension_path))
        connection.execute(f"ATTACH {quote_literal('splitplan:' + endpoint)} AS wh {options_sql}")
    except BaseException:
        connection.close()
        raise
    return connection
