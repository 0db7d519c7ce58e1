#include "extension/bridge/upload_policy.hpp"

#include <absl/strings/str_join.h>

#include "base/error.hpp"
#include "extension/settings.hpp"

namespace splitplan {

void CheckUploadPolicy(duckdb::ClientContext& context, const RemoteFragment& fragment) {
    std::vector<std::string> names;
    for (const auto& columns : fragment.uploads) {
        for (const auto& column : columns) {
            if (column.exposure == ColumnExposure::kComputed) {
                names.push_back(column.name);
            }
        }
    }
    if (!names.empty() && GetUploadPolicy(context) == UploadPolicy::kKeysOnly) {
        throw Error(ErrorCode::kUploadPolicyViolation,
                    "the cluster needs the values of the local columns {}, which splitplan_upload_policy='keys_only' "
                    "forbids; compute on them in a separate local query, or RESET splitplan_upload_policy",
                    absl::StrJoin(names, ", "));
    }
}

}  // namespace splitplan
