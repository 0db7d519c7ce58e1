# DuckDB's icu extension with the ICU of DuckDB's source tree. Its symbols are hidden, because they would otherwise
# interpose those of the icu extension in libduckdb.
set(icu_directory ${DUCKDB_SOURCE}/extension/icu)
file(GLOB icu_sources ${icu_directory}/*.cpp ${DUCKDB_SOURCE}/ub_extension_icu_*.cpp)
add_library(vendored_icu STATIC ${icu_sources} ${icu_directory}/third_party/icu/stubdata/stubdata.cpp)
target_include_directories(vendored_icu SYSTEM PUBLIC ${icu_directory}/include
    PRIVATE ${DUCKDB_SOURCE} ${DUCKDB_SOURCE}/third_party/fmt/include)
target_compile_definitions(vendored_icu PRIVATE U_STATIC_IMPLEMENTATION)
# -iquote precedes the environment's include directory, which has the headers of the other ICU.
target_compile_options(vendored_icu PRIVATE -w -g0 -fvisibility=hidden
    -iquote${icu_directory}/third_party/icu/common -iquote${icu_directory}/third_party/icu/i18n)
set_target_properties(vendored_icu PROPERTIES CXX_STANDARD 17 EXPORT_COMPILE_COMMANDS OFF)
target_link_libraries(vendored_icu PRIVATE duckdb)

add_module(icu MODULES plan LIBRARIES vendored_icu)
