add_module(coordinator MODULES dispatch ingest planner storage)
