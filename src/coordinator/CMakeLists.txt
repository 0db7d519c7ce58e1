add_module(coordinator MODULES ingest planner storage)
