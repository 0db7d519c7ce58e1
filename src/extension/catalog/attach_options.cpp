#include "extension/catalog/attach_options.hpp"

#include <duckdb/main/secret/secret_manager.hpp>

#include "base/error.hpp"

namespace splitplan {
namespace {

constexpr auto kSecretType = "splitplan";
constexpr std::array kSecretKeys = {"endpoint", "token", "ca_file"};

duckdb::unique_ptr<duckdb::BaseSecret> CreateSecret(duckdb::ClientContext& context, duckdb::CreateSecretInput& input) {
    if (!input.options.contains("endpoint") || !input.options.contains("token")) {
        throw Error(ErrorCode::kInvalidArgument, "secret '{}' needs both ENDPOINT and TOKEN", input.name);
    }
    auto secret = duckdb::make_uniq<duckdb::KeyValueSecret>(input.scope, input.type, input.provider, input.name);
    for (const char* key : kSecretKeys) {
        secret->TrySetValue(key, input);
    }
    secret->redact_keys = {"token"};
    return secret;
}

ClientOptions ReadSecret(duckdb::ClientContext& context, const std::string& name) {
    const auto entry = duckdb::SecretManager::Get(context).GetSecretByName(
        duckdb::CatalogTransaction::GetSystemCatalogTransaction(context), name);
    if (!entry || entry->secret->GetType() != kSecretType) {
        throw Error(ErrorCode::kInvalidArgument,
                    "no secret of type splitplan is named '{0}'; run CREATE PERSISTENT SECRET {0} (TYPE splitplan, "
                    "ENDPOINT '...', TOKEN '...')",
                    name);
    }
    const auto get_text = [&](const char* key) {
        const auto value = dynamic_cast<const duckdb::KeyValueSecret&>(*entry->secret).TryGetValue(key);
        return value.IsNull() ? "" : value.ToString();
    };
    return {.endpoints = get_text("endpoint"), .token = get_text("token"), .ca_file = get_text("ca_file")};
}

}  // namespace

ClientOptions ParseAttachOptions(duckdb::ClientContext& context, const std::string& path,
                                 const duckdb::AttachOptions& attach_options) {
    ClientOptions options{.endpoints = path};
    std::string secret_name;
    const duckdb::case_insensitive_map_t<std::string*> fields = {{"token", &options.token},
                                                                 {"ca_file", &options.ca_file},
                                                                 {"profile", &options.profile},
                                                                 {"secret", &secret_name}};
    for (const auto& [name, value] : attach_options.options) {
        if (!fields.contains(name)) {
            throw Error(ErrorCode::kInvalidArgument,
                        "ATTACH has no option '{}'; the options are TOKEN, CA_FILE, PROFILE and SECRET", name);
        }
        *fields.at(name) = value.ToString();
    }
    return secret_name.empty() ? options : MergeSavedOptions(options, ReadSecret(context, secret_name));
}

void RegisterWarehouseSecret(duckdb::ExtensionLoader& loader) {
    loader.RegisterSecretType({.name = kSecretType,
                               .deserializer = duckdb::KeyValueSecret::Deserialize<duckdb::KeyValueSecret>,
                               .default_provider = "config"});
    duckdb::CreateSecretFunction function{.secret_type = kSecretType, .provider = "config", .function = CreateSecret};
    for (const char* key : kSecretKeys) {
        function.named_parameters[key] = duckdb::LogicalTypeId::VARCHAR;
    }
    loader.RegisterFunction(function);
}

}  // namespace splitplan
