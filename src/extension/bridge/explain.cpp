#include "extension/bridge/explain.hpp"

#include <absl/strings/str_join.h>
#include <duckdb/common/render_tree.hpp>
#include <duckdb/main/query_profiler.hpp>
#include <duckdb/planner/operator/logical_explain.hpp>

#include <format>
#include <set>

#include "extension/bridge/bridge_upload.hpp"
#include "placement/enum_labels.hpp"
#include "placement/folded_labels.hpp"
#include "placement/remote_write.hpp"
#include "plan/plan_leaves.hpp"

namespace splitplan {
namespace {

using duckdb::PhysicalOperator;

constexpr const char* kSiteKey = "Site";
constexpr const char* kViewsKey = "Materialized Views";
/// EXPLAIN ANALYZE titles every operator of an extension EXTENSION, so the name is repeated under this key.
constexpr const char* kNameKey = "Operator";

std::string_view DescribeExposure(ColumnExposure exposure) {
    switch (exposure) {
        case ColumnExposure::kRanked:
            return "rank";
        case ColumnExposure::kJoinKey:
            return "join key";
        case ColumnExposure::kComputed:
            return "value";
        default:
            return "opaque id";
    }
}

/// Returns `parameters` preceded by `name` unless it is empty, and by `site` unless they name a site.
ExplainParameters AddHeading(const std::string& name, const std::string& site, const ExplainParameters& parameters) {
    ExplainParameters result;
    if (!name.empty()) {
        result[kNameKey] = name;
    }
    result[kSiteKey] = site;
    for (const auto& [key, value] : parameters) {
        if (key != kNameKey) {
            result[key] = value;
        }
    }
    return result;
}

ExplainParameters DescribeRemoteScan(const LogicalRemoteScan& scan) {
    ExplainParameters parameters;
    parameters["Table"] = scan.table.name();
    if (scan.at_snapshot_id) {
        parameters["Version"] = std::to_string(*scan.at_snapshot_id);
    }
    std::vector<std::string> names;
    for (const auto& column : scan.table.columns()) {
        if (std::ranges::count(scan.column_ids, column.column_id()) > 0) {
            names.push_back(column.name());
        }
    }
    parameters["Projections"] = absl::StrJoin(names, "\n");
    scan.SetParamsEstimatedCardinality(parameters);
    return parameters;
}

std::string DescribeSentLabels(const RemoteFragment& fragment) {
    const auto readers = ListLabelReaders(*fragment.plan);
    auto constants = ListFoldedLabels(*fragment.plan, fragment.possible_labels);
    for (const auto& reader : readers) {
        for (const auto& label : GetLabels(reader.type)) {
            constants.erase(label.GetString());
        }
    }
    const std::string description = DescribeLabelReaders(readers, "\n");
    return constants.empty() ? description
                             : std::format("{}{}{} constants that can derive from ENUM labels", description,
                                           readers.empty() ? "" : "\n", constants.size());
}

/// An operator that is only rendered.
class PhysicalDescription final : public PhysicalOperator {
public:
    PhysicalDescription(duckdb::PhysicalPlan& plan, std::string name, std::function<ExplainParameters()> describe)
        : PhysicalOperator(plan, duckdb::PhysicalOperatorType::EXTENSION, {}, 0),
          name_(std::move(name)),
          describe_(std::move(describe)) {}

    [[nodiscard]] std::string GetName() const override { return name_; }
    [[nodiscard]] ExplainParameters ParamsToString() const override { return describe_(); }

private:
    std::string name_;
    std::function<ExplainParameters()> describe_;
};

PhysicalOperator& DescribeLocalPlan(duckdb::PhysicalPlanGenerator& planner, const PhysicalOperator& plan) {
    auto& description = planner.Make<PhysicalDescription>(
        plan.GetName(), [&plan] { return AddHeading("", "LOCAL", plan.ParamsToString()); });
    for (const PhysicalOperator& child : plan.GetChildren()) {
        description.children.push_back(DescribeLocalPlan(planner, child));
    }
    return description;
}

/// Plans its child and yields a description of the physical plan.
class LogicalSiteAnnotation final : public duckdb::LogicalExtensionOperator {
public:
    [[nodiscard]] std::string GetName() const override { return "HYBRID_PLAN"; }
    [[nodiscard]] bool SupportSerialization() const override { return false; }
    duckdb::vector<duckdb::ColumnBinding> GetColumnBindings() override { return children[0]->GetColumnBindings(); }

