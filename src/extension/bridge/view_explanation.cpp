#include "extension/bridge/view_explanation.hpp"

#include <duckdb/main/client_context.hpp>

#include "base/error.hpp"
#include "extension/bridge/explain.hpp"
#include "extension/bridge/upload_policy.hpp"
#include "extension/catalog/remote_transaction.hpp"
#include "extension/settings.hpp"
#include "placement/anonymous_plan.hpp"
#include "plan/plan_builder.hpp"
#include "plan/plan_leaves.hpp"
#include "proto/view.grpc.pb.h"

namespace splitplan {
namespace {

bool ScansTableWithViews(duckdb::LogicalOperator& plan, const proto::ListViewsResponse& listing) {
    return ContainsOperator(plan, [&](duckdb::LogicalOperator& node) {
        const auto* scan = dynamic_cast<LogicalRemoteScan*>(&node);
        return scan != nullptr &&
               std::ranges::count(listing.views(), scan->table.name(), &proto::ViewDescription::table_name) > 0;
    });
}

}  // namespace

std::string ExplainViews(duckdb::ClientContext& context, const RemoteFragment& fragment) {
    auto& catalog = RemoteCatalog::Get(context, fragment.catalog_name);
    RemoteSession& session = *catalog.GetSession();
    bool has_views = false;
    try {
        has_views = ScansTableWithViews(*fragment.plan,
                                        session.Call(&proto::ViewService::Stub::ListViews, {}, context.interrupted));
        if (!has_views || !AreViewsEnabled(context)) {
            return has_views ? "not used, because splitplan_use_materialized_views is false" : "";
        }
        CheckUploadPolicy(context, fragment);
        if (!fragment.possible_labels.empty()) {
            return "unknown, because the plan can hold labels of a local ENUM";
        }
        proto::StartQuery request;
        *request.mutable_session() = session.DescribeClient();
        *request.mutable_snapshot() = RemoteTransaction::Get(context, catalog).GetSnapshotSelector(context);
        *request.mutable_settings() = fragment.settings;
        fragment.plan->ResolveOperatorTypes();
        request.set_plan(SerializeAnonymousPlan(*fragment.plan, [] { return LabelSet(); }));
        for (const uint32_t input_id : ListInputIds(*fragment.plan)) {
            request.add_uploads()->set_input_id(input_id);
        }
        const auto response = session.Call(&proto::QueryService::Stub::ExplainViews, request, context.interrupted);
        return DescribeViewDecisions({response.view_decisions().begin(), response.view_decisions().end()});
    } catch (const Error& error) {  // The rest of EXPLAIN needs no cluster, and an older one has no views.
        return has_views ? std::format("unknown, because of the error {}", error.GetCodeName()) : "";
    }
}

}  // namespace splitplan
