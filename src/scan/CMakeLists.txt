add_module(scan MODULES bridge object_store LIBRARIES hwy::hwy absl::flat_hash_map)

# segment_reader.cpp uses the reader of DuckDB's Parquet extension, which libduckdb exports.
target_include_directories(splitplan_scan SYSTEM PRIVATE ${DUCKDB_SOURCE}/extension/parquet/include
    ${DUCKDB_SOURCE}/third_party/parquet ${DUCKDB_SOURCE}/third_party/thrift)
set_source_files_properties(kernels.cpp PROPERTIES COMPILE_OPTIONS -O3)
