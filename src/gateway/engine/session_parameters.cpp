#include "gateway/engine/session_parameters.hpp"

#include <duckdb/catalog/catalog_search_path.hpp>
#include <duckdb/main/client_data.hpp>

#include <regex>

#include "gateway/engine/session_database.hpp"
#include "gateway/protocol/sql_error.hpp"

namespace splitplan {
namespace {

using duckdb::StringUtil;

enum class ParameterKind : uint8_t {
    kConstant,  ///< Only values that match `pattern` can be set, and they have no effect.
    kStored,    ///< Has no effect in DuckDB.
    kSetting,   ///< A setting of DuckDB.
};

struct ParameterDefinition {
    const char* name;
    ParameterKind kind;
    const char* default_value = "";
    const char* pattern = ".*";
    bool is_reported = false;
};

constexpr auto kOnOrOffPattern = "on|off|true|false";
constexpr auto kNoValuePattern = "$.";

constexpr auto kParameterDefinitions = [] {
    using enum ParameterKind;
    return std::to_array<ParameterDefinition>({
        {"application_name", kStored, "", ".*", true},
        {"bytea_output", kConstant, "hex", "hex"},
        {"client_encoding", kConstant, "UTF8", "'?(utf-?8|unicode|sql_ascii)'?", true},
        {"client_min_messages", kStored, "notice"},
        {"database", kConstant, kWarehouseCatalog, kNoValuePattern},
        {"DateStyle", kConstant, "ISO, MDY", "iso(, ?[dmy]{3})?", true},
        {"default_collation", kSetting},
        {"default_null_order", kSetting},
        {"default_order", kSetting},
        {"default_transaction_isolation", kConstant, "repeatable read"},
        {"default_transaction_read_only", kStored, "off", kOnOrOffPattern, true},
        {"explain_output", kSetting},
        {"extra_float_digits", kStored, "1"},
        {"geqo", kStored, "off"},
        {"idle_in_transaction_session_timeout", kStored, "0"},
        {"ieee_floating_point_ops", kSetting},
        {"in_hot_standby", kConstant, "off", kNoValuePattern, true},
        {"integer_datetimes", kConstant, "on", kNoValuePattern, true},
        {"integer_division", kSetting},
        {"IntervalStyle", kConstant, "postgres", "postgres", true},
        {"is_superuser", kConstant, "off", kNoValuePattern, true},
        {"jit", kStored, "off"},
        {"lc_collate", kConstant, "C", kNoValuePattern},
        {"lc_monetary", kStored, "C"},
        {"lock_timeout", kStored, "0"},
        {"max_identifier_length", kConstant, "63", kNoValuePattern},
        {"max_index_keys", kConstant, "32", kNoValuePattern},
        {"preserve_insertion_order", kSetting},
        {"search_path", kSetting},
        {"server_encoding", kConstant, "UTF8", kNoValuePattern, true},
        {"server_version", kConstant, "15.0", kNoValuePattern, true},
        {"server_version_num", kConstant, "150000", kNoValuePattern},
        {"session_authorization", kConstant, "", kNoValuePattern, true},
        {"standard_conforming_strings", kConstant, "on", "on|true", true},
        {"statement_timeout", kStored, "0", R"(\d{1,9} ?(ms|s|min|h)?)"},
        {"TimeZone", kSetting, "", ".*", true},
        {"transaction_isolation", kConstant, "repeatable read"},
        {"transaction_read_only", kStored, "", kOnOrOffPattern},
        {"work_mem", kStored, "4MB"},
    });
}();

const ParameterDefinition* FindParameterDefinition(const std::string& name) {
    static constexpr ParameterDefinition kExtensionSetting{"", ParameterKind::kSetting};
    if (StringUtil::Lower(name).starts_with("splitplan_")) {
        // All connections share the file cache, which SQL must not move or resize.
        return StringUtil::Lower(name).starts_with("splitplan_file_cache_") ? nullptr : &kExtensionSetting;
    }
    const auto* definition = std::ranges::find_if(
        kParameterDefinitions, [&](const auto& entry) { return StringUtil::CIEquals(entry.name, name); });
    return definition == kParameterDefinitions.end() ? nullptr : definition;
}

/// PostgreSQL gives the offset in a name such as GMT-02:00, which pgJDBC sends, the sign of POSIX. ICU does not.
std::string ConvertTimeZone(const std::string& name) {
    static const std::regex kOffsetPattern(R"((?:GMT|UTC)([-+])0?(\d+)(?::00)?(:\d+)?)", std::regex::icase);
    std::smatch match;
    if (!std::regex_match(name, match, kOffsetPattern)) {
        return name;
    }
    if (match[3].matched) {
        throw SqlError(sqlstate::kInvalidParameterValue,
                       "TimeZone='{}' is not supported; use a name such as Asia/Kolkata", name);
    }
    return match.format("Etc/GMT$1$2");
}

std::string ConvertSearchPath(const std::string& path) {
    duckdb::vector<std::string> schemas;
    for (std::string schema : StringUtil::Split(path, ',')) {
        StringUtil::Trim(schema);
        if (!schema.starts_with("pg_") && schema.find("$user") == std::string::npos) {
            schemas.push_back(schema == "public" ? kWarehouseCatalog : schema);
        }
    }
    return schemas.empty() ? kWarehouseCatalog : StringUtil::Join(schemas, ",");
}

std::chrono::milliseconds ParseStatementTimeout(const std::string& text) {
    const int64_t unit = text.ends_with("ms")    ? 1
                         : text.ends_with('s')   ? 1000
                         : text.ends_with("min") ? 60'000
                         : text.ends_with('h')   ? 3'600'000
                                                 : 1;
    return std::chrono::milliseconds(std::min<int64_t>(std::stoll(text) * unit, INT32_MAX));
}

/// Splits the startup parameter `options`, which has the form "-c name=value --name=value".
SessionParameters::Assignments SplitCommandLineOptions(const std::string& options) {
    SessionParameters::Assignments assignments;
    for (const std::string& word : StringUtil::Split(options, ' ')) {
        if (const size_t offset = word.find('='); offset != std::string::npos) {
            const size_t start = offset >= 2 && word.starts_with('-') ? 2 : 0;
            assignments.emplace_back(word.substr(start, offset - start), word.substr(offset + 1));
        } else if (word != "-c" && !word.empty()) {
            throw SqlError(sqlstate::kInvalidParameterValue, "options has '{}'; expected -c NAME=VALUE", word);
        }
    }
    return assignments;
}

}  // namespace

std::string GetClientSchemaName(const std::string& catalog_name, const std::string& schema_name) {
    return schema_name == DEFAULT_SCHEMA || schema_name.empty() ? catalog_name : schema_name;
}

SessionParameters::SessionParameters(SessionDatabase& database, const Assignments& startup_parameters)
    : database_(database), defaults_({{"search_path", kDefaultSearchPath}}) {
    for (const auto& [name, value] : startup_parameters) {
        if (name == "user" || name == "database") {
            identity_[name == "user" ? "session_authorization" : name] = duckdb::Value(value).ToString();
        } else if (name == "options") {
            for (const auto& [option_name, option_value] : SplitCommandLineOptions(value)) {
                SetValue(option_name, defaults_[option_name] = option_value);
            }
        } else if (!name.starts_with("_pq_.")) {
            SetValue(name, defaults_[name] = value);
        }
    }
    SetValue("search_path", std::nullopt);
}

bool SessionParameters::IsParameter(const std::string& name) { return FindParameterDefinition(name) != nullptr; }

std::optional<std::string> SessionParameters::FindValue(const std::string& name) const {
    const ParameterDefinition* definition = FindParameterDefinition(name);
    duckdb::ClientContext& context = database_.GetContext();
    if (StringUtil::CIEquals(name, "search_path")) {
        std::string path;
        bool has_files = false;
        for (const auto& entry : duckdb::ClientData::Get(context).catalog_search_path->GetSetPaths()) {
            path += (path.empty() ? "" : ", ") + GetClientSchemaName(entry.catalog, entry.schema);
            has_files = has_files || entry.catalog == kFilesCatalog;
        }
        return has_files ? path : path + ", " + kFilesCatalog;
    }
    if (definition == nullptr || definition->kind == ParameterKind::kSetting) {
        duckdb::Value value;
        return context.TryGetCurrentSetting(
                   StringUtil::CIEquals(name, "TimeZone") ? "TimeZone" : StringUtil::Lower(name), value) &&
                       !value.IsNull()
                   ? std::optional(value.ToString())
                   : std::nullopt;
    }
    if (identity_.contains(name)) {
        return identity_.at(name);
    }
    if (definition->kind == ParameterKind::kStored && values_.contains(name)) {
        return values_.at(name);
    }
    return StringUtil::CIEquals(name, "transaction_read_only") ? FindValue("default_transaction_read_only")
                                                               : definition->default_value;
}

SessionParameters::Assignments SessionParameters::ListValues() const {
    Assignments values;
    for (const ParameterDefinition& definition : kParameterDefinitions) {
        values.emplace_back(definition.name, FindValue(definition.name).value_or(""));
    }
    return values;
}

void SessionParameters::SetValue(const std::string& name, std::optional<std::string> value, bool is_local) {
    if (!value && defaults_.contains(name)) {
        value = defaults_.at(name);
    }
    auto previous_value = values_.contains(name) ? std::optional(values_.at(name)) : std::nullopt;
    if (const auto* definition = FindParameterDefinition(name);
        definition != nullptr && definition->kind == ParameterKind::kSetting) {
        previous_value = FindValue(name);  // USE changes search_path, and a commit resets splitplan_batch_id.
    }
    ApplyValue(name, value);
    if (is_local) {
        values_before_local_.emplace(name, previous_value);
    } else {
        values_before_local_.erase(name);
    }
}

void SessionParameters::RestoreLocalValues() {
    for (const auto& [name, value] : std::exchange(values_before_local_, {})) {
        ApplyValue(name, value);
    }
}

void SessionParameters::RestoreDefaults() {
    for (const auto& [name, value] : duckdb::case_insensitive_map_t<std::string>(values_)) {
        SetValue(name, std::nullopt);
    }
}

SessionParameters::Assignments SessionParameters::TakeChangedValues() {
    Assignments changed_values;
    for (const ParameterDefinition& definition : kParameterDefinitions) {
        if (definition.is_reported) {
            const std::string value = FindValue(definition.name).value_or("");
            if (!reported_values_.contains(definition.name) || reported_values_[definition.name] != value) {
                changed_values.emplace_back(definition.name, reported_values_[definition.name] = value);
            }
        }
    }
    return changed_values;
}

void SessionParameters::ApplyValue(const std::string& name, const std::optional<std::string>& value) {
    constexpr size_t kMaxValueBytes = 1024;
    const ParameterDefinition* definition = FindParameterDefinition(name);
    if (definition == nullptr) {
        throw SqlError(sqlstate::kInsufficientPrivilege, "the gateway has no parameter '{}' that can be set", name);
    }
    if (value && value->size() > kMaxValueBytes) {
        throw SqlError(sqlstate::kInvalidParameterValue, "the value of {} exceeds {} bytes", name, kMaxValueBytes);
    }
    if (value && !std::regex_match(*value, std::regex(definition->pattern, std::regex::icase))) {
        throw SqlError(sqlstate::kInvalidParameterValue, "{}='{}' is not supported; its value is '{}'", name, *value,
                       FindValue(name).value_or(""));
    }
    const std::string lower_name = StringUtil::Lower(name);
    std::optional<std::string> stored_value = value;
    if (definition->kind == ParameterKind::kSetting) {
        database_.ChangeSetting(name, !value                        ? value
                                      : lower_name == "timezone"    ? ConvertTimeZone(*value)
                                      : lower_name == "search_path" ? ConvertSearchPath(*value)
                                                                    : value);
    } else if (lower_name == "statement_timeout") {
        statement_timeout_ = ParseStatementTimeout(StringUtil::Lower(value.value_or("0")));
    } else if (value && std::string_view(definition->pattern) == kOnOrOffPattern) {
        stored_value = StringUtil::CIEquals(*value, "on") || StringUtil::CIEquals(*value, "true") ? "on" : "off";
    }
    if (stored_value) {
        values_[name] = *stored_value;
    } else {
        values_.erase(name);
    }
}

}  // namespace splitplan
