add_module(planner MODULES bridge LIBRARIES absl::flat_hash_map)
target_include_directories(splitplan_planner SYSTEM PRIVATE ${DUCKDB_SOURCE}/extension/core_functions/include)
