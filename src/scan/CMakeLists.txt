add_module(scan MODULES bridge object_store LIBRARIES hwy::hwy hwy::hwy_contrib absl::flat_hash_map)

# segment_reader.cpp uses the reader of DuckDB's Parquet extension, which libduckdb exports.
target_include_directories(splitplan_scan SYSTEM PRIVATE ${DUCKDB_SOURCE}/extension/parquet/include
    ${DUCKDB_SOURCE}/third_party/parquet ${DUCKDB_SOURCE}/third_party/thrift ${DUCKDB_SOURCE}/third_party/fastpforlib)
target_compile_options(splitplan_scan PRIVATE -O3)  # -O2 vectorizes only loops with a constant trip count.
