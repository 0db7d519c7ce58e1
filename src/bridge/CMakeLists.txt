add_module(bridge MODULES rpc LIBRARIES duckdb hwy::hwy zstd::libzstd_shared)

# The byte transposition is vectorized only at -O3.
set_source_files_properties(byte_stream.cpp batch_decoder.cpp batch_encoder.cpp value_transform.cpp
    tuple_batch.cpp tuple_layout.cpp PROPERTIES COMPILE_OPTIONS -O3)

add_executable(batch_format_benchmark EXCLUDE_FROM_ALL ${PROJECT_SOURCE_DIR}/bench/batch_formats/main.cpp)
target_link_libraries(batch_format_benchmark PRIVATE splitplan_bridge)
