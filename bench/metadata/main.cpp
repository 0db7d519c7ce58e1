// Runs one benchmark and prints its measurements as JSON.
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <iostream>

#include "base/json_file.hpp"
#include "benchmarks.hpp"

int main(int argc, char** argv) try {
    using namespace splitplan;
    CLI::App app;
    app.require_subcommand(1);
    const auto* config_path = app.add_option("--config", "A coordinator's configuration file")->required();
    auto* build = app.add_subcommand("build");
    const auto* segment_count = build->add_option("--segments")->required();
    const auto* commit_count = build->add_option("--commits")->required();
    auto* tree = app.add_subcommand("tree");
    const auto* tree_segment_count = tree->add_option("--segments")->required();
    const auto* measure = app.add_subcommand("measure");
    const auto* maintain = app.add_subcommand("maintain");
    auto* pins = app.add_subcommand("pins");
    const auto* thread_count = pins->add_option("--threads")->required();
    const auto* write = pins->add_flag("--write");
    const auto* batched = pins->add_flag("--batched");
    const auto* node_count = app.add_option("--nodes", "The number of simulated nodes");
    const auto* registration = app.add_subcommand("registration");
    const auto* reads = app.add_subcommand("reads");
    const auto* commits = app.add_subcommand("commits");
    CLI11_PARSE(app, argc, argv);

    spdlog::set_level(spdlog::level::err);
    const auto config = ReadJsonFile<proto::NodeConfig>(config_path->as<std::string>());
    ChannelPool channels(config.security());
    const auto object_store = CreateS3ObjectStore(config.object_store());
    Database database(config.catalog(), channels, *object_store, "benchmark");
    if (*build) {
        std::cout << BuildTable(database, segment_count->as<uint64_t>(), commit_count->as<uint64_t>());
    } else if (*tree) {
        std::cout << BuildTree(database, tree_segment_count->as<uint64_t>());
    } else if (*measure) {
        std::cout << MeasureTable(database);
    } else if (*maintain) {
        std::cout << MeasureMaintenance(database);
    } else if (*registration) {
        std::cout << MeasureRegistration(config, node_count->as<size_t>());
    } else if (*reads) {
        std::cout << MeasureColdReads(config, node_count->as<size_t>());
    } else if (*commits) {
        std::cout << MeasureCompetingCommits(config, node_count->as<size_t>());
    } else {
        std::cout << MeasurePins(database, *write ? PinMethod::kWrite : PinMethod::kRead, !batched->empty(),
                                 thread_count->as<size_t>());
    }
} catch (const std::exception& error) {
    std::cerr << error.what() << '\n';
    return 1;
}
