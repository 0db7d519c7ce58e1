add_module(worker MODULES storage transport staging icu scan ingest containment)

# -O2 vectorizes only loops with a constant trip count.
set_source_files_properties(operators/accumulator.cpp operators/dense_aggregate.cpp operators/lookup_join.cpp
    operators/join_matcher.cpp operators/indexed_join_step.cpp operators/row_sorter.cpp operators/column_buffer.cpp
    operators/group_key_codec.cpp operators/group_table.cpp operators/group_index.cpp operators/compact_sum.cpp
    operators/conditional_operation.cpp operators/scan_batch.cpp
    operators/top_n_threshold.cpp PROPERTIES COMPILE_OPTIONS -O3)
set_source_files_properties(key_hashes.cpp partitioned_encoder.cpp tuple_scatter.cpp operators/join_rows.cpp operators/join_table.cpp
    PROPERTIES COMPILE_OPTIONS -O3)

add_executable(scan_benchmark EXCLUDE_FROM_ALL ${PROJECT_SOURCE_DIR}/bench/scan/scan_benchmark.cpp
    ${PROJECT_SOURCE_DIR}/tests/unit/worker/scan_harness.cpp)
target_include_directories(scan_benchmark PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(scan_benchmark PRIVATE splitplan_worker CLI11::CLI11)

# Stage plans can hold joins that only the worker's operators execute.
target_link_libraries(staging_test PRIVATE splitplan_worker)
