"""Runs SQL on the DuckDB of the interpreter's environment. The protocol is that of run_sql_process in engine.py."""

import json
import sys

import duckdb

if __name__ == "__main__":
    extension_directory = f"{sys.prefix}/duckdb/extensions"
    # conda-forge's build of httpfs is unsigned.
    connection = duckdb.connect(
        config={
            "autoinstall_known_extensions": False,
            "allow_unsigned_extensions": True,
            "extension_directory": extension_directory,
        }
    )
    connection.execute("SET enable_progress_bar = false; LOAD httpfs")
    for line in sys.stdin:
        print(json.dumps(connection.execute(json.loads(line)).fetchall(), default=str), flush=True)
