#include "worker/input_fetch.hpp"

#include "bridge/unit_reader.hpp"
#include "bridge/upload_receiver.hpp"
#include "worker/disk_reservation.hpp"

namespace splitplan {
namespace {

proto::FetchBatchesRequest MakeFetchRequest(const StageContext& stage) {
    proto::FetchBatchesRequest request;
    request.set_query_id(stage.request.query_id());
    request.set_user(stage.request.user());
    return request;
}

/// Applies the disk limits of a query to one of its inputs.
class InputDiskLimit {
public:
    InputDiskLimit(const StageContext& stage, uint64_t input_bytes)
        : input_bytes_(input_bytes), disk_(stage.worker, stage.outputs ? stage.outputs->GetUsage() : relay_usage_) {}

    /// Once `batches` spill, the rest of the input counts too, so an input that cannot fit never fills the disk.
    void CheckBatches(const BatchBuffer& batches) {
        if (batches.GetSpilledBytes() > 0) {
            const uint64_t missing_bytes = input_bytes_ - std::min(input_bytes_, batches.GetByteCount());
            disk_.UpdateUsage(batches.GetSpilledBytes() + missing_bytes, missing_bytes);
        }
    }

private:
    uint64_t input_bytes_;
    QueryUsage relay_usage_;
    DiskReservation disk_;
};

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
        bool is_checking_disk = false;
        try {
            BatchStreamReader stream(stage.worker.channels, address, request, stage.stop_token);
            UploadReceiver receiver(stage.worker.batch_storage, input.upload());
            InputDiskLimit disk_limit(stage, input.upload().byte_count());
            while (!receiver.IsComplete()) {
                receiver.AppendBatch(stream.ReadBatch());
                is_checking_disk = true;
                disk_limit.CheckBatches(receiver.GetBatches());
                is_checking_disk = false;
            }
            return receiver.FinishUpload();
        } catch (const Error& error) {
            if (is_checking_disk) {
                throw;
            }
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
    uint64_t input_bytes = 0;
    for (const proto::Unit& unit : input.units()) {
        input_bytes += unit.byte_count();
    }
    InputDiskLimit disk_limit(stage, input_bytes);
    while (auto batch = read_batch()) {
        buffer->AppendBatch(std::move(*batch));
        disk_limit.CheckBatches(*buffer);
    }
    return buffer;
}

}  // namespace splitplan
