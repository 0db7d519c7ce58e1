// Evaluates a computed column once per combination of the codes that it reads, instead of once per row.
#pragma once

#include "worker/operators/scan_pipeline.hpp"

namespace splitplan {

/// Gives the computed column `slot` a cache, unless its expression is as cheap as a lookup. Only values that occur in
/// the batch are evaluated, so errors are unchanged. Returns a function to call at the start of each row group, or
/// none.
std::function<void()> AddExpressionCache(ScanPipeline& pipeline, Slot slot);

}  // namespace splitplan
