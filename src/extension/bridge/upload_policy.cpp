#include "extension/bridge/upload_policy.hpp"

#include <absl/strings/match.h>
#include <absl/strings/str_join.h>
#include <duckdb/main/client_context.hpp>
#include <duckdb/parser/keyword_helper.hpp>

#include <algorithm>

#include "base/error.hpp"
#include "extension/settings.hpp"
#include "placement/enum_labels.hpp"
#include "placement/folded_labels.hpp"

namespace splitplan {
namespace {

void RejectUploadedValues(const RemoteFragment& fragment) {
    std::vector<std::string> names;
    for (const auto& columns : fragment.uploads) {
        for (const auto& column : columns) {
            if (column.exposure == ColumnExposure::kComputed || column.is_stored) {
                names.push_back(column.name);
            }
        }
    }
    if (!names.empty()) {
        throw Error(ErrorCode::kUploadPolicyViolation,
                    "the cluster needs the values of the local columns {}, which splitplan_upload_policy='keys_only' "
                    "forbids; compute on them in a separate local query, or RESET splitplan_upload_policy",
                    absl::StrJoin(names, ", "));
    }
}

/// Allows a type whose labels are all literals of `statement`, as in `remote_column::ENUM('low', 'high')`.
void RejectLabelReaders(const RemoteFragment& fragment, const std::string& statement) {
    auto readers = ListLabelReaders(*fragment.plan);
    std::erase_if(readers, [&](const LabelReader& reader) {
        return std::ranges::all_of(GetLabels(reader.type), [&](const duckdb::string_t& label) {
            return absl::StrContains(statement, duckdb::KeywordHelper::WriteQuoted(label.GetString()));
        });
    });
    if (!readers.empty()) {
        throw Error(ErrorCode::kUploadPolicyViolation,
                    "the cluster needs {}, which splitplan_upload_policy='keys_only' forbids; apply the cast or "
                    "function in a separate local query, or RESET splitplan_upload_policy",
                    DescribeLabelReaders(readers, " and "));
    }
}

/// Folding can transform labels arbitrarily, so this allows only the strings that occur in the text of `statement`.
void RejectFoldedLabels(const RemoteFragment& fragment, const std::string& statement) {
    for (const auto& text : ListFoldedLabels(*fragment.plan, fragment.possible_labels)) {
        if (!absl::StrContains(statement, duckdb::KeywordHelper::EscapeQuotes(text, '\''))) {
            throw Error(ErrorCode::kUploadPolicyViolation,
                        "the cluster needs the constant {}, which can derive from the labels of a local ENUM and which "
                        "splitplan_upload_policy='keys_only' forbids; select it from a local subquery, write it as a "
                        "literal, or RESET splitplan_upload_policy",
                        duckdb::KeywordHelper::WriteQuoted(text));
        }
    }
}

}  // namespace

void CheckUploadPolicy(duckdb::ClientContext& context, const RemoteFragment& fragment) {
    if (GetUploadPolicy(context) == UploadPolicy::kKeysOnly) {
        RejectUploadedValues(fragment);
        RejectLabelReaders(fragment, context.GetCurrentQuery());
        RejectFoldedLabels(fragment, context.GetCurrentQuery());
    }
}

}  // namespace splitplan
