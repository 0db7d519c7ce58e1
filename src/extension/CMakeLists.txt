add_module(extension MODULES scan planner ingest LIBRARIES absl::flat_hash_map)

add_duckdb_extension(duckdb_extension splitplan main.cpp splitplan_extension)
