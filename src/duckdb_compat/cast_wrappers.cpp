#include "duckdb_compat/cast_wrappers.hpp"

#include <duckdb/function/cast/bound_cast_data.hpp>

namespace splitplan {
namespace {

using duckdb::BoundCastInfo;

struct WrappedCastData final : duckdb::BoundCastData {
    explicit WrappedCastData(BoundCastInfo wrapped_cast) : cast(std::move(wrapped_cast)) {}
    [[nodiscard]] duckdb::unique_ptr<BoundCastData> Copy() const override {
        return duckdb::make_uniq<WrappedCastData>(cast.Copy());
    }

    BoundCastInfo cast;
};

duckdb::unique_ptr<duckdb::FunctionLocalState> CreateWrappedState(duckdb::CastLocalStateParameters& parameters) {
    BoundCastInfo& cast = parameters.cast_data->Cast<WrappedCastData>().cast;
    duckdb::CastLocalStateParameters wrapped_parameters(parameters, cast.cast_data);
    return cast.init_local_state == nullptr ? nullptr : cast.init_local_state(wrapped_parameters);
}

std::vector<BoundCastInfo*> ListAddresses(duckdb::vector<BoundCastInfo>& casts) {
    std::vector<BoundCastInfo*> addresses;
    for (BoundCastInfo& cast : casts) {
        addresses.push_back(&cast);
    }
    return addresses;
}

}  // namespace

void WrapCast(BoundCastInfo& cast, duckdb::cast_function_t wrapper) {
    cast = BoundCastInfo(wrapper, duckdb::make_uniq<WrappedCastData>(std::move(cast)), CreateWrappedState);
}

bool RunWrappedCast(duckdb::Vector& source, duckdb::Vector& result, duckdb::idx_t row_count,
                    duckdb::CastParameters& parameters) {
    BoundCastInfo& cast = parameters.cast_data->Cast<WrappedCastData>().cast;
    duckdb::CastParameters wrapped_parameters = parameters;
    wrapped_parameters.cast_data = cast.cast_data.get();
    return cast.function(source, result, row_count, wrapped_parameters);
}

std::vector<BoundCastInfo*> ListChildCasts(BoundCastInfo& cast) {
    duckdb::BoundCastData* data = cast.cast_data.get();
    if (auto* list = dynamic_cast<duckdb::ListBoundCastData*>(data)) {
        return {&list->child_cast_info};
    }
    if (auto* array = dynamic_cast<duckdb::ArrayBoundCastData*>(data)) {
        return {&array->child_cast_info};
    }
    if (auto* fields = dynamic_cast<duckdb::StructBoundCastData*>(data)) {
        return ListAddresses(fields->child_cast_info);
    }
    if (auto* struct_to_map = dynamic_cast<duckdb::StructToMapBoundCastData*>(data)) {
        return ListAddresses(struct_to_map->value_casts);
    }
    if (auto* map = dynamic_cast<duckdb::MapBoundCastData*>(data)) {
        return {&map->key_cast, &map->value_cast};
    }
    return {};
}

}  // namespace splitplan
