#include "worker/operators/radix_join_state.hpp"

#include <algorithm>

#include "base/fast_path_metrics.hpp"

namespace splitplan {
namespace {

/// A join gets this share of the limit even if others hold all of it.
constexpr uint64_t kMinJoinMemoryDivisor = 8;
/// Keeps the row numbers of a table and of its values within 32 bits.
constexpr uint64_t kMaxTableRowCount = 1 << 30;
/// The size of all build rows is extrapolated from at least this many.
constexpr uint64_t kMinSampleRowCount = 16 * kVectorSize;
/// A smaller table is not faster, and more partitions have shorter batches.
constexpr uint64_t kSpillPartitionBytes = 32 << 20;
constexpr uint64_t kMinSpillPartitionCount = 8;
constexpr uint64_t kMaxSpillPartitionCount = 256;
/// A build side of unknown size is assumed to exceed the memory by this factor.
constexpr uint64_t kUnknownSizeFactor = 8;

}  // namespace

RadixJoinState::Spill::Spill(const RadixJoinDefinition& definition, uint32_t partition_count,
                             const JoinResources& resources)
    : build_rows(definition.keys.columns, partition_count, resources),
      probe_rows(definition.keys.columns, partition_count, resources) {
    build_chunk.Initialize(duckdb::Allocator::DefaultAllocator(), definition.build_types);
    probe_chunk.Initialize(duckdb::Allocator::DefaultAllocator(), definition.probe_types);
}

RadixJoinState::RadixJoinState(const RadixJoinDefinition& definition, const JoinResources& resources)
    : definition_(definition), resources_(resources), rows_(std::make_unique<JoinRows>(definition.build_types)) {}

uint64_t RadixJoinState::GetAvailableBytes() const {
    const uint64_t other_bytes = resources_.usage.memory_bytes - reported_bytes_;
    const uint64_t limit_bytes = resources_.memory_limit_bytes;
    return std::max(limit_bytes - std::min(limit_bytes, other_bytes), limit_bytes / kMinJoinMemoryDivisor);
}

bool RadixJoinState::ExceedsMemory(uint64_t byte_count) const {
    return byte_count > GetAvailableBytes() || rows_->GetRowCount() > kMaxTableRowCount;
}

void RadixJoinState::ReportMemory(uint64_t byte_count) {
    resources_.usage.memory_bytes += byte_count - std::exchange(reported_bytes_, byte_count);
}

void RadixJoinState::AppendBuildRows(duckdb::DataChunk& chunk) {
    if (chunk.size() == 0) {
        return;
    }
    chunk.data[0].Flatten(chunk.size());
    context_.has_rows = true;
    context_.has_null_key |= !duckdb::FlatVector::Validity(chunk.data[0]).CheckAllValid(chunk.size());
    if (spill_) {
        spill_->build_rows.AppendChunk(chunk);
        return;
    }
    rows_->AppendChunk(chunk);
    const uint64_t row_count = rows_->GetRowCount();
    const uint64_t byte_count = JoinTable::EstimateMemoryBytes(*rows_, definition_.keys);
    ReportMemory(byte_count);
    const uint64_t expected_bytes = std::max(byte_count, byte_count / row_count * definition_.expected_build_row_count);
    if (ExceedsMemory(row_count < kMinSampleRowCount ? byte_count : expected_bytes)) {
        StartSpilling(definition_.expected_build_row_count > 0 ? expected_bytes : byte_count * kUnknownSizeFactor);
    }
}

void RadixJoinState::StartSpilling(uint64_t expected_bytes) {
    CountFastPathUse("radix_join_spills");
    const uint64_t partition_bytes = std::clamp<uint64_t>(GetAvailableBytes() / 2, 1, kSpillPartitionBytes);
    const uint64_t partition_count =
        std::clamp(expected_bytes / partition_bytes, kMinSpillPartitionCount, kMaxSpillPartitionCount);
    spill_ = std::make_unique<Spill>(definition_, partition_count, resources_);
    while (const auto block = rows_->TakeBlock()) {
        resources_.yield_cpu();
        rows_->DecodeBlock(*block, spill_->build_chunk);
        spill_->build_rows.AppendChunk(spill_->build_chunk);
    }
    spill_->build_chunk.Reset();
    rows_.reset();
    ReportMemory(0);
}

void RadixJoinState::FinishBuild() {
    if (spill_) {
        spill_->build_rows.FinishWriting();
    } else {
        probe_ = std::make_unique<RadixJoinProbe>(definition_, std::move(rows_), context_, resources_.yield_cpu);
    }
}

bool RadixJoinState::ProbeChunk(duckdb::DataChunk& input, duckdb::DataChunk& output) {
    if (spill_) {
        spill_->probe_rows.AppendChunk(input);
        return false;
    }
    return probe_->ProbeChunk(input, output);
}

bool RadixJoinState::StartPass() {
    Spill& spill = *spill_;
    const auto read_build_chunk = [&] {
        if (!spill.read_build_chunk(spill.build_chunk)) {
            spill.build_chunk.Reset();
        }
    };
    if (spill.build_chunk.size() == 0) {
        if (spill.started_partition_count == spill.build_rows.GetPartitionCount()) {
            return false;
        }
        spill.probe_rows.FinishWriting();
        context_.matched_rows.clear();
        spill.read_build_chunk =
            spill.build_rows.OpenPartition(spill.started_partition_count++, definition_.build_types);
        read_build_chunk();
    }
    rows_ = std::make_unique<JoinRows>(definition_.build_types);
    while (spill.build_chunk.size() > 0 && !ExceedsMemory(reported_bytes_)) {
        resources_.yield_cpu();
        rows_->AppendChunk(spill.build_chunk);
        ReportMemory(JoinTable::EstimateMemoryBytes(*rows_, definition_.keys));
        read_build_chunk();
    }
    probe_ = std::make_unique<RadixJoinProbe>(definition_, std::move(rows_), context_, resources_.yield_cpu);
    spill.read_probe_chunk = spill.probe_rows.OpenPartition(spill.started_partition_count - 1, definition_.probe_types);
    context_.is_last_table = spill.build_chunk.size() == 0;
    return true;
}

bool RadixJoinState::ReadRemainingRows(duckdb::DataChunk& output) {
    while (output.size() == 0) {
        resources_.yield_cpu();
        if (!probe_ && (!spill_ || !StartPass())) {
            spill_.reset();
            return false;
        }
        if (spill_ && spill_->read_probe_chunk) {
            if (spill_->is_within_probe_chunk || spill_->read_probe_chunk(spill_->probe_chunk)) {
                spill_->is_within_probe_chunk = probe_->ProbeChunk(spill_->probe_chunk, output);
            } else {
                spill_->read_probe_chunk = nullptr;
            }
        } else if (!probe_->ReadRemainingRows(output)) {
            probe_.reset();
            ReportMemory(0);
        }
    }
    return true;
}

}  // namespace splitplan
