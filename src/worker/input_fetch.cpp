#include "worker/input_fetch.hpp"

#include "bridge/unit_reader.hpp"
#include "bridge/upload_receiver.hpp"

namespace splitplan {
namespace {

proto::FetchBatchesRequest MakeFetchRequest(const StageContext& stage) {
    proto::FetchBatchesRequest request;
    request.set_query_id(stage.request.query_id());
    request.set_user(stage.request.user());
    return request;
}

std::shared_ptr<const BatchBuffer> FetchUpload(const StageContext& stage, const proto::TaskInput& input) {
    auto request = MakeFetchRequest(stage);
    *request.mutable_upload() = input.upload();
    std::string cause = "upload_addresses names no other node";
    *request.mutable_upload_addresses() = input.upload_addresses();
    for (const std::string& address : input.upload_addresses()) {
        request.mutable_upload_addresses()->DeleteSubrange(0, 1);
        if (address == stage.worker.config.internal_address()) {
            continue;
        }
        try {
            BatchStreamReader stream(stage.worker.channels, address, request, stage.stop_token);
            UploadReceiver receiver(stage.worker.batch_storage, input.upload());
            while (!receiver.IsComplete()) {
                receiver.AppendBatch(stream.ReadBatch());
            }
            return receiver.FinishUpload();
        } catch (const Error& error) {
            cause = error.GetMessage();
        }
    }
    throw Error(ErrorCode::kUnavailable, "cannot fetch the upload of input_id={}: {}", input.input_id(), cause);
}

}  // namespace

std::function<std::optional<std::string>()> OpenUnits(const StageContext& stage, const proto::TaskInput& input,
                                                      proto::TaskResult& result, BlockingRunner run_blocking) {
    auto request = MakeFetchRequest(stage);
    *request.mutable_units() = input.units();
    auto reader = std::make_shared<UnitReader>(stage.worker.channels, std::move(request), stage.stop_token);
    reader->SetLocalReader(stage.worker.config.internal_address(), [&stage](const proto::Unit& unit, uint64_t index) {
        const auto output = stage.worker.units.GetOutput(stage.request.query_id(), stage.request.user(), unit);
        return output->batches.ReadBatch(output->batch_indexes[unit.unit_id().partition_index()].at(index));
    });
    return [reader, &result, run_blocking = std::move(run_blocking)] {
        try {
            if (!reader->IsNextBatchRemote()) {
                return reader->ReadBatch();
            }
            std::optional<std::string> batch;
            run_blocking([&] { batch = reader->ReadBatch(); });
            return batch;
        } catch (const Error& error) {
            if (error.GetCode() == ErrorCode::kUnitLost) {
                const auto lost_units = reader->ListLostUnits();
                result.mutable_lost_units()->Add(lost_units.begin(), lost_units.end());
            }
            throw;
        }
    };
}

std::shared_ptr<const BatchBuffer> FetchCompleteInput(const StageContext& stage, const proto::TaskInput& input,
                                                      proto::TaskResult& result) {
    if (input.has_upload()) {
        return FetchUpload(stage, input);
    }
    auto buffer = std::make_shared<BatchBuffer>(stage.worker.batch_storage);
    const auto read_batch = OpenUnits(stage, input, result, [](const auto& operation) { operation(); });
    while (auto batch = read_batch()) {
        buffer->AppendBatch(std::move(*batch));
    }
    return buffer;
}

}  // namespace splitplan
