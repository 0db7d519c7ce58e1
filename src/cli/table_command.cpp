#include <iostream>
#include <nlohmann/json.hpp>

#include "base/digest.hpp"
#include "base/shutdown_signal.hpp"
#include "base/thread.hpp"
#include "cli/client_flags.hpp"
#include "cli/command_line.hpp"
#include "cli/commands.hpp"
#include "ingest/table_definition.hpp"
#include "ingest/write_client.hpp"

namespace splitplan {
namespace {

struct TableArguments {
    ClientOptions client;
    std::string table_name;
    std::string column_name;
    std::string type_name;
    std::vector<std::string> cluster_column_names;
    uint64_t snapshot_id = 0;
    std::optional<std::string> batch_id;
};

void ExitOnShutdownSignal(const std::string& retry_advice) {
    WaitForShutdownSignal();
    std::cerr << Error(ErrorCode::kCancelled, "the command was interrupted; {}", retry_advice).what() << '\n';
    std::_Exit(EXIT_FAILURE);
}

template <typename Method, typename Request>
void CommitTableChange(const TableArguments& arguments, Method method, Request request) {
    request.set_table_name(arguments.table_name);
    request.set_batch_id(arguments.batch_id.value_or(GenerateRandomId()));
    const std::string retry_advice =
        std::format("the change can have been committed, so repeat it only with --batch-id {}", request.batch_id());
    BlockShutdownSignals();
    StartThread(ExitOnShutdownSignal, retry_advice).detach();
    try {
        CommandConnection connection(arguments.client);
        const uint64_t snapshot_id = CallWithLease(connection, method, request).snapshot_id();
        PrintCommitResult(std::format(R"({{"snapshot_id": {}}})", snapshot_id), request.batch_id());
    } catch (const Error& error) {
        if (error.IsRetryable()) {
            throw Error(error.GetCode(), "{}; {}", error.GetMessage(), retry_advice);
        }
        throw;
    }
}

void RunAddColumn(const TableArguments& arguments) {
    IngestSession session({});
    const auto type = ParseTypeName(session, arguments.type_name);
    RequireStorableType(arguments.column_name, type);
    proto::AddColumnRequest request;
    request.mutable_column()->set_name(arguments.column_name);
    request.mutable_column()->set_type(type.ToString());
    CommitTableChange(arguments, &WriteStub::AddColumn, request);
}

nlohmann::ordered_json FormatSize(const proto::LayoutSize& size) {
    return {{"row_count", size.row_count()},
            {"deleted_row_count", size.deleted_row_count()},
            {"byte_count", size.byte_count()},
            {"segment_count", size.segment_count()},
            {"run_count", size.run_count()},
            {"unsorted_segment_count", size.unsorted_segment_count()},
            {"backlog_byte_count", size.backlog_byte_count()}};
}

std::string FormatDescription(const proto::DescribeTableResponse& response) {
    const proto::TableSchema& table = response.table();
    nlohmann::ordered_json description{{"name", table.name()}, {"snapshot_id", response.snapshot_id()}};
    for (const auto& column : table.columns()) {
        description["columns"][column.name()] = column.type();
    }
    description["partition_by"] = table.partition_by();
    description["cluster_by"] = nlohmann::ordered_json::array();
    for (const uint32_t column_id : table.cluster_column_ids()) {
        description["cluster_by"].push_back(
            std::ranges::find(table.columns(), column_id, &proto::ColumnSchema::column_id)->name());
    }
    description.update(FormatSize(response.size()));
    auto& partitions = description["partitions"] = nlohmann::ordered_json::array();
    for (const auto& partition : response.partitions()) {
        partitions.push_back({{"value", partition.partition_value()}});
        partitions.back().update(FormatSize(partition.size()));
    }
    return description.dump(2);
}

}  // namespace

void AddTableCommand(CLI::App& app) {
    const auto arguments = std::make_shared<TableArguments>();
    auto& table = *app.add_subcommand("table", "Describe, change, drop or roll back a table")->require_subcommand(1);
    auto& add_column = *table.add_subcommand("add-column", "Add a column, which is NULL in existing rows");
    auto& drop = *table.add_subcommand("drop", "Drop a table; retained snapshots keep it");
    auto& rollback = *table.add_subcommand("rollback", "Return a table to its state in a snapshot, as a new commit");
    auto& cluster_by =
        *table.add_subcommand("cluster-by", "Change the cluster key; compaction sorts the existing rows");
    const auto [describe, describe_request] =
        AddRequestCommand(table, "describe", "Print the layout, size and compaction backlog", &WriteStub::DescribeTable,
                          FormatDescription);
    describe->add_option("TABLE", *describe_request->mutable_table_name(), "Table name")->required();
    for (auto* command : {&add_column, &drop, &rollback, &cluster_by}) {
        command->add_option("TABLE", arguments->table_name, "Table name")->required();
        command->add_option_function<std::string>(
            "--batch-id", [arguments](const std::string& batch_id) { arguments->batch_id = batch_id; },
            "Makes a repeated command take effect once (default: random)");
        AddClientFlags(*command, arguments->client);
    }
    add_column.add_option("COLUMN", arguments->column_name, "Column name")->required();
    add_column.add_option("TYPE", arguments->type_name, "DuckDB type")->required();
    rollback.add_option("--snapshot", arguments->snapshot_id, "A snapshot_id from splitplan_snapshots()")->required();
    rollback.callback([arguments] {
        proto::RollBackTableRequest request;
        request.set_snapshot_id(arguments->snapshot_id);
        CommitTableChange(*arguments, &WriteStub::RollBackTable, request);
    });
    auto* columns =
        AddColumnListOption(cluster_by, "COLUMNS", arguments->cluster_column_names, "Comma-separated columns");
    const auto* none = cluster_by.add_flag("--none", "Remove the cluster key")->excludes(columns);
    cluster_by.callback([arguments, none] {
        const auto& names = arguments->cluster_column_names;
        if (names.empty() && none->empty()) {
            throw Error(ErrorCode::kInvalidArgument, "COLUMNS is missing; name the key's columns, or pass --none");
        }
        proto::SetClusterKeyRequest request;
        request.mutable_column_names()->Assign(names.begin(), names.end());
        CommitTableChange(*arguments, &WriteStub::SetClusterKey, request);
    });
    add_column.callback([arguments] { RunAddColumn(*arguments); });
    drop.callback([arguments] { CommitTableChange(*arguments, &WriteStub::DropTable, proto::DropTableRequest()); });
}

}  // namespace splitplan
