#include "icu/icu_library.hpp"

#include <duckdb/main/connection.hpp>
#include <icu_extension.hpp>

#include "base/error.hpp"
#include "plan/icu_version.hpp"
#include "plan/plan_codec.hpp"

namespace splitplan {
namespace {

std::string ComputeLibraryVersion(IcuLibrary icu_library) {
    constexpr uint64_t kMemoryLimitBytes = 64 << 20;
    duckdb::Connection connection(*CreatePlanDatabase(kMemoryLimitBytes, "", icu_library));
    connection.BeginTransaction();
    return GetIcuVersion(*connection.context);
}

void LoadVendoredIcu(duckdb::DuckDB& database) { database.LoadStaticExtension<duckdb::IcuExtension>(); }

}  // namespace

IcuLibrary SelectIcuLibrary(const std::string& icu_version) {
    if (icu_version.empty()) {
        return IcuLibrary::kShared;
    }
    static const std::string kSharedVersion = ComputeLibraryVersion(IcuLibrary::kShared);
    static const std::string kVendoredVersion = ComputeLibraryVersion(IcuLibrary::kVendored);
    if (icu_version != kSharedVersion && icu_version != kVendoredVersion) {
        throw Error(ErrorCode::kUnsupported,
                    "the query uses time zones or ICU collations, and the client's DuckDB has icu_version='{}', but "
                    "the cluster has only '{}' and '{}'; use `splitplan sql` or a DuckDB build with its vendored ICU, "
                    "such as the Python package",
                    icu_version, kSharedVersion, kVendoredVersion);
    }
    return icu_version == kSharedVersion ? IcuLibrary::kShared : IcuLibrary::kVendored;
}

std::unique_ptr<duckdb::DuckDB> CreatePlanDatabase(uint64_t memory_limit_bytes, const std::string& spill_directory,
                                                   IcuLibrary icu_library) {
    return CreatePlanDatabase(memory_limit_bytes, spill_directory,
                              icu_library == IcuLibrary::kVendored ? LoadVendoredIcu : nullptr);
}

}  // namespace splitplan
