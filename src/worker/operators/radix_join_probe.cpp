#include "worker/operators/radix_join_probe.hpp"

#include <algorithm>

#include "base/fast_path_metrics.hpp"
#include "plan/join_properties.hpp"

namespace splitplan {
namespace {

using duckdb::JoinType;

/// A smaller table stays in the shared CPU cache.
constexpr size_t kMinBufferedPartitionCount = 16;
/// A lookup in a larger table costs about as much as buffering this many rows.
constexpr size_t kBufferedRowsPerLookup = 5;
/// One chunk decides whether to buffer this many.
constexpr uint32_t kBufferedChunkCount = 127;

/// Returns true if the join yields each probe row at most once, without columns of the build side.
bool TestsProbeRows(JoinType type) {
    return type == JoinType::SEMI || type == JoinType::ANTI || type == JoinType::MARK;
}

bool TestsBuildRows(JoinType type) { return type == JoinType::RIGHT_SEMI || type == JoinType::RIGHT_ANTI; }

bool MarksBuildRows(JoinType type) { return TestsBuildRows(type) || PreservesUnmatchedRows(type, kRightSide); }

bool FlagsProbeRows(JoinType type) { return TestsProbeRows(type) || PreservesUnmatchedRows(type, kLeftSide); }

}  // namespace

RadixJoinProbe::RadixJoinProbe(const RadixJoinDefinition& definition, std::unique_ptr<JoinRows> rows,
                               BuildContext& context, const std::function<void()>& yield_cpu)
    : definition_(definition),
      yield_cpu_(yield_cpu),
      context_(context),
      max_buffer_bytes_(rows->GetBlockBytes()),
      table_(std::move(rows), definition.keys, MarksBuildRows(definition.join_type), yield_cpu) {}

bool RadixJoinProbe::ProbeChunk(duckdb::DataChunk& input, duckdb::DataChunk& output) {
    if (chunk_ == nullptr && !is_reading_buffer_) {
        if (buffered_chunk_count_ > 0) {
            --buffered_chunk_count_;
            buffer_->AppendChunk(input);
            return is_reading_buffer_ = buffer_->GetByteCount() >= max_buffer_bytes_;
        }
        const bool can_reorder_rows = context_.is_last_table && context_.matched_rows.empty();
        if (StartChunk(input) * kBufferedRowsPerLookup > input.size() && can_reorder_rows &&
            table_.GetPartitionCount() >= kMinBufferedPartitionCount) {
            buffered_chunk_count_ = kBufferedChunkCount;
            if (!buffer_) {
                CountFastPathUse("radix_join_buffers");
                buffer_.emplace(table_, definition_.probe_types);
            }
        }
    }
    if (is_reading_buffer_) {
        return is_reading_buffer_ = ContinueBuffer(output);
    }
    ContinueChunk(output);
    return chunk_ != nullptr;
}

bool RadixJoinProbe::ReadRemainingRows(duckdb::DataChunk& output) {
    if (buffer_ && ContinueBuffer(output)) {
        return true;
    }
    buffer_.reset();
    return ReadBuildRows(output);
}

size_t RadixJoinProbe::StartChunk(duckdb::DataChunk& chunk) {
    chunk_ = &chunk;
    matches_.count = next_match_index_ = 0;
    std::fill_n(match_flags_.data(), chunk.size(), 0);
    return table_.StartProbe(chunk);
}

void RadixJoinProbe::ContinueChunk(duckdb::DataChunk& output) {
    if (ReadPairs(output)) {
        return;
    }
    if (FlagsProbeRows(definition_.join_type)) {
        MergeMatchFlags();
        if (context_.is_last_table) {
            WriteProbeRows(output);
        }
    }
    chunk_ = nullptr;
}

bool RadixJoinProbe::ContinueBuffer(duckdb::DataChunk& output) {
    if (chunk_ == nullptr) {
        yield_cpu_();
        duckdb::DataChunk* chunk = buffer_->ReadChunk();
        if (chunk == nullptr) {
            return false;
        }
        StartChunk(*chunk);
    }
    ContinueChunk(output);
    return true;
}

void RadixJoinProbe::MergeMatchFlags() {
    std::vector<bool>& matched_rows = context_.matched_rows;
    if (context_.is_last_table && matched_rows.empty()) {
        return;
    }
    matched_rows.resize(std::max(matched_rows.size(), probed_row_count_ + chunk_->size()));
    for (size_t row = 0; row < chunk_->size(); ++row, ++probed_row_count_) {
        match_flags_[row] |= static_cast<uint8_t>(matched_rows[probed_row_count_]);
        matched_rows[probed_row_count_] = match_flags_[row] != 0;
    }
}

bool RadixJoinProbe::ReadPairs(duckdb::DataChunk& output) {
    while (next_match_index_ == matches_.count) {
        if (!table_.FindMatches(matches_)) {
            return false;
        }
        yield_cpu_();
        next_match_index_ = 0;
        RecordMatches();
    }
    const size_t count = std::min(kVectorSize, matches_.count - next_match_index_);
    WriteRows(std::span(matches_.probe_rows).subspan(next_match_index_, count),
              std::span(matches_.tuples).subspan(next_match_index_, count), output);
    next_match_index_ += count;
    return true;
}

void RadixJoinProbe::RecordMatches() {
    const JoinType type = definition_.join_type;
    const size_t count = matches_.count;
    if (FlagsProbeRows(type)) {
        for (size_t index = 0; index < count; ++index) {
            match_flags_[matches_.probe_rows[index]] = 1;
        }
    }
    if (TestsBuildRows(type)) {
        // The probe row that has marked a tuple also marks all others with its key, so a later one can stop.
        for (size_t index = 0; index < count; ++index) {
            match_flags_[matches_.probe_rows[index]] |= static_cast<uint8_t>(table_.MarkTuple(matches_.tuples[index]));
        }
    } else if (MarksBuildRows(type)) {
        for (size_t index = 0; index < count; ++index) {
            table_.MarkTuple(matches_.tuples[index]);
        }
    }
    if (TestsProbeRows(type) || TestsBuildRows(type)) {
        table_.SkipProbeRows(match_flags_.data());
        matches_.count = 0;
    }
}

void RadixJoinProbe::WriteProbeRows(duckdb::DataChunk& output) {
    const JoinType type = definition_.join_type;
    VectorArray<uint32_t> rows;
    size_t count = 0;
    const uint8_t required_flag = type == JoinType::SEMI ? 1 : 0;
    for (size_t row = 0; row < chunk_->size(); ++row) {
        rows[count] = row;
        count += static_cast<size_t>(match_flags_[row] == required_flag) | static_cast<size_t>(type == JoinType::MARK);
    }
    WriteRows({rows.data(), count}, {}, output);
    if (type == JoinType::MARK) {
        WriteMarks(output.data.back());
    }
}

void RadixJoinProbe::WriteMarks(duckdb::Vector& output) const {
    std::copy_n(match_flags_.data(), chunk_->size(), duckdb::FlatVector::GetData<bool>(output));
    if (definition_.keys.are_nulls_equal[0] || !context_.has_rows) {
        return;
    }
    const auto& key_validity = duckdb::FlatVector::Validity(chunk_->data[0]);
    for (size_t row = 0; row < chunk_->size(); ++row) {
        if (!key_validity.RowIsValid(row) || (context_.has_null_key && match_flags_[row] == 0)) {
            duckdb::FlatVector::SetNull(output, row, true);
        }
    }
}

bool RadixJoinProbe::ReadBuildRows(duckdb::DataChunk& output) {
    VectorArray<uint64_t*> tuples;
    const size_t count = MarksBuildRows(definition_.join_type)
                             ? table_.ScanTuples(definition_.join_type == JoinType::RIGHT_SEMI, tuples.data())
                             : 0;
    WriteRows({}, {tuples.data(), count}, output);
    return count > 0;
}

void RadixJoinProbe::WriteRows(std::span<const uint32_t> probe_rows, std::span<uint64_t* const> tuples,
                               duckdb::DataChunk& output) {
    using Source = RadixJoinDefinition::Source;
    if (probe_rows.empty() && tuples.empty()) {
        return;
    }
    output.SetCardinality(std::max(probe_rows.size(), tuples.size()));
    duckdb::SelectionVector selection(std::max<size_t>(probe_rows.size(), 1));
    std::ranges::copy(probe_rows, selection.data());
    table_.GatherTuples(tuples);
    for (auto vector = output.data.begin(); const auto& [source, index] : definition_.output_columns) {
        if (source == Source::kProbe && !probe_rows.empty()) {
            vector->Slice(chunk_->data[index], selection, probe_rows.size());
        } else if (source == Source::kBuild && !tuples.empty()) {
            table_.ReadColumn(index, *vector);
        } else if (source != Source::kMark) {
            vector->Reference(duckdb::Value(vector->GetType()));
        }
        ++vector;
    }
}

}  // namespace splitplan
