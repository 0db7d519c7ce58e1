#include "duckdb_compat/union_casts.hpp"

#include <duckdb/function/cast/bound_cast_data.hpp>
#include <duckdb/planner/expression/bound_cast_expression.hpp>

#include <algorithm>
#include <span>

#include "duckdb_compat/cast_wrappers.hpp"

namespace splitplan {
namespace {

using duckdb::BoundCastInfo;
using duckdb::CastParameters;
using duckdb::idx_t;
using duckdb::Vector;

/// The leading fields of a type that DuckDB defines in union_casts.cpp.
struct UnionToUnionCastData : duckdb::BoundCastData {
    static constexpr std::string_view kMangledName = "N6duckdb23UnionUnionBoundCastDataE";

    duckdb::vector<idx_t> tag_map;
    duckdb::vector<BoundCastInfo> member_casts;
};

/// Runs the wrapped cast, which makes the failed rows NULL, and reports success so that its caller continues.
bool CastIgnoringFailures(Vector& source, Vector& result, idx_t row_count, CastParameters& parameters) {
    RunWrappedCast(source, result, row_count, parameters);
    return true;
}

/// Returns false for NULL, and for a UNION whose member is NULL.
bool HasValue(const Vector& vector, idx_t row) {
    const duckdb::Value value = vector.GetValue(row);
    return !value.IsNull() &&
           (value.type().id() != duckdb::LogicalTypeId::UNION || !duckdb::UnionValue::GetValue(value).IsNull());
}

bool CastToUnion(Vector& source, Vector& result, idx_t row_count, CastParameters& parameters) {
    CastIgnoringFailures(source, result, row_count, parameters);
    if (parameters.error_message == nullptr || parameters.error_message->empty()) {
        return true;
    }
    // The members of `result` can share their validity masks with those of `source`. A parent list assumes this
    // capacity.
    Vector copy(result.GetType(), std::max<idx_t>(duckdb::NextPowerOfTwo(row_count), STANDARD_VECTOR_SIZE));
    duckdb::VectorOperations::Copy(result, copy, row_count, 0, 0);
    for (idx_t row = 0; row < row_count; ++row) {
        if (!HasValue(copy, row) && HasValue(source, row)) {
            duckdb::FlatVector::SetNull(copy, row, true);
        }
    }
    if (result.GetVectorType() == duckdb::VectorType::CONSTANT_VECTOR) {
        copy.SetVectorType(duckdb::VectorType::CONSTANT_VECTOR);
    }
    result.Reference(copy);
    return false;
}

/// Returns no casts unless `data` belongs to a cast from a UNION or from the type of one member.
std::span<BoundCastInfo> GetMemberCasts(duckdb::BoundCastData& data) {
    if (auto* to_union = dynamic_cast<duckdb::UnionBoundCastData*>(&data)) {
        return {&to_union->member_cast_info, 1};
    }
    if (typeid(data).name() == UnionToUnionCastData::kMangledName) {
        return static_cast<UnionToUnionCastData&>(data).member_casts;
    }
    return {};
}

void WrapUnionCasts(BoundCastInfo& cast) {
    duckdb::BoundCastData* data = cast.cast_data.get();
    if (data == nullptr) {
        return;
    }
    for (BoundCastInfo* child_cast : ListChildCasts(cast)) {
        WrapUnionCasts(*child_cast);
    }
    if (const auto member_casts = GetMemberCasts(*data); !member_casts.empty()) {
        for (BoundCastInfo& member_cast : member_casts) {
            WrapUnionCasts(member_cast);
            WrapCast(member_cast, CastIgnoringFailures);
        }
        WrapCast(cast, CastToUnion);
    }
}

}  // namespace

void CompleteUnionCast(duckdb::Expression& expression) {
    if (auto* cast = dynamic_cast<duckdb::BoundCastExpression*>(&expression); cast != nullptr && cast->try_cast) {
        WrapUnionCasts(cast->bound_cast);
    }
}

}  // namespace splitplan
