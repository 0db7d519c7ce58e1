#include "extension/bridge/explain_analyze.hpp"

#include <absl/strings/str_replace.h>
#include <duckdb/main/client_context.hpp>
#include <duckdb/main/client_context_state.hpp>
#include <duckdb/main/query_profiler.hpp>

#include "extension/profile_tree.hpp"

namespace splitplan {
namespace {

using duckdb::ProfilingNode;
using NodePointer = duckdb::unique_ptr<ProfilingNode>;

/// DuckDB's profiler keeps references to the nodes that were removed from its tree.
struct ReplacedNodes final : duckdb::ClientContextState {
    void QueryBegin(duckdb::ClientContext& context) override { nodes_by_parent.clear(); }

    std::map<const ProfilingNode*, duckdb::vector<NodePointer>> nodes_by_parent;
};

ProfilingNode& AddChild(ProfilingNode& parent, const duckdb::ProfilingInfo& info) {
    ProfilingNode& child = *parent.AddChild(duckdb::make_uniq<ProfilingNode>());
    child.depth = parent.depth + 1;
    child.GetProfilingInfo() = info;
    return child;
}

void CopySubtree(const ProfilingNode& source, ProfilingNode& parent) {
    ProfilingNode& copy = AddChild(parent, source.GetProfilingInfo());
    for (const auto& child : source.children) {
        CopySubtree(*child, copy);
    }
}

ProfilingNode& AddRemoteNode(ProfilingNode& parent, const std::string& name) {
    using enum duckdb::MetricsType;
    ProfilingNode& child =
        AddChild(parent, duckdb::ProfilingInfo(parent.GetProfilingInfo().settings, parent.depth + 1));
    duckdb::ProfilingInfo& info = child.GetProfilingInfo();
    info.metrics[OPERATOR_NAME] = name;
    info.metrics[OPERATOR_TYPE] =
        duckdb::Value::UTINYINT(static_cast<uint8_t>(duckdb::PhysicalOperatorType::EXTENSION));
    info.extra_info["Operator"] = name;
    info.extra_info["Site"] = "REMOTE";
    return child;
}

void AddProfile(const proto::QueryProfile& profile, ProfilingNode& download) {
    using enum duckdb::MetricsType;
    ProfilingNode& root = AddRemoteNode(download, "CRITICAL_PATH");
    for (const auto& [name, microseconds] : ListCriticalPath(profile.critical_path())) {
        root.GetProfilingInfo().extra_info[name] = FormatMicroseconds(microseconds);
    }
    std::vector<ProfilingNode*> ancestors = {&root};
    for (const ProfileNode& node : BuildProfileTree(profile)) {
        ancestors.resize(std::min<size_t>(ancestors.size(), node.depth + 1));
        duckdb::ProfilingInfo& info =
            ancestors.emplace_back(&AddRemoteNode(*ancestors.back(), node.name))->GetProfilingInfo();
        info.extra_info["CPU"] = FormatMicroseconds(node.cpu_microseconds);
        info.extra_info["Bytes"] = std::to_string(node.byte_count);
        info.extra_info["Details"] = absl::StrReplaceAll(node.details, {{"; ", "\n"}});
        info.metrics[OPERATOR_CARDINALITY] = duckdb::Value::UBIGINT(node.row_count);
        info.metrics[RESULT_SET_SIZE] = duckdb::Value::UBIGINT(node.byte_count);
    }
    // DuckDB would add the timings to the client's CPU time.
    const std::function<void(ProfilingNode&)> hide_timings = [&](ProfilingNode& node) {
        node.GetProfilingInfo().settings.erase(OPERATOR_TIMING);
        std::ranges::for_each(node.children, [&](auto& child) { hide_timings(*child); });
    };
    hide_timings(root);
    root.GetProfilingInfo().settings.erase(OPERATOR_CARDINALITY);
}

}  // namespace

void ShowRemoteProfiles(duckdb::ClientContext& context, const duckdb::PhysicalOperator& download,
                        const std::vector<proto::QueryProfile>& profiles) {
    auto& profiler = duckdb::QueryProfiler::Get(context);
    if (profiles.empty()) {
        return;
    }
    const auto replaced = context.registered_state->GetOrCreate<ReplacedNodes>("splitplan_replaced_nodes");
    profiler.GetRootUnderLock([&](auto /*root*/) {
        const auto& nodes = profiler.GetTreeMap();
        if (!nodes.contains(download) || replaced->nodes_by_parent.contains(&nodes.at(download).get())) {
            return;
        }
        ProfilingNode& parent = nodes.at(download);
        replaced->nodes_by_parent[&parent] = std::exchange(parent.children, {});
        // The text format omits what exceeds its width, and the privacy of the uploads matters most.
        for (const duckdb::PhysicalOperator& upload : download.children) {
            CopySubtree(nodes.at(upload), parent);
        }
        for (const proto::QueryProfile& profile : profiles) {
            AddProfile(profile, parent);
        }
    });
}

}  // namespace splitplan
