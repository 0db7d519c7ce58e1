// `splitplan token`.
#include <chrono>
#include <format>
#include <iostream>
#include <nlohmann/json.hpp>

#include "base/digest.hpp"
#include "cli/client_flags.hpp"
#include "cli/commands.hpp"
#include "proto/admin.grpc.pb.h"

namespace splitplan {
namespace {

using AdminStub = proto::AdminService::Stub;
using nlohmann::ordered_json;

ordered_json FormatRecord(const proto::TokenRecord& record) {
    const std::chrono::sys_seconds expiry_time{std::chrono::seconds(record.expiry_time_seconds())};
    return {{"token_id", record.token_id()},
            {"user", record.user()},
            {"role", record.role()},
            {"tables", std::vector<std::string>(record.tables().begin(), record.tables().end())},
            {"expiry_time", std::format("{:%FT%TZ}", expiry_time)},
            {"is_revoked", record.is_revoked()}};
}

ordered_json FormatUpdatedRecord(const proto::TokenRecord& record) {
    ordered_json output = FormatRecord(record);
    for (const std::string& table : record.already_removed_tables()) {
        output["already_removed_tables"].push_back(table);
    }
    return output;
}

ordered_json FormatCreatedToken(const proto::CreateTokenResponse& response) {
    ordered_json output = FormatRecord(response.record());
    output["token"] = response.token();
    return output;
}

ordered_json FormatRecordList(const proto::ListTokensResponse& response) {
    ordered_json output = ordered_json::array();
    for (const auto& record : response.records()) {
        output.push_back(FormatRecord(record));
    }
    return output;
}

template <typename Request>
void AddTtlOption(CLI::App& command, Request& request, const std::string& default_value) {
    const std::map<std::string, uint32_t> unit_seconds{{"s", 1}, {"m", 60}, {"h", 3600}, {"d", 86400}};
    command
        .add_option_function<uint32_t>(
            "--ttl", [&request](uint32_t seconds) { request.set_ttl_seconds(seconds); },
            "Time from now until the token expires, in s, m, h or d")
        ->type_name("DURATION")
        ->transform(CLI::AsNumberWithUnit(unit_seconds).description(""))
        ->force_callback()
        ->default_str(default_value);
}

void AddTablesOption(CLI::App& command, const std::string& name,
                     google::protobuf::RepeatedPtrField<std::string>& tables) {
    command
        .add_option_function<std::vector<std::string>>(
            name, [&tables](const std::vector<std::string>& names) { tables.Assign(names.begin(), names.end()); },
            "Table names, or '*' for every table")
        ->required();
}

auto AddUpdateCommand(CLI::App& token, const std::string& name, const std::string& description) {
    const auto [command, request] =
        AddRequestCommand(token, name, description, &AdminStub::UpdateToken, FormatUpdatedRecord);
    command->add_option("TOKEN_ID", *request->mutable_token_id(), "From `token create` or `token list`")->required();
    return std::pair(command, request);
}

}  // namespace

void AddTokenCommand(CLI::App& app) {
    auto& token = *app.add_subcommand("token", "Manage user tokens and table grants")->require_subcommand(1);

    const auto [create, creation] =
        AddRequestCommand(token, "create", "Create a token", &AdminStub::CreateToken, FormatCreatedToken);
    creation->set_token_id(GenerateRandomId(8));
    creation->set_role("reader");
    create->add_option("USER", *creation->mutable_user(), "User name")->required();
    create->add_option("--role", *creation->mutable_role(), "reader, writer or admin")->capture_default_str();
    AddTablesOption(*create, "--tables", *creation->mutable_tables());
    AddTtlOption(*create, *creation, "90d");

    AddRequestCommand(token, "list", "List the tokens, without their secrets", &AdminStub::ListTokens,
                      FormatRecordList);

    const auto [grant, addition] = AddUpdateCommand(token, "grant", "Give a token access to tables");
    AddTablesOption(*grant, "TABLE", *addition->mutable_added_tables());

    const auto [ungrant, removal] = AddUpdateCommand(token, "ungrant", "Remove a token's access to tables");
    AddTablesOption(*ungrant, "TABLE", *removal->mutable_removed_tables());

    const auto [expire, expiry] = AddUpdateCommand(token, "expire", "Set a token's expiry time");
    AddTtlOption(*expire, *expiry, "0s");

    AddUpdateCommand(token, "revoke", "Invalidate a token permanently").second->set_revoke(true);
}

}  // namespace splitplan
