add_module(worker MODULES planner scan ingest)
