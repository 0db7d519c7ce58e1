add_executable(metadata_benchmark main.cpp pin_benchmark.cpp scale_benchmark.cpp)
set_target_properties(metadata_benchmark PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/bench)
target_link_libraries(metadata_benchmark PRIVATE splitplan_storage CLI11::CLI11)
