// The executable form of a plan's LogicalInput leaves.
#pragma once

#include <functional>
#include <optional>

#include "bridge/batch_buffer.hpp"
#include "plan/plan_leaves.hpp"
#include "scan/input_relation.hpp"

namespace splitplan {

/// The input_id of the leaf that reads from a stage's scan and the operators that are fused into it.
inline constexpr uint32_t kScanInputId = UINT32_MAX;

/// Starts a pass over an input. An input is read once per leaf, and once per iteration in a recursive CTE.
using InputOpener = std::function<ChunkReader(uint32_t input_id, const duckdb::vector<duckdb::LogicalType>& types)>;

/// Returns the next encoded batch, or nullopt at the end.
using BatchReader = std::function<std::optional<std::string>()>;

ChunkReader MakeRelationReader(std::shared_ptr<const InputRelation> relation);

ChunkReader MakeDecodingReader(const duckdb::vector<duckdb::LogicalType>& types, BatchReader read_batch);
/// `batches` must outlive the reader.
ChunkReader MakeDecodingReader(const duckdb::vector<duckdb::LogicalType>& types, const BatchBuffer& batches);

/// Replaces each LogicalInput in `plan` with a source that reads through `open_input`.
void BindInputs(duckdb::unique_ptr<duckdb::LogicalOperator>& plan, const InputOpener& open_input);

}  // namespace splitplan
