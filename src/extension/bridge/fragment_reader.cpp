#include "extension/bridge/fragment_reader.hpp"

#include "extension/bridge/upload_reducer.hpp"
#include "extension/write/write_execution.hpp"

namespace splitplan {
namespace {

void SetConstantIds(const EncodedInput& input, const std::vector<UploadColumn>& columns) {
    for (const auto& [column_index, dictionary] : input.dictionaries) {
        const auto& constants = columns[column_index].id_space->constants;
        for (size_t index = 0; index < constants.size(); ++index) {
            *constants[index].id = duckdb::Value::INTEGER(dictionary->GetConstantId(index));
        }
    }
}

/// An outer join or a grouping set makes some of `ids` NULL.
void DecodeConstant(const duckdb::Value& constant, duckdb::Vector& ids, uint64_t row_count, duckdb::Vector& values) {
    duckdb::Vector dictionary(constant.type(), 2);
    dictionary.SetValue(0, duckdb::Value(constant.type()));
    dictionary.SetValue(1, constant);
    duckdb::SelectionVector selection(row_count);
    for (uint64_t row = 0; row < row_count; ++row) {
        selection.set_index(row, duckdb::FlatVector::IsNull(ids, row) ? 0 : 1);
    }
    values.Slice(dictionary, selection, row_count);
}

}  // namespace

FragmentReader::FragmentReader(duckdb::ClientContext& context, const RemoteFragment& fragment,
                               std::vector<SharedInput> inputs, bool has_other_calls)
    : fragment_(fragment), runner_(context, fragment), inputs_(std::move(inputs)) {
    std::vector<SharedUpload> uploads;
    uploads.reserve(inputs_.size());
    for (const auto& input : inputs_) {
        SetConstantIds(*input, fragment.uploads[uploads.size()]);
        uploads.push_back(input->upload);
    }
    if (fragment.write) {
        write_ = std::make_shared<WriteExecution>(context, fragment, uploads, has_other_calls);
        return;
    }
    local_result_ = ReduceLargeUploads(context, fragment, runner_, uploads);
    if (local_result_) {
        local_result_->InitializeScan(local_scan_);
        local_result_->InitializeScanChunk(local_chunk_);
    } else {
        remote_result_ = &runner_.OpenRemoteResult(*fragment.plan, uploads);
    }
}

duckdb::DataChunk* FragmentReader::ReadPlanChunk(const duckdb::InterruptState& task) {
    if (remote_result_ != nullptr) {
        return remote_result_->ReadChunk([task] { task.Callback(); });
    }
    return local_result_->Scan(local_scan_, local_chunk_) ? &local_chunk_ : nullptr;
}

uint32_t FragmentReader::GetProgressPercent() const {
    if (write_) {
        return write_->GetProgressPercent();
    }
    return remote_result_ != nullptr ? remote_result_->GetProgressPercent() : 100;
}

duckdb::SourceResultType FragmentReader::ReadWriteResult(duckdb::DataChunk& chunk, const duckdb::InterruptState& task) {
    if (has_write_result_) {
        return duckdb::SourceResultType::FINISHED;
    }
    const auto row_count = write_->PollRowCount([task] { task.Callback(); });
    if (!row_count) {
        return duckdb::SourceResultType::BLOCKED;
    }
    has_write_result_ = true;
    runner_.RecordCall(write_->GetStatistics());
    runner_.PublishStatistics();
    chunk.SetValue(0, 0, duckdb::Value::BIGINT(static_cast<int64_t>(*row_count)));
    chunk.SetCardinality(1);
    return duckdb::SourceResultType::HAVE_MORE_OUTPUT;
}

duckdb::SourceResultType FragmentReader::TakePart(duckdb::ClientContext& context, const duckdb::InterruptState& task,
                                                  std::unique_ptr<DownloadPart>& part) {
    const auto result = divider_.TakePart(context, *remote_result_, task, part);
    if (result == duckdb::SourceResultType::FINISHED) {
        runner_.PublishStatistics();
    }
    return result;
}

duckdb::SourceResultType FragmentReader::ReadChunk(duckdb::DataChunk& chunk, const duckdb::InterruptState& task) {
    if (write_) {
        return ReadWriteResult(chunk, task);
    }
    auto* plan_chunk = ReadPlanChunk(task);
    if (plan_chunk == nullptr) {
        runner_.PublishStatistics();
        return duckdb::SourceResultType::FINISHED;
    }
    if (plan_chunk->size() == 0) {
        return duckdb::SourceResultType::BLOCKED;
    }

    chunk.SetCardinality(*plan_chunk);
    for (size_t index = 0; index < chunk.ColumnCount(); ++index) {
        if (const auto& source = fragment_.downloads[index].opaque_source) {
            const auto& dictionary = *inputs_[source->input_id]->dictionaries.at(source->column_index);
            dictionary.DecodeIds(plan_chunk->data[index], chunk.size(), chunk.data[index]);
        } else if (const auto& constant = fragment_.downloads[index].opaque_constant) {
            DecodeConstant(*constant, plan_chunk->data[index], chunk.size(), chunk.data[index]);
        } else {
            chunk.data[index].Reference(plan_chunk->data[index]);
        }
    }
    return duckdb::SourceResultType::HAVE_MORE_OUTPUT;
}

}  // namespace splitplan
