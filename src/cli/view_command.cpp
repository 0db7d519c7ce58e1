#include <absl/time/time.h>
#include <nlohmann/json.hpp>

#include "cli/client_flags.hpp"
#include "cli/commands.hpp"
#include "ingest/view_creation.hpp"
#include "proto/view.grpc.pb.h"
#include "proto/view_advice.grpc.pb.h"

namespace splitplan {
namespace {

using ViewStub = proto::ViewService::Stub;
using Clock = std::chrono::steady_clock;

constexpr std::chrono::seconds kProgressInterval(2);

struct ViewArguments {
    ClientOptions client;
    std::string name;
    std::string query;
    double budget_percent = 5;
    bool applies_proposals = false;
};

nlohmann::ordered_json FormatView(const proto::ViewDescription& view) {
    return {{"name", view.name()},
            {"table_name", view.table_name()},
            {"query", view.query()},
            {"origin", view.is_automatic() ? "automatic" : "manual"},
            {"snapshot_id", view.snapshot_id()},
            {"row_count", view.row_count()},
            {"byte_count", view.byte_count()},
            {"segment_count", view.segment_count()},
            {"part_count", view.part_count()},
            {"covered_row_count", view.covered_row_count()},
            {"table_row_count", view.table_row_count()}};
}

nlohmann::ordered_json FormatViews(const proto::ListViewsResponse& response) {
    auto views = nlohmann::ordered_json::array();
    for (const auto& view : response.views()) {
        views.emplace_back(FormatView(view))["table_byte_count"] = view.table_byte_count();
        views.back()["query_count"] = view.query_count();
        views.back()["last_used_at"] = nullptr;
        if (view.query_count() > 0) {
            views.back()["last_used_at"] = absl::FormatTime(
                "%Y-%m-%dT%H:%M:%SZ", absl::FromUnixMicros(view.last_use_time_microseconds()), absl::UTCTimeZone());
        }
        views.back()["upkeep_read_row_count"] = view.upkeep_read_row_count();
        views.back()["upkeep_written_byte_count"] = view.upkeep_written_byte_count();
        views.back()["object_keys"] = view.object_keys();
        if (view.has_indexed_column_name()) {
            views.back()["indexed_column_name"] = view.indexed_column_name();
        }
        if (view.has_unusable_reason()) {
            views.back()["unusable_reason"] = view.unusable_reason();
        }
    }
    return views;
}

/// Reports progress on standard error.
proto::ViewDescription CreateView(ClusterConnection& connection, const std::string& name, const std::string& query) {
    proto::CreateViewRequest request;
    request.set_name(name);
    request.set_query(query);
    auto report_time = Clock::now() + kProgressInterval;
    const auto report_progress = [&](const proto::ViewDescription& view) {
        if (Clock::now() >= report_time) {
            std::cerr << std::format("{}: {} of {} rows covered by {} segments\n", name, view.covered_row_count(),
                                     view.table_row_count(), view.segment_count());
            report_time = Clock::now() + kProgressInterval;
        }
    };
    return CreateAndBuildView(connection, request, {.report_progress = report_progress});
}

void RunSuggest(const ViewArguments& arguments) {
    proto::SuggestViewsRequest request;
    request.set_budget_percent(arguments.budget_percent);
    CommandConnection connection(arguments.client);
    proto::SuggestViewsResponse response;
    CallWithRetries(
        [&] { response = CallCoordinator(connection, &proto::ViewAdviceService::Stub::SuggestViews, request); });
    auto proposals = nlohmann::ordered_json::array();
    for (const proto::ViewProposal& proposal : response.proposals()) {
        proposals.push_back({{"name", proposal.name()},
                             {"table_name", proposal.table_name()},
                             {"query", proposal.query()},
                             {"estimated_row_count", proposal.estimated_row_count()},
                             {"estimated_byte_count", proposal.estimated_byte_count()},
                             {"table_byte_count", proposal.table_byte_count()},
                             {"scan_count", proposal.scan_count()},
                             {"estimated_saving_percent", proposal.estimated_saving_percent()}});
    }
    if (arguments.applies_proposals) {
        // A coarser view is built from a finer one that exists.
        std::vector views(response.proposals().begin(), response.proposals().end());
        std::ranges::stable_sort(views, std::greater(), &proto::ViewProposal::estimated_row_count);
        for (const proto::ViewProposal& view : views) {
            CreateView(connection, view.name(), view.query());
        }
    }
    std::cout << proposals << '\n';
}

void RunDrop(const ViewArguments& arguments) {
    CommandConnection connection(arguments.client);
    std::cout << nlohmann::json{{"snapshot_id", DropNamedView(connection, arguments.name)}} << '\n';
}

}  // namespace

void AddViewCommand(CLI::App& app) {
    const auto arguments = std::make_shared<ViewArguments>();
    auto& view = *app.add_subcommand("materialized-view", "Manage the materialized views that speed up queries")
                      ->require_subcommand(1);
    auto& create = *view.add_subcommand("create", "Create a view, and wait until it covers the table's current rows");
    auto& drop = *view.add_subcommand("drop", "Drop a view; retained snapshots keep it");
    for (auto* command : {&create, &drop}) {
        command->add_option("NAME", arguments->name, "View name")->required();
        AddClientFlags(*command, arguments->client);
    }
    create.add_option("--query", arguments->query, "A SELECT statement over one table")->type_name("SQL")->required();
    create.callback([arguments] {
        CommandConnection connection(arguments->client);
        std::cout << FormatView(CreateView(connection, arguments->name, arguments->query)) << '\n';
    });
    drop.callback([arguments] { RunDrop(*arguments); });
    auto& suggest = *view.add_subcommand("suggest", "Propose views for the recurring queries");
    AddClientFlags(suggest, arguments->client);
    suggest.add_flag("--apply", arguments->applies_proposals, "Create the proposed views");
    suggest
        .add_option("--budget-percent", arguments->budget_percent,
                    "The size of all views of a table, relative to the table")
        ->capture_default_str();
    suggest.callback([arguments] { RunSuggest(*arguments); });
    const auto [list, listing] =
        AddRequestCommand(view, "list", "List the views with their origin, size, coverage, use and upkeep",
                          &ViewStub::ListViews, FormatViews);
    list->add_flag_callback(
        "--files", [listing] { listing->set_includes_object_keys(true); },
        "Fill object_keys with the keys of each view's segments");
}

}  // namespace splitplan
