add_module(ingest MODULES bridge planner LIBRARIES ${ICONV_LIBRARY} ZLIB::ZLIB)
target_link_libraries(splitplan_ingest PRIVATE duckdb_parquet)
