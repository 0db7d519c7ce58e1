add_module(simulator MODULES query worker)

add_executable(scheduler_simulator EXCLUDE_FROM_ALL main.cpp)
target_link_libraries(scheduler_simulator PRIVATE splitplan_simulator CLI11::CLI11)
