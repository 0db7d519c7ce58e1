add_module(coordinator MODULES dispatch icu ingest planner scan storage)
