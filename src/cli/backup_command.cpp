// `splitplan backup`.
#include <iostream>
#include <nlohmann/json.hpp>

#include "base/error.hpp"
#include "base/json_file.hpp"
#include "cli/commands.hpp"
#include "object_store/directory_object_store.hpp"
#include "rpc/address.hpp"
#include "storage/backup.hpp"

namespace splitplan {
namespace {

using Json = nlohmann::ordered_json;
using BackupAction = Json (*)(const CLI::App& command, ObjectStore& repository);

std::unique_ptr<ObjectStore> OpenRepository(const CLI::App& command) {
    if (command.count("--directory") > 0) {
        return CreateDirectoryObjectStore(command["--directory"]->as<std::string>());
    }
    if (command.count("--bucket-config") == 0) {
        throw Error(ErrorCode::kInvalidArgument, "name the backups' location with --directory or --bucket-config");
    }
    const auto config = ReadJsonFile<proto::ObjectStoreConfig>(command["--bucket-config"]->as<std::string>());
    std::ranges::for_each(config.endpoints(), RequireSecureUrl);
    return CreateS3ObjectStore(config);
}

proto::NodeConfig ReadNodeConfig(const CLI::App& command) {
    return ReadJsonFile<proto::NodeConfig>(command["--config"]->as<std::string>());
}

std::string SelectBackupId(const CLI::App& command, ObjectStore& repository) {
    if (command.count("--backup-id") > 0) {
        return command["--backup-id"]->as<std::string>();
    }
    const std::vector<std::string> backup_ids = ListBackupIds(repository);
    if (backup_ids.empty()) {
        throw Error(ErrorCode::kInvalidArgument, "the location holds no backup; check --directory or --bucket-config");
    }
    return backup_ids.back();
}

Json FormatResult(const BackupResult& result) {
    return {{"backup_id", result.backup_id},
            {"snapshot_id", result.snapshot_id},
            {"object_count", result.object_count},
            {"copied_object_count", result.copied_object_count},
            {"copied_bytes", result.copied_bytes}};
}

Json RunCreate(const CLI::App& command, ObjectStore& repository) {
    const proto::NodeConfig config = ReadNodeConfig(command);
    ChannelPool channels(config.security());
    const auto object_store = CreateS3ObjectStore(config.object_store());
    Database database(config.catalog(), channels, *object_store, "backup", {.retries_at_shutdown = true});
    const auto check = command.count("--verify-all") > 0 ? SharedObjectCheck::kContent : SharedObjectCheck::kExistence;
    return FormatResult(CreateBackup(database, repository, check));
}

Json RunBackupRestore(const CLI::App& command, ObjectStore& repository) {
    const proto::NodeConfig config = ReadNodeConfig(command);
    ChannelPool channels(config.security());
    Catalog catalog(config.catalog(), channels);
    return FormatResult(RestoreBackup(repository, SelectBackupId(command, repository), catalog,
                                      *CreateS3ObjectStore(config.object_store())));
}

Json RunVerify(const CLI::App& command, ObjectStore& repository) {
    return FormatResult(VerifyBackup(repository, SelectBackupId(command, repository)));
}

Json RunList(const CLI::App& /*command*/, ObjectStore& repository) { return ListBackupIds(repository); }

CLI::App* AddBackupAction(CLI::App& backup, const std::string& name, const std::string& description, BackupAction run) {
    auto* command = backup.add_subcommand(name, description);
    auto* directory = command->add_option("--directory", "Directory of the backups")->type_name("DIR");
    command->add_option("--bucket-config", "JSON file with the object_store settings of the backups' bucket")
        ->type_name("FILE")
        ->excludes(directory);
    command->callback([command, run] { std::cout << run(*command, *OpenRepository(*command)) << '\n'; });
    return command;
}

}  // namespace

void AddBackupCommand(CLI::App& app) {
    auto* backup = app.add_subcommand("backup", "Create and restore backups")->require_subcommand(1);
    auto* create = AddBackupAction(*backup, "create", "Copy the latest snapshot, incrementally", RunCreate);
    auto* restore = AddBackupAction(*backup, "restore", "Copy a backup into an empty cluster", RunBackupRestore);
    auto* verify =
        AddBackupAction(*backup, "verify", "Check every object of a backup against its checksums", RunVerify);
    AddBackupAction(*backup, "list", "List the backup ids, oldest first", RunList);
    for (auto* command : {create, restore}) {
        command->add_option("--config", "A coordinator's configuration file")->type_name("FILE")->required();
    }
    for (auto* command : {restore, verify}) {
        command->add_option("--backup-id", "Backup to read (default: the latest)")->type_name("ID");
    }
    create->add_flag("--verify-all", "Also read the objects of earlier backups, and replace corrupt ones");
}

}  // namespace splitplan
