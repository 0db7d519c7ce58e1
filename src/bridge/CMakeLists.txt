add_module(bridge MODULES rpc LIBRARIES duckdb zstd::libzstd_shared)

# The byte transposition is vectorized only at -O3.
set_source_files_properties(byte_stream.cpp batch_decoder.cpp batch_encoder.cpp value_transform.cpp
    PROPERTIES COMPILE_OPTIONS -O3)
