add_module(ingest MODULES duckdb_compat pruning LIBRARIES hwy::hwy ${ICONV_LIBRARY} ZLIB::ZLIB)
target_link_libraries(splitplan_ingest PRIVATE duckdb_parquet)
set_source_files_properties(parquet_pages.cpp PROPERTIES COMPILE_OPTIONS "-isystem;${DUCKDB_SOURCE}/third_party/lz4")
