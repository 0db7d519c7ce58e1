add_module(planner MODULES bridge)
target_include_directories(splitplan_planner SYSTEM PRIVATE ${DUCKDB_SOURCE}/extension/core_functions/include)
