// Counts the uses of each fast path, so that operators and the differential fuzzer can see which ones run.
#pragma once

#include <string_view>

namespace splitplan {

/// Increments `splitplan_fast_path_uses_total{name}`. `name` must be a literal, and is normally the one by which
/// PassRunner::IsDisabled turns the fast path off. It takes a lock, so call it per query, task or row group, and never
/// per row. Thread-safe.
void CountFastPathUse(std::string_view name);

}  // namespace splitplan
