#include "views/advice/view_advice_service.hpp"

#include <absl/time/clock.h>

#include "rpc/status.hpp"
#include "storage/view_change.hpp"
#include "views/advice/table_advisor.hpp"

namespace splitplan {
namespace {

void AddProposals(Database& database, const RewriteClient& rewrites, const Snapshot& head,
                  const proto::TableState& table, std::vector<proto::ShapeTotal> shapes, double budget_percent,
                  proto::SuggestViewsResponse& response) {
    TableAdvisor table_advisor(database, head, table);
    const views::TableStatistics& statistics = table_advisor.GetStatistics();
    const views::TableWorkload workload{
        .table = statistics,
        .scans = views::ListScanGroups(std::move(shapes), statistics, absl::ToUnixMicros(absl::Now()))};
    const std::vector<views::ViewCandidate> existing_views = table_advisor.DescribeViews(table);
    const auto manual_view_count = std::ranges::count(table.views(), false, &proto::ViewState::is_automatic);
    views::SelectionPolicy policy{.budget_bytes = statistics.byte_count * budget_percent / 100,
                                  .max_view_count = kMaxManualViewCount - static_cast<size_t>(manual_view_count),
                                  .requires_payback = false};
    for (const views::ViewCandidate& view : existing_views) {
        policy.budget_bytes -= view.is_key_index ? 0 : view.byte_count;
    }
    const views::ViewAdvisor advisor(workload, existing_views, policy);
    const auto selection = table_advisor.SelectViews(rewrites, table, workload, advisor, /*verifies_sizes=*/true);
    for (const views::SelectedView& view : selection.added_views) {
        proto::ViewProposal& proposal = *response.add_proposals();
        proposal.set_name(MakeViewName("", view.candidate));
        proposal.set_table_name(table.schema().name());
        proposal.set_query(view.candidate.query);
        proposal.set_estimated_row_count(std::llround(view.candidate.row_fraction * statistics.row_count));
        proposal.set_estimated_byte_count(std::llround(view.candidate.byte_count));
        proposal.set_table_byte_count(std::llround(statistics.byte_count));
        proposal.set_scan_count(std::llround(view.scan_count));
        proposal.set_estimated_saving_percent(100 * view.saving_fraction);
    }
}

}  // namespace

grpc::Status ViewAdviceService::SuggestViews(grpc::ServerContext* context, const proto::SuggestViewsRequest* request,
                                             proto::SuggestViewsResponse* response) {
    return HandleCall([&] {
        const Principal principal = tokens_.AuthenticateUser(*context);
        principal.RequireRole(Role::kAdmin);
        if (std::isnan(request->budget_percent()) || request->budget_percent() <= 0) {
            throw Error(ErrorCode::kInvalidArgument, "budget_percent={} must be positive", request->budget_percent());
        }
        const auto head = database_.PinHead();
        const RewriteClient rewrites(workers_, context);
        const ShapesByTableId shapes_by_table_id = GroupShapesByTable(history_.CollectTotals());
        for (const proto::TableState& table : head->GetManifest().tables()) {
            std::vector<proto::ShapeTotal> shapes = ListTableShapes(shapes_by_table_id, table);
            if (!shapes.empty() && table.root().row_count() > 0 && principal.HasTableGrant(table.schema().name())) {
                AddProposals(database_, rewrites, *head, table, std::move(shapes), request->budget_percent(),
                             *response);
            }
        }
    });
}

}  // namespace splitplan
