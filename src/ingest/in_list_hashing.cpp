#include "ingest/in_list_hashing.hpp"

#include <absl/container/flat_hash_set.h>
#include <duckdb/execution/expression_executor.hpp>
#include <duckdb/planner/expression/list.hpp>
#include <duckdb/planner/expression_iterator.hpp>

#include <cmath>

#include "bridge/column_bounds.hpp"
#include "plan/plan_builder.hpp"

namespace splitplan {
namespace {

/// For a shorter list, comparisons are faster.
constexpr size_t kMinConstantCount = 5;

struct InList {
    absl::flat_hash_set<std::string> values;
    bool has_null = false;
    bool is_negated = false;
};

struct InListData final : duckdb::FunctionData {
    std::shared_ptr<const InList> list;

    [[nodiscard]] duckdb::unique_ptr<FunctionData> Copy() const override {
        return duckdb::make_uniq<InListData>(*this);
    }
    [[nodiscard]] bool Equals(const FunctionData& other) const override {
        return list == other.Cast<InListData>().list;
    }
};

/// Returns true if two values of `type` are equal only if the results of GetBytes are.
bool HasByteEquality(const duckdb::LogicalType& type) {
    return HasByteOrder(type) || type.IsFloating() ||
           (duckdb::TypeIsIntegral(type.InternalType()) && type.id() != duckdb::LogicalTypeId::TIME_TZ);
}

/// Both zeros are equal, and so are all NaNs.
template <typename Float>
std::string_view GetFloatBytes(duckdb::Vector& vector, size_t row) {
    const Float& value = duckdb::FlatVector::GetData<Float>(vector)[row];
    if (value == 0 || std::isnan(value)) {
        return value == 0 ? "0" : "nan";
    }
    return {duckdb::const_char_ptr_cast(&value), sizeof(value)};
}

/// Requires a flat vector.
std::string_view GetBytes(duckdb::Vector& vector, size_t row) {
    if (vector.GetType().IsFloating()) {
        return vector.GetType().id() == duckdb::LogicalTypeId::FLOAT ? GetFloatBytes<float>(vector, row)
                                                                     : GetFloatBytes<double>(vector, row);
    }
    if (vector.GetType().InternalType() == duckdb::PhysicalType::VARCHAR) {
        const auto& text = duckdb::FlatVector::GetData<duckdb::string_t>(vector)[row];
        return {text.GetData(), text.GetSize()};
    }
    const size_t width = duckdb::GetTypeIdSize(vector.GetType().InternalType());
    return {duckdb::const_char_ptr_cast(vector.GetData()) + (row * width), width};
}

void TestMembership(duckdb::DataChunk& arguments, duckdb::ExpressionState& state, duckdb::Vector& result) {
    const InList& list = *state.expr.Cast<duckdb::BoundFunctionExpression>().bind_info->Cast<InListData>().list;
    arguments.Flatten();
    for (size_t row = 0; row < arguments.size(); ++row) {
        const bool is_null = duckdb::FlatVector::IsNull(arguments.data[0], row);
        const bool is_member = !is_null && list.values.contains(GetBytes(arguments.data[0], row));
        duckdb::FlatVector::GetData<bool>(result)[row] = is_member != list.is_negated;
        duckdb::FlatVector::SetNull(result, row, is_null || (list.has_null && !is_member));
    }
}

void HashInList(duckdb::ClientContext& context, ExpressionPointer& expression) {
    duckdb::ExpressionIterator::EnumerateChildren(*expression,
                                                  [&](ExpressionPointer& child) { HashInList(context, child); });
    InList list{.is_negated = expression->type == duckdb::ExpressionType::COMPARE_NOT_IN};
    if (expression->type != duckdb::ExpressionType::COMPARE_IN && !list.is_negated) {
        return;
    }
    auto& operands = expression->Cast<duckdb::BoundOperatorExpression>().children;
    const duckdb::LogicalType type = operands[0]->return_type;
    if (operands.size() <= kMinConstantCount || !HasByteEquality(type)) {
        return;
    }
    for (const auto& operand : std::span(operands).subspan(1)) {
        duckdb::Value value;
        if (!operand->IsFoldable() || !duckdb::ExpressionExecutor::TryEvaluateScalar(context, *operand, value) ||
            value.type() != type) {
            return;
        }
        list.has_null |= value.IsNull();
        if (!value.IsNull()) {
            duckdb::Vector vector(value);
            vector.Flatten(1);
            list.values.emplace(GetBytes(vector, 0));
        }
    }
    auto data = duckdb::make_uniq<InListData>();
    data->list = std::make_shared<InList>(std::move(list));
    const duckdb::ScalarFunction function("in_hashed_list", {type}, duckdb::LogicalTypeId::BOOLEAN, TestMembership);
    expression = duckdb::make_uniq<duckdb::BoundFunctionExpression>(
        function.return_type, function, MakeExpressionList(std::move(operands[0])), std::move(data));
}

}  // namespace

void HashLongInLists(duckdb::ClientContext& context, duckdb::LogicalOperator& plan) {
    VisitOperators(plan, [&](duckdb::LogicalOperator& node) {
        duckdb::LogicalOperatorVisitor::EnumerateExpressions(
            node, [&](ExpressionPointer* expression) { HashInList(context, *expression); });
    });
}

}  // namespace splitplan
