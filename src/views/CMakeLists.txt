add_module(views MODULES write)

target_sources(views_test PRIVATE ${PROJECT_SOURCE_DIR}/tests/unit/staging/stage_executor.cpp)
