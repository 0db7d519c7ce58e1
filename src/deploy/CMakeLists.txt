add_module(deploy MODULES worker LIBRARIES absl::crc32c nlohmann_json::nlohmann_json)

add_library(garage_preload MODULE garage_preload/main.cpp garage_preload/peer_monitor.cpp
    ../base/failure_detector.cpp ../base/tcp_statistics.cpp)
target_include_directories(garage_preload PRIVATE ${CMAKE_BINARY_DIR}/include/deploy ${CMAKE_BINARY_DIR}/include/base)
set_target_properties(garage_preload PROPERTIES PREFIX "" LIBRARY_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/libexec)
target_link_libraries(garage_preload PRIVATE ${CMAKE_DL_LIBS} Threads::Threads)
# Garage loads neither the C++ runtime nor that of a sanitizer.
target_compile_options(garage_preload PRIVATE -fno-sanitize=all)
target_link_options(garage_preload PRIVATE -fno-sanitize=all -static-libstdc++ -static-libgcc LINKER:--exclude-libs,ALL)
