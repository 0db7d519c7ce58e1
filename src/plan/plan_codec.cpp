#include "plan/plan_codec.hpp"

#include <duckdb/common/error_data.hpp>
#include <duckdb/common/serializer/binary_deserializer.hpp>
#include <duckdb/common/serializer/binary_serializer.hpp>
#include <duckdb/common/serializer/memory_stream.hpp>
#include <duckdb/main/client_context.hpp>
#include <duckdb/main/extension_helper.hpp>
#include <duckdb/planner/extension_callback.hpp>
#include <duckdb/storage/buffer_manager.hpp>

#include <algorithm>
#include <array>
#include <map>

#include "base/error.hpp"
#include "plan/pass_runner.hpp"
#include "plan/plan_builder.hpp"
#include "plan/plan_leaves.hpp"
#include "plan/validation/bind_data_validation.hpp"
#include "plan/validation/compression_functions.hpp"
#include "plan/validation/operator_validation.hpp"
#include "plan/validation/plan_deserializer.hpp"
#include "plan/validation/plan_requirement.hpp"

namespace splitplan {
namespace {

constexpr const char* kExecutionSettingName = "scalar_subquery_error_on_multiple_rows";
/// The settings that DuckDB reads while it rebinds or executes an optimized plan.
constexpr std::array kPlanSettingNames = {"TimeZone",
                                          "Calendar",
                                          "default_collation",
                                          "default_order",
                                          "default_null_order",
                                          "ieee_floating_point_ops",
                                          "old_implicit_casting",
                                          kExecutionSettingName,
                                          kDisabledPassesSettingName,
                                          kTracePassesSettingName,
                                          kVerifyPassesSettingName};

class OptimizerDisabler final : public duckdb::ExtensionCallback {
public:
    void OnConnectionOpened(duckdb::ClientContext& context) override { context.config.enable_optimizer = false; }
};

template <typename WriteFields>
std::string SerializeObject(const WriteFields& write_fields) {
    duckdb::MemoryStream stream;
    duckdb::BinarySerializer serializer(stream, GetPlanSerializationOptions());
    serializer.Begin();
    write_fields(serializer);
    serializer.End();
    return {duckdb::const_char_ptr_cast(stream.GetData()), stream.GetPosition()};
}

template <typename Operation>
auto TranslateErrors(const Operation& operation) {
    try {
        return operation();
    } catch (const Error&) {
        throw;
    } catch (const std::exception& exception) {
        throw Error(ErrorCode::kInvalidPlan, "cannot deserialize the plan: {}",
                    duckdb::ErrorData(exception).RawMessage());
    }
}

template <typename ReadFields>
auto DeserializeTrustedObject(std::string_view bytes, const ReadFields& read_fields) {
    return TranslateErrors([&] {
        duckdb::MemoryStream stream(duckdb::data_ptr_cast(const_cast<char*>(bytes.data())), bytes.size());
        duckdb::BinaryDeserializer deserializer(stream);
        deserializer.Begin();
        auto result = read_fields(deserializer);
        deserializer.End();
        return result;
    });
}

duckdb::unique_ptr<duckdb::LogicalOperator> ReadPlan(duckdb::ClientContext& context,
                                                     duckdb::Deserializer& deserializer) {
    deserializer.Set<duckdb::ClientContext&>(context);
    return duckdb::LogicalOperator::Deserialize(deserializer);
}

}  // namespace

const duckdb::SerializationOptions& GetPlanSerializationOptions() {
    static const duckdb::SerializationOptions kOptions = [] {
        duckdb::SerializationOptions options;
        options.serialization_compatibility = duckdb::SerializationCompatibility::Latest();
        return options;
    }();
    return kOptions;
}

std::string SerializePlan(duckdb::LogicalOperator& plan) {
    return SerializeObject([&](duckdb::Serializer& serializer) { plan.Serialize(serializer); });
}

duckdb::unique_ptr<duckdb::LogicalOperator> DeserializeClientPlan(duckdb::ClientContext& context,
                                                                  std::string_view bytes) {
    CheckPlanLimit("bytes", bytes.size(), kMaxPlanBytes);
    return TranslateErrors([&] {
        PlanDeserializer deserializer(bytes, kMaxPlanNestingDepth);
        auto plan = ReadPlan(context, deserializer);
        deserializer.FinishMessage();
        ValidatePlan(*plan);
        ValidateBindData(context, *plan);
        RebindCompressionFunctions(context, *plan);
        return plan;
    });
}

duckdb::unique_ptr<duckdb::LogicalOperator> DeserializePlan(duckdb::ClientContext& context, std::string_view bytes) {
    return DeserializeTrustedObject(bytes, [&](duckdb::Deserializer& deserializer) {
        auto plan = ReadPlan(context, deserializer);
        plan->ResolveOperatorTypes();
        RebindCompressionFunctions(context, *plan);
        return plan;
    });
}

std::string SerializeTypes(const duckdb::vector<duckdb::LogicalType>& types) {
    return SerializeObject([&](duckdb::Serializer& serializer) { serializer.WriteProperty(100, "types", types); });
}

duckdb::vector<duckdb::LogicalType> DeserializeTypes(std::string_view bytes) {
    return DeserializeTrustedObject(bytes, [](duckdb::Deserializer& deserializer) {
        return deserializer.ReadProperty<duckdb::vector<duckdb::LogicalType>>(100, "types");
    });
}

PlanSettings CapturePlanSettings(duckdb::ClientContext& context) {
    PlanSettings settings;
    for (const char* name : kPlanSettingNames) {
        duckdb::Value value;
        if (context.TryGetCurrentSetting(name, value) && !value.IsNull()) {
            settings[name] = value.ToString();
        }
    }
    return settings;
}

PlanSettings RefreshExecutionSettings(duckdb::ClientContext& context, PlanSettings bound_settings) {
    if (duckdb::Value value; context.TryGetCurrentSetting(kExecutionSettingName, value)) {
        bound_settings[kExecutionSettingName] = value.ToString();
    } else {
        bound_settings.erase(kExecutionSettingName);
    }
    return bound_settings;
}

void ApplyPlanSettings(duckdb::ClientContext& context, const PlanSettings& settings) {
    // GetOptionByName searches all of DuckDB's settings, which is too slow for every task.
    static const auto kIsBooleanByName = [] {
        std::map<std::string_view, bool> is_boolean_by_name;
        for (const char* name : kPlanSettingNames) {
            const auto option = duckdb::DBConfig::GetOptionByName(name);
            is_boolean_by_name[name] = option && std::string_view(option->parameter_type) == "BOOLEAN";
        }
        return is_boolean_by_name;
    }();
    auto& variables = context.config.set_variables;
    for (const char* name : kPlanSettingNames) {
        variables.erase(name);
    }
    for (const auto& [name, value] : settings) {
        const auto setting = kIsBooleanByName.find(name);
        if (setting == kIsBooleanByName.end()) {
            throw Error(ErrorCode::kInvalidPlan, "a plan cannot change the setting '{}'", name);
        }
        variables[name] = setting->second ? duckdb::Value::BOOLEAN(value == "true") : duckdb::Value(value);
    }
}

std::unique_ptr<duckdb::DuckDB> CreatePlanDatabase(uint64_t memory_limit_bytes, const std::string& spill_directory,
                                                   void (*load_icu)(duckdb::DuckDB&)) {
    duckdb::DBConfig config;
    config.options.maximum_threads = 1;
    config.options.maximum_memory = memory_limit_bytes;
    config.options.use_temporary_directory = !spill_directory.empty();
    config.options.temporary_directory = spill_directory;
    config.options.enable_external_access = false;
    if (!spill_directory.empty()) {
        config.options.allowed_directories.insert(spill_directory + "/");
    }
    config.options.autoinstall_known_extensions = false;
    config.options.autoload_known_extensions = false;
    // A worker replaces only the general hash aggregate by operators that bound the memory of value summaries.
    config.SetOptionByName("perfect_ht_threshold", duckdb::Value::UBIGINT(0));
    config.options.lock_configuration = true;
    config.options.load_extensions = load_icu == nullptr;
    auto database = std::make_unique<duckdb::DuckDB>(nullptr, &config);
    if (load_icu != nullptr) {
        duckdb::ExtensionHelper::LoadExtension(*database, "core_functions");  // icu overloads these functions.
        load_icu(*database);
        duckdb::ExtensionHelper::LoadAllExtensions(*database);
    }
    // The default is the free space at the first spill, which omits what the disk cache can release.
    database->instance->GetBufferManager().SetSwapLimit(INT64_MAX);
    RegisterPlanLeaves(*database->instance);
    database->instance->config.extension_callbacks.push_back(duckdb::make_uniq<OptimizerDisabler>());
    return database;
}

}  // namespace splitplan
