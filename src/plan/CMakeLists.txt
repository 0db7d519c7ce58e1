add_module(plan MODULES bridge LIBRARIES absl::flat_hash_map absl::strings)
target_include_directories(splitplan_plan SYSTEM PUBLIC ${DUCKDB_SOURCE}/extension/core_functions/include)
