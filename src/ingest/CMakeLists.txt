add_module(ingest MODULES bridge LIBRARIES ZLIB::ZLIB)
