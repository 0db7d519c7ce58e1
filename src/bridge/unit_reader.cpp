#include "bridge/unit_reader.hpp"

#include "base/error.hpp"
#include "bridge/unit_checksum.hpp"

namespace splitplan {

UnitReader::UnitReader(ChannelPool& channels, proto::FetchBatchesRequest request, std::stop_token stop_token)
    : channels_(channels), request_(std::move(request)), stop_token_(std::move(stop_token)) {
    google::protobuf::erase_if(*request_.mutable_units(),
                               [](const proto::Unit& unit) { return unit.byte_count() == 0; });
}

void UnitReader::SetLocalReader(std::string local_address, LocalBatchReader read_local_batch) {
    local_address_ = std::move(local_address);
    read_local_batch_ = std::move(read_local_batch);
}

std::optional<std::string> UnitReader::ReadBatch() {
    if (unit_index_ == request_.units_size()) {
        stream_.reset();
        return std::nullopt;
    }
    const proto::Unit& unit = request_.units(unit_index_);
    try {
        return ReadVerifiedBatch(unit);
    } catch (const Error& error) {
        if (stop_token_.stop_requested()) {
            throw Error(ErrorCode::kCancelled, "query_id={} was cancelled", request_.query_id());
        }
        throw Error(ErrorCode::kUnitLost, "cannot read stage_id={} task_index={} partition_index={}: {}",
                    unit.unit_id().stage_id(), unit.unit_id().task_index(), unit.unit_id().partition_index(),
                    error.GetMessage());
    }
}

bool UnitReader::IsNextBatchRemote() const {
    if (unit_index_ == request_.units_size()) {
        return false;
    }
    const std::string& address = request_.units(unit_index_).worker_address();
    return !address.empty() && address != local_address_;
}

std::vector<proto::Unit> UnitReader::ListLostUnits() const {
    std::vector<proto::Unit> lost_units;
    for (int index = unit_index_; index < request_.units_size(); ++index) {
        if (request_.units(index).worker_address() == request_.units(unit_index_).worker_address()) {
            lost_units.push_back(request_.units(index));
        }
    }
    return lost_units;
}

std::string UnitReader::ReadVerifiedBatch(const proto::Unit& unit) {
    std::string batch = ReadUnverifiedBatch(unit);
    AddBatchToChecksum(received_, batch);
    ++batch_index_;
    if (received_.byte_count() >= unit.byte_count()) {
        if (received_.byte_count() != unit.byte_count() || received_.checksum() != unit.checksum()) {
            throw Error(ErrorCode::kInvalidBatch, "received byte_count={} checksum={:x}, expected {} and {:x}",
                        received_.byte_count(), received_.checksum(), unit.byte_count(), unit.checksum());
        }
        ++unit_index_;
        batch_index_ = 0;
        received_.Clear();
    }
    return batch;
}

std::string UnitReader::ReadUnverifiedBatch(const proto::Unit& unit) {
    if (unit.worker_address().empty()) {
        if (batch_index_ == unit.inline_batches_size()) {
            throw Error(ErrorCode::kInvalidBatch, "inline_batches hold less than byte_count={}", unit.byte_count());
        }
        return unit.inline_batches(batch_index_);
    }
    if (unit.worker_address() == local_address_) {
        return read_local_batch_(unit, batch_index_);
    }
    if (unit_index_ >= stream_end_unit_index_) {
        OpenStream();
    }
    return stream_->ReadBatch();
}

void UnitReader::OpenStream() {
    const std::string& address = request_.units(unit_index_).worker_address();
    proto::FetchBatchesRequest request;
    request.set_query_id(request_.query_id());
    request.set_user(request_.user());
    for (stream_end_unit_index_ = unit_index_; stream_end_unit_index_ < request_.units_size();
         ++stream_end_unit_index_) {
        const proto::Unit& unit = request_.units(stream_end_unit_index_);
        if (unit.worker_address() == address) {
            *request.add_units() = unit;
        } else if (!unit.worker_address().empty()) {
            break;
        }
    }
    stream_ = std::make_unique<BatchStreamReader>(channels_, address, request, stop_token_);
}

}  // namespace splitplan
