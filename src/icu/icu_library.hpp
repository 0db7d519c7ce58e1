// The ICU libraries with which the cluster can run a plan. They differ in sort keys, time zone rules and calendars, so
// a plan must run with the one that its client has.
#pragma once

#include <duckdb/main/database.hpp>

#include <string>

namespace splitplan {

enum class IcuLibrary : uint8_t {
    kShared,    ///< The shared library that libduckdb links, as in `splitplan sql` and `splitplan load`.
    kVendored,  ///< The copy in DuckDB's source tree, as in DuckDB's own releases and Python package.
};

/// Returns the library for which GetIcuVersion returns `icu_version`. An empty version, that of a plan that does not
/// depend on ICU, selects kShared. Throws UNSUPPORTED if no library matches.
IcuLibrary SelectIcuLibrary(const std::string& icu_version);

/// Like the CreatePlanDatabase of plan_codec.hpp, with the functions, casts and collations of `icu_library`.
std::unique_ptr<duckdb::DuckDB> CreatePlanDatabase(uint64_t memory_limit_bytes, const std::string& spill_directory,
                                                   IcuLibrary icu_library);

}  // namespace splitplan
