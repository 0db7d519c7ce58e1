cmake_minimum_required(VERSION 4.0)
project(splitplan VERSION 0.3.0 LANGUAGES C CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_SCAN_FOR_MODULES OFF)
set(CMAKE_CXX_FLAGS_RELEASE "-O2 -g1 -DNDEBUG")
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_CXX_COMPILER_LAUNCHER ccache)
set(CMAKE_UNITY_BUILD_BATCH_SIZE 10)
set(CMAKE_UNITY_BUILD_RELOCATABLE ON)  # Lets checkouts share their ccache entries.
set(CMAKE_LINKER_TYPE MOLD)
set(CMAKE_BUILD_RPATH_USE_ORIGIN ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/bin)
set(CMAKE_LIBRARY_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/lib)
add_compile_options(-Wall -Wextra -Wno-unused-parameter -Wno-missing-field-initializers -fno-semantic-interposition)
add_compile_definitions(SPLITPLAN_VERSION="${PROJECT_VERSION}")

# SANITIZER is "address", which includes the checks for undefined behavior, or "thread".
if(SANITIZER)
    string(REPLACE address address,undefined sanitizers ${SANITIZER})
    # The macros keep the ABI of the prebuilt DuckDB and Abseil.
    add_compile_options(-O1 -g1 -DNDEBUG -DNDEBUG_SANITIZER)
    # Abseil's headers do not compile with GCC's null pointer checks.
    add_compile_options(-fsanitize=${sanitizers} -fno-sanitize-recover=all
        -fno-sanitize=null,nonnull-attribute,returns-nonnull-attribute)
    add_link_options(-fsanitize=${sanitizers})
endif()

find_package(Threads REQUIRED)
find_package(OpenSSL REQUIRED)
find_package(ZLIB REQUIRED)
find_package(CURL REQUIRED)
find_package(Protobuf CONFIG REQUIRED)
foreach(package gRPC spdlog roaring hwy zstd CLI11 nlohmann_json jwt-cpp prometheus-cpp GTest)
    find_package(${package} CONFIG REQUIRED)
endforeach()
set(BUILD_SHARED_LIBS ON)  # Selects the shared variant of the AWS libraries.
find_package(AWSSDK CONFIG REQUIRED COMPONENTS s3)
find_library(XXHASH_LIBRARY xxhash REQUIRED)
find_library(ICONV_LIBRARY iconv REQUIRED)
find_library(DUCKDB_LIBRARY duckdb REQUIRED)

add_library(duckdb INTERFACE)
target_include_directories(duckdb SYSTEM INTERFACE ${DUCKDB_SOURCE}/src/include
    ${DUCKDB_SOURCE}/third_party/utf8proc/include ${DUCKDB_SOURCE}/third_party/fast_float)
target_link_libraries(duckdb INTERFACE ${DUCKDB_LIBRARY})

# The reader of DuckDB's Parquet extension, which libduckdb exports.
add_library(duckdb_parquet INTERFACE)
target_include_directories(duckdb_parquet SYSTEM INTERFACE ${DUCKDB_SOURCE}/extension/parquet/include
    ${DUCKDB_SOURCE}/third_party/parquet ${DUCKDB_SOURCE}/third_party/thrift ${DUCKDB_SOURCE}/third_party/fastpforlib)

include(cmake/duckdb_extension.cmake)
include(cmake/module.cmake)
add_subdirectory(proto)

# A module can depend only on modules that precede it in this list.
foreach(module base rpc object_store catalog storage transport bridge scan plan duckdb_compat pruning placement staging
        icu containment ingest scheduler query worker write views coordinator extension deploy gateway cli)
    add_subdirectory(src/${module})
endforeach()

add_subdirectory(bench/compaction)
add_subdirectory(bench/metadata)
add_subdirectory(bench/simulator)
