"""Runs SQL through DuckDB's C API after loading OpenSSL, and prints each statement's first integer or "error".

Usage: python c_api_client.py LIBRARY_PATH DATABASE_PATH STATEMENT... It needs only the standard library.
"""

import ssl  # noqa: F401
import sys
from ctypes import CDLL, byref, c_uint64, c_void_p

RESULT_FIELD_COUNT = 6


def run_statements(library_path: str, database_path: str, *statements: str) -> None:
    library = CDLL(library_path)
    config, database, connection = c_void_p(), c_void_p(), c_void_p()
    library.duckdb_create_config(byref(config))
    library.duckdb_set_config(config, b"allow_unsigned_extensions", b"true")
    library.duckdb_set_config(config, b"autoinstall_known_extensions", b"false")
    library.duckdb_open_ext(database_path.encode(), byref(database), config, None)
    library.duckdb_connect(database, byref(connection))
    for statement in statements:
        result = (c_void_p * RESULT_FIELD_COUNT)()
        has_failed = library.duckdb_query(connection, statement.encode(), result)
        print("error" if has_failed else library.duckdb_value_int32(result, c_uint64(0), c_uint64(0)))
        library.duckdb_destroy_result(result)
    library.duckdb_disconnect(byref(connection))
    library.duckdb_close(byref(database))


if __name__ == "__main__":
    run_statements(*sys.argv[1:])
