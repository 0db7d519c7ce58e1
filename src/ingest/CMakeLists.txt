add_module(ingest MODULES bridge planner LIBRARIES ${ICONV_LIBRARY} ZLIB::ZLIB)