    PhysicalOperator& CreatePlan(duckdb::ClientContext& context, duckdb::PhysicalPlanGenerator& planner) override {
        return DescribeLocalPlan(planner, planner.CreatePlan(*children[0]));
    }

protected:
    void ResolveTypes() override { types = children[0]->types; }
};

void CorrectOperatorProfiles(const duckdb::QueryProfiler::TreeMap& nodes, const PhysicalOperator& plan) {
    using enum duckdb::MetricsType;
    auto& profile = nodes.at(plan).get().GetProfilingInfo();
    if (const auto* upload = dynamic_cast<const PhysicalBridgeUpload*>(&plan)) {
        profile.metrics[OPERATOR_CARDINALITY] = duckdb::Value::UBIGINT(upload->GetRowCount());
        if (!upload->IsCached()) {
            return;
        }
        profile.extra_info["Input"] = "cached";
    } else {
        std::erase_if(profile.settings, [](auto metric) {
            return metric != OPERATOR_NAME && metric != OPERATOR_TYPE && metric != EXTRA_INFO;
        });
        // The estimate would appear where the other operators have their measured row count.
        ExplainParameters parameters;
        for (const auto& [key, value] : profile.extra_info) {
            if (key != duckdb::RenderTreeNode::ESTIMATED_CARDINALITY) {
                parameters[key] = value;
            }
        }
        profile.extra_info = std::move(parameters);
    }
    for (const PhysicalOperator& child : plan.GetChildren()) {
        CorrectOperatorProfiles(nodes, child);
    }
}

}  // namespace

std::string DescribeViewDecisions(const std::vector<proto::ViewDecision>& decisions) {
    std::set<std::string> lines;
    for (const proto::ViewDecision& decision : decisions) {
        lines.insert(std::format("{}: {}", decision.view_name(),
                                 decision.reason().empty() ? "used" : "not used, because " + decision.reason()));
    }
    return absl::StrJoin(lines, "\n");
}

ExplainParameters DescribeUpload(const std::vector<UploadColumn>& columns) {
    std::vector<std::string> lines;
    for (const auto& column : columns) {
        if (column.exposure != ColumnExposure::kNone) {
            lines.push_back(
                std::format("{} ({})", column.name, column.is_stored ? "stored" : DescribeExposure(column.exposure)));
        }
    }
    ExplainParameters parameters;
    parameters[kNameKey] = "BRIDGE_UPLOAD";
    parameters[kSiteKey] = "LOCAL to REMOTE";
    parameters["Columns"] = absl::StrJoin(lines, "\n");
    return parameters;
}

ExplainParameters DescribeDownload(const RemoteFragment& fragment) {
    ExplainParameters parameters;
    parameters[kNameKey] = "BRIDGE_DOWNLOAD";
    parameters[kSiteKey] = "REMOTE to LOCAL";
    parameters["Columns"] =
        absl::StrJoin(fragment.downloads, "\n", [](std::string* text, const DownloadColumn& column) {
            text->append(column.name).append(column.opaque_source || column.opaque_constant ? " (opaque id)" : "");
        });
    if (const std::string description = DescribeSentLabels(fragment); !description.empty()) {
        parameters["Labels Sent"] = description;
    }
    if (fragment.write) {
        const proto::WriteStatement& statement = fragment.write->statement;
        parameters["Remote Write"] = std::format("{} {}", proto::WriteStatement::Operation_Name(statement.operation()),
                                                 statement.table().name());
    }
    if (!fragment.local_reason.empty()) {
        parameters["Reason"] = fragment.local_reason;
    }
    if (!fragment.view_description.empty()) {
        parameters[kViewsKey] = fragment.view_description;
    }
    return parameters;
}

ExplainParameters DescribeStatistics(const QueryStatistics& statistics) {
    ExplainParameters parameters;
    parameters["snapshot_id"] = std::to_string(statistics.snapshot_id.value_or(0));
    parameters["upload_strategy"] = statistics.GetUploadStrategy();
    for (const auto& [name, count] : statistics.ListCounters()) {
        parameters[name] = std::to_string(count);
    }
    if (!statistics.view_decisions.empty()) {
        parameters[kViewsKey] = DescribeViewDecisions(statistics.view_decisions);
    }
    return parameters;
}

PhysicalOperator& DescribeRemotePlan(duckdb::PhysicalPlanGenerator& planner, const duckdb::LogicalOperator& remote_plan,
                                     const std::vector<PhysicalOperator*>& uploads) {
    if (const auto* input = dynamic_cast<const LogicalInput*>(&remote_plan)) {
        return *uploads[input->input_id];
    }
    auto& description = planner.Make<PhysicalDescription>(remote_plan.GetName(), [&remote_plan] {
        const auto* scan = dynamic_cast<const LogicalRemoteScan*>(&remote_plan);
        return AddHeading(remote_plan.GetName(), "REMOTE",
                          scan != nullptr ? DescribeRemoteScan(*scan) : remote_plan.ParamsToString());
    });
    for (const auto& child : remote_plan.children) {
        description.children.push_back(DescribeRemotePlan(planner, *child, uploads));
    }
    return description;
}

void CorrectProfile(duckdb::ClientContext& context, const PhysicalOperator& remote_description) {
    auto& profiler = duckdb::QueryProfiler::Get(context);
    profiler.GetRootUnderLock([&](auto /*root*/) {
        if (profiler.IsEnabled() && profiler.GetTreeMap().contains(remote_description)) {
            CorrectOperatorProfiles(profiler.GetTreeMap(), remote_description);
        }
    });
}

bool IsPlainExplain(const duckdb::LogicalOperator& plan) {
    return plan.type == duckdb::LogicalOperatorType::LOGICAL_EXPLAIN &&
           plan.Cast<duckdb::LogicalExplain>().explain_type == duckdb::ExplainType::EXPLAIN_STANDARD;
}

void AnnotateExplain(duckdb::LogicalOperator& plan) {
    if (IsPlainExplain(plan)) {
        auto annotation = duckdb::make_uniq<LogicalSiteAnnotation>();
        annotation->AddChild(std::move(plan.children[0]));
        plan.children[0] = std::move(annotation);
    }
}

}  // namespace splitplan
