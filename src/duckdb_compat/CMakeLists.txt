add_module(duckdb_compat MODULES plan)
