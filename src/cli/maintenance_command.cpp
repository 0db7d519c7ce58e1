#include <nlohmann/json.hpp>

#include <format>
#include <iostream>

#include "cli/client_flags.hpp"
#include "cli/commands.hpp"
#include "ingest/write_client.hpp"

namespace splitplan {
namespace {

/// Adds a subcommand that sends one request and prints the response. Returns it with the request, for its options.
template <typename Request, typename Method, typename FormatResponse>
std::pair<CLI::App*, Request*> AddRequestCommand(CLI::App& app, const std::string& name, const std::string& description,
                                                 Method method, FormatResponse format_response) {
    const auto client = std::make_shared<ClientOptions>();
    const auto request = std::make_shared<Request>();
    auto* command = app.add_subcommand(name, description);
    AddClientFlags(*command, *client);
    command->callback([=] {
        ClusterConnection connection(*client);
        std::cout << format_response(CallWriteService(connection, method, *request)) << '\n';
    });
    return {command, request.get()};
}

nlohmann::ordered_json FormatCompaction(const proto::CompactResponse& response) {
    return {{"snapshot_id", response.snapshot_id()},
            {"removed_segment_count", response.removed_segment_count()},
            {"added_segment_count", response.added_segment_count()}};
}

nlohmann::ordered_json FormatCollection(const proto::CollectGarbageResponse& response) {
    return {{"horizon_snapshot_id", response.horizon_snapshot_id()},
            {"deleted_object_count", response.deleted_object_count()}};
}

nlohmann::ordered_json FormatPins(const proto::ListPinsResponse& response) {
    auto pins = nlohmann::ordered_json::array();
    for (const auto& pin : response.pins()) {
        pins.push_back({{"snapshot_id", pin.snapshot_id()}, {"holder", pin.holder()}});
    }
    return pins;
}

}  // namespace

void AddMaintenanceCommands(CLI::App& app) {
    const auto [compact, compaction] = AddRequestCommand<proto::CompactRequest>(
        app, "compact", "Merge the small segments of a table now", &WriteStub::Compact, FormatCompaction);
    compact->add_option("TABLE", *compaction->mutable_table_name(), "Table name")->required();

    const auto [collect, collection] = AddRequestCommand<proto::CollectGarbageRequest>(
        app, "gc", "Expire old snapshots and delete unreferenced objects now", &WriteStub::CollectGarbage,
        FormatCollection);
    collect
        ->add_option_function<uint32_t>(
            "--retention", [collection](uint32_t seconds) { collection->set_retention_seconds(seconds); },
            "Seconds of history to keep (default: the coordinator's setting)")
        ->type_name("SECONDS");

    AddRequestCommand<proto::ListPinsRequest>(app, "pins", "List the pinned snapshots and their holders",
                                              &WriteStub::ListPins, FormatPins);
}

}  // namespace splitplan
