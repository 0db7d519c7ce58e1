add_module(ingest MODULES bridge planner LIBRARIES ZLIB::ZLIB)
