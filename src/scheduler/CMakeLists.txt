add_module(scheduler MODULES transport storage LIBRARIES hwy::hwy)

# Highway includes it once per instruction set.
set_source_files_properties(rendezvous_hashing.cpp PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
