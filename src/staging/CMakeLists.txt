add_module(staging MODULES duckdb_compat pruning)
