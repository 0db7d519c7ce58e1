// Wraps functions of libduckdb, which calls its own exported functions through the dynamic linker, so that an
// ExecutionGuard sees every expression and every chunk.
#pragma once

namespace splitplan {

/// Does nothing. A reference to it makes the linker take the hooks from the module's archive.
void LinkDuckDbHooks();
/// The same for duckdb_memory_faults.cpp.
void LinkMemoryFaultHooks();
/// The same for aggregate_state_hooks.cpp.
void LinkAggregateStateHooks();
/// The same for aggregate_finalizers.cpp.
void LinkAggregateFinalizerHooks();
/// The same for parquet_decoder_hooks.cpp.
void LinkParquetDecoderHooks();

/// Returns the definition of `symbol` in libduckdb. Throws INTERNAL.
void* FindOriginalAddress(const char* symbol);

/// In the Itanium ABI, a method is a function whose first parameter is the object.
template <typename Function>
Function* FindOriginal(const char* symbol) {
    return reinterpret_cast<Function*>(FindOriginalAddress(symbol));
}

}  // namespace splitplan
