#include <iostream>

#include "base/digest.hpp"
#include "cli/client_flags.hpp"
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
    uint64_t snapshot_id = 0;
};

template <typename Method, typename Request>
void CommitTableChange(const TableArguments& arguments, Method method, Request request) {
    request.set_table_name(arguments.table_name);
    request.set_batch_id(GenerateRandomId());
    ClusterConnection connection(arguments.client);
    std::cout << std::format(R"({{"snapshot_id": {}}})", CallCoordinator(connection, method, request).snapshot_id())
              << '\n';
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

}  // namespace

void AddTableCommand(CLI::App& app) {
    const auto arguments = std::make_shared<TableArguments>();
    auto& table = *app.add_subcommand("table", "Change, drop or roll back a table")->require_subcommand(1);
    auto& add_column = *table.add_subcommand("add-column", "Add a column, which is NULL in existing rows");
    auto& drop = *table.add_subcommand("drop", "Drop a table; retained snapshots keep it");
    auto& rollback = *table.add_subcommand("rollback", "Return a table to its state in a snapshot, as a new commit");
    for (auto* command : {&add_column, &drop, &rollback}) {
        command->add_option("TABLE", arguments->table_name, "Table name")->required();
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
    add_column.callback([arguments] { RunAddColumn(*arguments); });
    drop.callback([arguments] { CommitTableChange(*arguments, &WriteStub::DropTable, proto::DropTableRequest()); });
}

}  // namespace splitplan
