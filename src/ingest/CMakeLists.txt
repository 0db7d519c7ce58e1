add_module(ingest MODULES bridge)
