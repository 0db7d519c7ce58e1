// Distributes USING SAMPLE and TABLESAMPLE.
#pragma once

#include <duckdb/planner/operator/logical_sample.hpp>

#include "staging/stage_builder.hpp"

namespace splitplan::staging {

/// Returns true if every task can apply `sample` to its own rows.
bool SamplesRowsIndependently(const StageBuilder& builder, const duckdb::LogicalSample& sample);

/// Returns true for a sample of a number of rows without a seed.
bool CanSampleByRandomKeys(const StageBuilder& builder, const duckdb::LogicalSample& sample);

/// Gives each row a random key and keeps the rows with the lowest ones, which is a uniform sample.
Fragment SampleByRandomKeys(StageBuilder& builder, OperatorPointer sample, const BindingList& required);

}  // namespace splitplan::staging
