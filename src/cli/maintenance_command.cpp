#include <absl/strings/str_join.h>

#include <nlohmann/json.hpp>

#include "cli/client_flags.hpp"
#include "cli/commands.hpp"
#include "ingest/write_client.hpp"

namespace splitplan {
namespace {

nlohmann::ordered_json FormatCompaction(const proto::CompactResponse& response) {
    return {{"snapshot_id", response.snapshot_id()},
            {"removed_segment_count", response.removed_segment_count()},
            {"added_segment_count", response.added_segment_count()}};
}

nlohmann::ordered_json FormatCollection(const proto::CollectGarbageResponse& response) {
    return {{"horizon_snapshot_id", response.horizon_snapshot_id()},
            {"deleted_object_count", response.deleted_object_count()},
            {"undeleted_object_count", response.undeleted_object_count()}};
}

nlohmann::ordered_json FormatPins(const proto::ListPinsResponse& response) {
    auto pins = nlohmann::ordered_json::array();
    for (const auto& pin : response.pins()) {
        pins.push_back({{"snapshot_id", pin.snapshot_id()}, {"holder", pin.holder()}});
    }
    return pins;
}

std::string FormatFiles(const proto::ListFilesResponse& response) {
    std::vector<std::string> lines(response.urls().begin(), response.urls().end());
    for (size_t file_index = 0; const auto& rows : response.deleted_rows()) {
        auto ranges = nlohmann::ordered_json::array();
        for (int index = 0; index + 1 < rows.range_bounds_size(); index += 2) {
            ranges.push_back({rows.range_bounds(index), rows.range_bounds(index + 1)});
        }
        std::string& line = lines.at(file_index++);
        line = nlohmann::ordered_json{{"url", line}, {"deleted_rows", ranges}}.dump();
    }
    return absl::StrJoin(lines, "\n");
}

}  // namespace

void AddMaintenanceCommands(CLI::App& app) {
    const auto [compact, compaction] = AddRequestCommand(app, "compact", "Merge the small segments of a table now",
                                                         &WriteStub::Compact, FormatCompaction);
    compact->add_option("TABLE", *compaction->mutable_table_name(), "Table name")->required();

    const auto [collect, collection] =
        AddRequestCommand(app, "gc", "Expire old snapshots and delete unreferenced objects now",
                          &WriteStub::CollectGarbage, FormatCollection);
    collect
        ->add_option_function<uint32_t>(
            "--retention", [collection](uint32_t seconds) { collection->set_retention_seconds(seconds); },
            "Seconds of history to keep (default: the coordinator's setting)")
        ->type_name("SECONDS");
    collect
        ->add_option_function<uint32_t>(
            "--batch-id-retention",
            [collection](uint32_t seconds) { collection->set_batch_id_retention_seconds(seconds); },
            "Seconds to keep batch ids (default: 7 days). A repeated load whose batch id has expired is refused")
        ->type_name("SECONDS");

    AddRequestCommand(app, "pins", "List the pinned snapshots and their holders", &WriteStub::ListPins, FormatPins);

    const auto [files, listing] =
        AddRequestCommand(app, "files", "List the Parquet objects of a table", &WriteStub::ListFiles, FormatFiles);
    files->add_option("TABLE", *listing->mutable_table_name(), "Table name")->required();
    files->add_option_function<uint64_t>(
        "--snapshot", [listing](uint64_t snapshot_id) { listing->set_snapshot_id(snapshot_id); },
        "Snapshot id (default: the latest)");
    files->add_flag_callback(
        "--deleted-rows", [listing] { listing->set_lists_deleted_rows(true); },
        "Print JSON lines with the deleted rows of each file, instead of storing copies without those rows");
}

}  // namespace splitplan
