add_module(plan MODULES bridge LIBRARIES absl::flat_hash_map absl::strings)
target_include_directories(splitplan_plan SYSTEM PUBLIC ${DUCKDB_SOURCE}/extension/core_functions/include)
target_link_libraries(splitplan_plan PRIVATE hwy::hwy)
# Highway includes it once per instruction set.
set_source_files_properties(set_encoding.cpp PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
target_include_directories(splitplan_plan SYSTEM PRIVATE ${DUCKDB_SOURCE}/third_party/tdigest)
