add_module(coordinator MODULES dispatch icu ingest planner scan storage)

add_executable(placement_simulation EXCLUDE_FROM_ALL ${PROJECT_SOURCE_DIR}/bench/placement/simulation.cpp)
target_link_libraries(placement_simulation PRIVATE splitplan_coordinator CLI11::CLI11)
