add_module(scan MODULES bridge object_store LIBRARIES hwy::hwy hwy::hwy_contrib absl::flat_hash_map absl::strings)
target_link_libraries(splitplan_scan PRIVATE duckdb_parquet)
target_compile_options(splitplan_scan PRIVATE -O3)  # -O2 vectorizes only loops with a constant trip count.

add_executable(page_reads_experiment EXCLUDE_FROM_ALL ${PROJECT_SOURCE_DIR}/bench/experiments/page_reads.cpp)
# A fused multiply-add would round differently from DuckDB.
set_source_files_properties(arithmetic.cpp mask_kernels.cpp PROPERTIES COMPILE_OPTIONS -ffp-contract=off)
# Highway includes each of these once per instruction set.
set_source_files_properties(arithmetic.cpp kernels.cpp mask_kernels.cpp scatter_kernels.cpp
                            PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
