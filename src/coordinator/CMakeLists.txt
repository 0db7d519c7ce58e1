add_module(coordinator MODULES dispatch icu ingest containment planner scan storage)
