add_module(containment MODULES base LIBRARIES duckdb absl::flat_hash_map absl::flat_hash_set ${CMAKE_DL_LIBS} rt)
target_link_libraries(splitplan_containment PRIVATE duckdb_parquet)

add_executable(containment_experiment EXCLUDE_FROM_ALL ${PROJECT_SOURCE_DIR}/bench/experiments/containment.cpp)
target_link_libraries(containment_experiment PRIVATE splitplan_containment)

# A program gets the interposed symbols of only those objects that it references.
set_target_properties(splitplan_containment PROPERTIES UNITY_BUILD OFF)
