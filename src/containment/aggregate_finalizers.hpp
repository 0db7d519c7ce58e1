// Lets an ExecutionGuard abandon the finalizers of aggregates that compute for long without allocating.
#pragma once

#include <absl/functional/function_ref.h>

namespace duckdb {
class AggregateFunction;
}

namespace splitplan {

/// Runs `finalize`, which calls the finalizer of `function`.
void RunFinalizer(const duckdb::AggregateFunction& function, absl::FunctionRef<void()> finalize);

}  // namespace splitplan
