#include "plan/icu_version.hpp"

#include <dlfcn.h>
#include <unicode/ucal.h>
#include <duckdb/catalog/catalog_entry/scalar_function_catalog_entry.hpp>
#include <duckdb/common/type_visitor.hpp>
#include <duckdb/execution/expression_executor.hpp>

#include <format>
#include <map>
#include <mutex>

#include "base/digest.hpp"
#include "plan/client_definitions.hpp"
#include "plan/plan_builder.hpp"
#include "plan/subexpressions.hpp"

namespace splitplan {
namespace {

constexpr const char* kSortKeyFunctionName = "icu_sort_key";

/// Each release of ICU assigns other weights to the characters.
uint64_t ComputeSortKeyChecksum(duckdb::ClientContext& context) {
    const auto call = BindScalarCall(context, kSortKeyFunctionName,
                                     MakeExpressionList(MakeConstant("_+$1aZéωяאعकあ한中😀"), MakeConstant("en")));
    return ComputeChecksum(duckdb::ExpressionExecutor::EvaluateScalar(context, *call).ToString());
}

/// Returns an empty string unless the shared object that contains `address` links ICU's shared library. That of the
/// client can be another copy of DuckDB than the one that this code links.
std::string DescribeTimeZoneData(const void* address) {
    Dl_info object{};
    dladdr(address, &object);
    const std::unique_ptr<void, int (*)(void*)> handle(dlopen(object.dli_fname, RTLD_LAZY | RTLD_NOLOAD), dlclose);
    void* symbol = handle ? dlsym(handle.get(), "ucal_getTZDataVersion_" U_ICU_VERSION_SHORT) : nullptr;
    if (symbol == nullptr) {
        return "";
    }
    UErrorCode status = U_ZERO_ERROR;
    return std::format("-{}", reinterpret_cast<decltype(&ucal_getTZDataVersion)>(symbol)(&status));
}

bool IsIcuType(const duckdb::LogicalType& type) {
    using enum duckdb::LogicalTypeId;
    return type.id() == TIMESTAMP_TZ || type.id() == TIME_TZ ||
           (type.id() == VARCHAR && !duckdb::StringType::GetCollation(type).empty());
}

}  // namespace

std::string GetIcuVersion(duckdb::ClientContext& context) {
    auto entry = FindSystemFunction(context, kSortKeyFunctionName);
    if (!entry) {
        return "";
    }
    const auto& overloads = entry->Cast<duckdb::ScalarFunctionCatalogEntry>().functions.functions;
    const auto* address = reinterpret_cast<const void*>(overloads.front().bind);
    static std::mutex mutex;
    static std::map<const void*, std::string> versions_by_address;
    const std::scoped_lock lock(mutex);
    std::string& version = versions_by_address[address];
    if (version.empty()) {
        version = std::format("{:016x}{}", ComputeSortKeyChecksum(context), DescribeTimeZoneData(address));
    }
    return version;
}

bool DependsOnIcu(duckdb::LogicalOperator& plan, const PlanSettings& settings) {
    // Functions such as list_sort and min apply the default collation when they are rebound.
    bool depends_on_icu = settings.contains("default_collation") && !settings.at("default_collation").empty();
    VisitOperators(plan, [&](duckdb::LogicalOperator& node) {
        ForEachSubexpression(node, [&](duckdb::Expression& expression) {
            const auto* function = FindCalledFunction(expression);
            depends_on_icu = depends_on_icu || (function != nullptr && function->name.starts_with("icu_")) ||
                             duckdb::TypeVisitor::Contains(expression.return_type, IsIcuType);
        });
    });
    return depends_on_icu;
}

}  // namespace splitplan
