#include "extension/client/query_statistics.hpp"

#include <absl/strings/str_join.h>

#include <array>
#include <set>

namespace splitplan {
namespace {

constexpr std::array kClientCounters = {std::pair{"bytes_uploaded", &QueryStatistics::bytes_uploaded},
                                        std::pair{"bytes_downloaded", &QueryStatistics::bytes_downloaded},
                                        std::pair{"rows_uploaded", &QueryStatistics::rows_uploaded},
                                        std::pair{"rows_downloaded", &QueryStatistics::rows_downloaded},
                                        std::pair{"round_trip_count", &QueryStatistics::round_trip_count}};

std::vector<const google::protobuf::FieldDescriptor*> ListExecutionCounters() {
    const auto& descriptor = *proto::ExecutionStatistics::descriptor();
    std::vector<const google::protobuf::FieldDescriptor*> fields;
    for (int index = 0; index < descriptor.field_count(); ++index) {
        if (descriptor.field(index)->cpp_type() == google::protobuf::FieldDescriptor::CPPTYPE_UINT64) {
            fields.push_back(descriptor.field(index));
        }
    }
    return fields;
}

}  // namespace

std::string QueryStatistics::JoinViewNames() const {
    std::set<std::string> names;
    for (const proto::ViewDecision& decision : view_decisions) {
        if (decision.reason().empty()) {
            names.insert(decision.view_name());
        }
    }
    return absl::StrJoin(names, ",");
}

void QueryStatistics::AddCall(const QueryStatistics& call) {
    query_id = call.query_id;
    upload_rewrite = call.upload_rewrite.empty() ? upload_rewrite : call.upload_rewrite;
    snapshot_id = call.snapshot_id ? call.snapshot_id : snapshot_id;
    profiles.insert(profiles.end(), call.profiles.begin(), call.profiles.end());
    passes.insert(passes.end(), call.passes.begin(), call.passes.end());
    view_decisions.insert(view_decisions.end(), call.view_decisions.begin(), call.view_decisions.end());
    for (const auto& [name, counter] : kClientCounters) {
        this->*counter += call.*counter;
    }
    const auto& reflection = *proto::ExecutionStatistics::GetReflection();
    for (const auto* field : ListExecutionCounters()) {
        reflection.SetUInt64(&execution, field,
                             reflection.GetUInt64(execution, field) + reflection.GetUInt64(call.execution, field));
    }
}

std::vector<std::pair<std::string, uint64_t>> QueryStatistics::ListCounters() const {
    std::vector<std::pair<std::string, uint64_t>> counters;
    counters.reserve(kClientCounters.size());
    for (const auto& [name, counter] : kClientCounters) {
        counters.emplace_back(name, this->*counter);
    }
    for (const auto* field : ListExecutionCounters()) {
        counters.emplace_back(field->name(), proto::ExecutionStatistics::GetReflection()->GetUInt64(execution, field));
    }
    return counters;
}

}  // namespace splitplan
