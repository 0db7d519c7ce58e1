#include "placement/selecting_calls.hpp"

#include <duckdb/planner/expression/bound_window_expression.hpp>

#include <map>
#include <set>

namespace splitplan {
namespace {

using duckdb::BoundAggregateExpression;
using duckdb::BoundWindowExpression;

/// Returns true if arg_min has overloads for a key of `type`. Binding it again could cast any other key with loss.
bool IsExactKeyType(const duckdb::LogicalType& type) {
    using enum duckdb::LogicalTypeId;
    static const std::set kTypes = {INTEGER, BIGINT, HUGEINT, DOUBLE, VARCHAR, DATE, TIMESTAMP, TIMESTAMP_TZ, BLOB};
    return kTypes.contains(type.id());
}

ValueSelection ClassifyAggregate(const std::string& name, const ExpressionList& arguments) {
    static const std::map<std::string, ValueSelection> kUnaryFunctions = {
        {"count", ValueSelection::kCount},      {"any_value", ValueSelection::kNonNullRow},
        {"arbitrary", ValueSelection::kAnyRow}, {"first", ValueSelection::kAnyRow},
        {"last", ValueSelection::kAnyRow},      {"min", ValueSelection::kExtreme},
        {"max", ValueSelection::kExtreme}};
    static const std::set<std::string> kKeyedFunctions = {"arg_min", "arg_max", "argmin", "argmax", "min_by", "max_by"};
    if (arguments.size() == 2 && IsExactKeyType(arguments[1]->return_type)) {
        if (name == "arg_min_null" || name == "arg_max_null") {
            return ValueSelection::kAnyRow;
        }
        return kKeyedFunctions.contains(name) ? ValueSelection::kNonNullRow : ValueSelection::kNone;
    }
    return arguments.size() == 1 && kUnaryFunctions.contains(name) ? kUnaryFunctions.at(name) : ValueSelection::kNone;
}

}  // namespace

ValueSelection ClassifySelection(const duckdb::Expression& call) {
    using enum duckdb::ExpressionType;
    if (const auto* aggregate = dynamic_cast<const BoundAggregateExpression*>(&call)) {
        return ClassifyAggregate(aggregate->function.name, aggregate->children);
    }
    const auto* window = dynamic_cast<const BoundWindowExpression*>(&call);
    if (window != nullptr && window->aggregate) {
        return ClassifyAggregate(window->aggregate->name, window->children);
    }
    static const std::set kTypes = {WINDOW_LAG, WINDOW_LEAD, WINDOW_FIRST_VALUE, WINDOW_LAST_VALUE, WINDOW_NTH_VALUE};
    if (window == nullptr || !kTypes.contains(window->type) || window->default_expr) {
        return ValueSelection::kNone;
    }
    return window->ignore_nulls ? ValueSelection::kNonNullRow : ValueSelection::kAnyRow;
}

ExpressionList& GetArguments(duckdb::Expression& call) {
    auto* window = dynamic_cast<BoundWindowExpression*>(&call);
    return window != nullptr ? window->children : call.Cast<BoundAggregateExpression>().children;
}

bool IsDistinctCall(const duckdb::Expression& call) {
    const auto* window = dynamic_cast<const BoundWindowExpression*>(&call);
    return window != nullptr ? window->distinct : call.Cast<BoundAggregateExpression>().IsDistinct();
}

void RebindCall(duckdb::ClientContext& context, duckdb::Expression& call) {
    auto* window = dynamic_cast<BoundWindowExpression*>(&call);
    if (window != nullptr && !window->aggregate) {
        call.return_type = window->children[0]->return_type;
        return;
    }
    auto& function = window != nullptr ? *window->aggregate : call.Cast<BoundAggregateExpression>().function;
    auto rebound = BindAggregateCall(context, function.name, std::move(GetArguments(call)));
    function = rebound->function;
    GetArguments(call) = std::move(rebound->children);
    (window != nullptr ? window->bind_info : call.Cast<BoundAggregateExpression>().bind_info) =
        std::move(rebound->bind_info);
    call.return_type = rebound->return_type;
}

}  // namespace splitplan
