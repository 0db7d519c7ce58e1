#include "extension/bridge/fragment_reader.hpp"

#include "base/error.hpp"
#include "extension/catalog/remote_transaction.hpp"
#include "extension/catalog/schema_validation.hpp"
#include "extension/settings.hpp"
#include "planner/plan_codec.hpp"

namespace splitplan {
namespace {

RemoteQuery PrepareQuery(duckdb::ClientContext& context, const RemoteFragment& fragment,
                         std::vector<EncodedInput>& inputs) {
    auto& catalog = RemoteCatalog::Get(context, fragment.catalog_name);
    proto::StartQuery start;
    *start.mutable_snapshot() = RemoteTransaction::Get(context, catalog).GetSnapshotSelector(context);
    start.set_plan(SerializePlan(*fragment.plan));
    *start.mutable_settings() = CapturePlanSettings(context);
    start.set_max_download_bytes(GetMaxDownloadBytes(context));
    start.set_local_consumer(fragment.local_reason);
    std::vector<EncodedUpload> uploads;
    uploads.reserve(inputs.size());
    for (auto& input : inputs) {
        uploads.push_back(std::move(input.upload));
    }
    return {catalog.GetSession(), std::move(start), std::move(uploads), context.interrupted};
}

}  // namespace

std::vector<EncodedInput> EncodeInputs(duckdb::ClientContext& context, const RemoteFragment& fragment,
                                       const std::vector<SharedRows>& inputs) {
    std::vector<EncodedInput> encoded_inputs;
    encoded_inputs.reserve(inputs.size());
    for (uint32_t input_id = 0; input_id < inputs.size(); ++input_id) {
        encoded_inputs.push_back(EncodeInput(context, input_id, *inputs[input_id], fragment.uploads[input_id]));
    }
    return encoded_inputs;
}

FragmentReader::FragmentReader(duckdb::ClientContext& context, const RemoteFragment& fragment,
                               std::vector<EncodedInput> inputs)
    : context_(context),
      fragment_(fragment),
      connection_state_(ConnectionState::Get(context)),
      query_number_(context.transaction.GetActiveQuery()),
      inputs_(std::move(inputs)),
      query_(PrepareQuery(context, fragment, inputs_)),
      catalog_round_trip_count_(RemoteTransaction::Get(context, fragment.catalog_name).TakeRoundTripCount()) {
    remote_chunk_.Initialize(context, fragment.plan->types);
}

FragmentReader::~FragmentReader() {
    QueryStatistics statistics = query_.GetStatistics();
    statistics.rows_downloaded = row_count_;
    statistics.round_trip_count += catalog_round_trip_count_;
    connection_state_->AddStatistics(query_number_, statistics);
}

bool FragmentReader::ReadChunk(duckdb::DataChunk& chunk) {
    while (!decoder_ || !decoder_->ReadChunk(remote_chunk_)) {
        decoder_.reset();
        auto batch = ReadBatch();
        if (!batch) {
            query_.CheckRowCount(row_count_);
            return false;
        }
        batch_ = std::move(*batch);
        decoder_.emplace(fragment_.plan->types, batch_);
    }
    row_count_ += remote_chunk_.size();
    chunk.SetCardinality(remote_chunk_);
    for (size_t index = 0; index < chunk.ColumnCount(); ++index) {
        if (const auto& source = fragment_.downloads[index].opaque_source) {
            const auto& dictionary = inputs_[source->input_id].dictionaries.at(source->column_index);
            dictionary.DecodeIds(remote_chunk_.data[index], chunk.size(), chunk.data[index]);
        } else {
            chunk.data[index].Reference(remote_chunk_.data[index]);
        }
    }
    return true;
}

std::optional<std::string> FragmentReader::ReadBatch() {
    try {
        return query_.ReadBatch();
    } catch (const Error& error) {
        if (error.GetCode() != ErrorCode::kSchemaChanged || row_count_ > 0 ||
            !TryRebindScans(context_, fragment_.catalog_name, *fragment_.plan)) {
            throw;
        }
    }
    query_.ReplacePlan(SerializePlan(*fragment_.plan));
    return query_.ReadBatch();
}

}  // namespace splitplan
