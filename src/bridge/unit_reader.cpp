#include "bridge/unit_reader.hpp"

#include <numeric>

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
        streams_.clear();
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
    return unit_index_ < request_.units_size() && IsRemote(request_.units(unit_index_)) &&
           (streams_.empty() || !streams_.front().reader->HasReceivedBatch());
}

bool UnitReader::IsRemote(const proto::Unit& unit) const {
    return !unit.worker_address().empty() && unit.worker_address() != local_address_;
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
    if (streams_.empty() || unit_index_ >= streams_.front().end_unit_index) {
        OpenStreams();
    }
    return streams_.front().reader->ReadBatch();
}

void UnitReader::OpenStreams() {
    constexpr size_t kMaxStreamCount = 16;
    constexpr uint64_t kMaxRequestedBytes = 2 << 20;
    if (streams_.empty()) {
        // Opening a stream waits for its connection, so all handshakes start first.
        for (const proto::Unit& unit : request_.units()) {
            if (IsRemote(unit)) {
                channels_.GetChannel(unit.worker_address())->GetState(/*try_to_connect=*/true);
            }
        }
    } else {
        streams_.pop_front();
    }
    while (unrequested_unit_index_ < request_.units_size() && streams_.size() < kMaxStreamCount &&
           std::transform_reduce(streams_.begin(), streams_.end(), uint64_t{0}, std::plus(),
                                 std::mem_fn(&Stream::byte_count)) < kMaxRequestedBytes) {
        if (IsRemote(request_.units(unrequested_unit_index_))) {
            OpenNextStream();
        } else {
            ++unrequested_unit_index_;
        }
    }
}

void UnitReader::OpenNextStream() {
    const std::string& address = request_.units(unrequested_unit_index_).worker_address();
    proto::FetchBatchesRequest request;
    request.set_query_id(request_.query_id());
    request.set_user(request_.user());
    uint64_t byte_count = 0;
    for (; unrequested_unit_index_ < request_.units_size(); ++unrequested_unit_index_) {
        const proto::Unit& unit = request_.units(unrequested_unit_index_);
        if (unit.worker_address() == address) {
            *request.add_units() = unit;
            byte_count += unit.byte_count();
        } else if (!unit.worker_address().empty()) {
            break;
        }
    }
    streams_.push_back({.reader = std::make_unique<BatchStreamReader>(channels_, address, request, stop_token_),
                        .end_unit_index = unrequested_unit_index_,
                        .byte_count = byte_count});
}

}  // namespace splitplan
