add_module(bridge MODULES rpc LIBRARIES duckdb zstd::libzstd_shared)
