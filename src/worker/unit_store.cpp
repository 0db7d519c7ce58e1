#include "worker/unit_store.hpp"

#include "base/error.hpp"

namespace splitplan {

void QueryOutputs::AddOutput(const std::string& user, const proto::Unit& unit,
                             std::shared_ptr<const TaskOutput> output) {
    byte_count_ += output->batches.GetByteCount();
    usage_->disk_bytes += output->batches.GetSpilledBytes();
    const std::scoped_lock lock(mutex_);
    outputs_[MakeKey(user, unit)] = std::move(output);
}

std::shared_ptr<const TaskOutput> QueryOutputs::FindOutput(const std::string& user, const proto::Unit& unit) {
    const std::scoped_lock lock(mutex_);
    const auto position = outputs_.find(MakeKey(user, unit));
    return position == outputs_.end() ? nullptr : position->second;
}

QueryOutputs::Key QueryOutputs::MakeKey(const std::string& user, const proto::Unit& unit) {
    return {user, unit.unit_id().stage_id(), unit.unit_id().task_index(), unit.attempt_id()};
}

std::shared_ptr<QueryOutputs> UnitStore::OpenQuery(const std::string& query_id) {
    if (auto outputs = queries_.FindValue(query_id)) {
        return outputs;
    }
    const auto usage = std::make_shared<QueryUsage>();
    const std::scoped_lock lock(usage_mutex_);
    std::erase_if(usages_, [](const auto& entry) { return entry.expired(); });
    usages_.push_back(usage);
    return queries_.InsertValue(query_id, std::make_shared<QueryOutputs>(usage));
}

uint64_t UnitStore::FindMaxQueryDiskBytes() {
    const std::scoped_lock lock(usage_mutex_);
    uint64_t max_bytes = 0;
    for (const auto& entry : usages_) {
        if (const auto usage = entry.lock()) {
            max_bytes = std::max(max_bytes, usage->disk_bytes.load());
        }
    }
    return max_bytes;
}

std::shared_ptr<const TaskOutput> UnitStore::GetOutput(const std::string& query_id, const std::string& user,
                                                       const proto::Unit& unit) {
    const auto query = queries_.FindValue(query_id);
    auto output = query ? query->FindOutput(user, unit) : nullptr;
    if (!output || unit.unit_id().partition_index() >= output->batch_indexes.size()) {
        throw Error(ErrorCode::kUnitLost, "worker_address={} does not hold attempt_id={} of the unit",
                    unit.worker_address(), unit.attempt_id());
    }
    return output;
}

}  // namespace splitplan
