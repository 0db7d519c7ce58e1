#include "extension/write/write_execution.hpp"

#include <duckdb/function/create_sort_key.hpp>

#include <span>

#include "extension/bridge/remote_result.hpp"
#include "extension/catalog/remote_transaction.hpp"
#include "extension/client/catalog_traffic.hpp"
#include "extension/connection_state.hpp"
#include "placement/remote_write.hpp"

namespace splitplan {
namespace {

/// Depends neither on the order of the rows nor on their division into batches, which vary between executions. So do
/// opaque ids, which are omitted.
uint64_t HashUploadedRows(const std::vector<UploadColumn>& columns, const EncodedUpload& upload) {
    duckdb::vector<duckdb::LogicalType> types;
    duckdb::vector<duckdb::idx_t> value_indexes;
    for (const UploadColumn& column : columns) {
        if (!column.IsOpaque()) {
            value_indexes.push_back(types.size());
        }
        types.push_back(column.GetRemoteType());
    }
    uint64_t sum = upload.description.row_count();
    if (value_indexes.empty()) {
        return sum;
    }
    duckdb::DataChunk chunk;
    chunk.Initialize(duckdb::Allocator::DefaultAllocator(), types);
    for (const std::string& batch : upload.batches) {
        for (BatchDecoder decoder(types, batch); decoder.ReadChunk(chunk);) {
            duckdb::DataChunk values;
            for (const duckdb::idx_t index : value_indexes) {
                values.data.emplace_back(chunk.data[index]);
                // DuckDB's hash equates the 128-bit integers 0 and -1, and nested values with their NULL.
                if (types[index].IsNested() || types[index].InternalType() == duckdb::PhysicalType::INT128) {
                    duckdb::Vector keys(duckdb::LogicalTypeId::BLOB);
                    duckdb::CreateSortKeyHelpers::CreateSortKey(
                        chunk.data[index], chunk.size(),
                        {duckdb::OrderType::ASCENDING, duckdb::OrderByNullType::NULLS_LAST}, keys);
                    values.data.back().ReferenceAndSetType(keys);
                }
            }
            values.SetCardinality(chunk.size());
            duckdb::Vector hashes(duckdb::LogicalTypeId::UBIGINT);
            values.Hash(hashes);
            hashes.Flatten(chunk.size());
            for (const duckdb::hash_t hash :
                 std::span(duckdb::FlatVector::GetData<duckdb::hash_t>(hashes), chunk.size())) {
                sum += duckdb::Hash(hash);
            }
        }
    }
    return sum;
}

}  // namespace

WriteExecution::WriteExecution(duckdb::ClientContext& context, const RemoteFragment& fragment,
                               const std::vector<SharedUpload>& uploads, bool has_other_calls)
    : context_(context),
      writes_(RemoteTransaction::Get(context, fragment.catalog_name).GetWrites(context)),
      statement_(fragment.write->statement),
      query_{.start = DescribeRemoteQuery(context, fragment, *fragment.plan, uploads),
             .uploads = SelectUsedUploads(*fragment.plan, uploads)} {
    statement_.set_has_other_calls(has_other_calls);
    writes_.StartStatement(context, statement_, [&] {
        uint64_t sum = 0;  // The optimizer numbers the inputs.
        for (const auto& [input_id, upload] : query_.uploads) {
            sum += HashUploadedRows(fragment.uploads[input_id], *upload);
        }
        return fragment.write->bound_plan_digest + std::to_string(sum);
    });
    query_.start.set_write(statement_.SerializeAsString());
    remote_query_ = std::make_unique<RemoteQuery>(
        RemoteCatalog::Get(context, fragment.catalog_name).GetSession(), query_.start, query_.uploads,
        ConnectionState::Get(context)->GetReceiverThreads(), MakeInterruptCheck(context));
    CatalogTraffic::Get(context)->MoveCounts(statistics_);
}

std::optional<uint64_t> WriteExecution::PollRowCount(const std::function<void()>& on_ready) {
    if (!remote_query_->PollBatch(on_ready)) {
        return std::nullopt;
    }
    const proto::WriteResult result =
        writes_.FinishStatement(context_, statement_, [&] { return ReceiveWriteResult(*remote_query_); }, &query_);
    statistics_.AddCall(remote_query_->GetStatistics());
    if (result.has_committed_snapshot_id()) {
        statistics_.snapshot_id = result.committed_snapshot_id();
    }
    return result.row_count();
}

}  // namespace splitplan
