#include "duckdb_compat/default_casts.hpp"

#include "duckdb_compat/float_casts.hpp"
#include "duckdb_compat/text_parsing.hpp"
#include "plan/client_definitions.hpp"

namespace splitplan {
namespace {

struct OriginalCastBinder final : duckdb::BindCastInfo {
    explicit OriginalCastBinder(duckdb::bind_cast_function_t original) : bind(original) {}

    duckdb::bind_cast_function_t bind;
};

/// DuckDB calls it again for the elements and fields of a nested type.
duckdb::BoundCastInfo BindCorrectedCast(duckdb::BindCastInput& input, const duckdb::LogicalType& source,
                                        const duckdb::LogicalType& target) {
    auto cast = input.info->Cast<OriginalCastBinder>().bind(input, source, target);
    if (source.IsFloating()) {
        CorrectFloatCast(cast, source, target);
    } else if (source.id() == duckdb::LogicalTypeId::VARCHAR) {
        CorrectNumberParsing(cast, target);
    }
    return cast;
}

}  // namespace

void CorrectDefaultCasts(duckdb::CastFunctionSet& casts) {
    duckdb::BindCastFunction& binder = GetDefaultCastBinder(casts);
    binder.info = duckdb::make_uniq<OriginalCastBinder>(binder.function);
    binder.function = BindCorrectedCast;
}

}  // namespace splitplan
