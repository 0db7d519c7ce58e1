add_module(worker MODULES storage planner scan ingest)

# -O2 vectorizes only loops with a constant trip count.
set_source_files_properties(operators/accumulator.cpp operators/dense_aggregate.cpp operators/lookup_join.cpp
    operators/top_n_threshold.cpp PROPERTIES COMPILE_OPTIONS -O3)
