#include "duckdb_compat/sort_keys.hpp"

#include <duckdb/common/type_visitor.hpp>
#include <duckdb/common/vector_operations/unary_executor.hpp>
#include <duckdb/main/settings.hpp>
#include <duckdb/planner/expression/bound_cast_expression.hpp>
#include <duckdb/planner/expression/bound_function_expression.hpp>
#include <duckdb/planner/expression/bound_window_expression.hpp>
#include <duckdb/planner/operator/logical_comparison_join.hpp>
#include <duckdb/planner/operator/logical_distinct.hpp>
#include <duckdb/planner/operator/logical_order.hpp>

#include "plan/subexpressions.hpp"

namespace splitplan {
namespace {

using duckdb::LogicalType;
using duckdb::LogicalTypeId;

constexpr const char* kBinaryCollation = "binary";

bool HasCollation(duckdb::ClientContext& context, const LogicalType& type) {
    return type.id() == LogicalTypeId::VARCHAR &&
           (!duckdb::StringType::GetCollation(type).empty() ||
            !duckdb::DBConfig::GetSetting<duckdb::DefaultCollationSetting>(context).empty());
}

/// Deserialization keeps the collation in the type of an operator, but not in that of a call or a cast.
void PinType(ExpressionPointer& expression, LogicalType type) {
    auto null = MakeConstant(duckdb::Value(expression->return_type));
    expression = MakeCoalesce(MakeExpressionList(std::move(expression), std::move(null)));
    expression->return_type = std::move(type);
}

/// The functions that sort a list take the collation from the type of its elements whenever they are bound.
bool SortsCollatedList(const duckdb::BoundFunctionExpression& call) {
    if (!call.function.name.ends_with("_sort") && !call.function.name.ends_with("grade_up")) {
        return false;
    }
    return !call.children.empty() && call.children[0]->return_type.id() == LogicalTypeId::LIST &&
           !duckdb::StringType::GetCollation(duckdb::ListType::GetChildType(call.children[0]->return_type)).empty();
}

void PinCallKeys(duckdb::ClientContext& context, duckdb::Expression& expression) {
    const auto pin_second_argument = [&](const std::string& name, ExpressionList& arguments) {
        if (arguments.size() == 2 && (name.starts_with("arg") || name.ends_with("_by"))) {
            PinBinaryCollation(context, arguments[1]);
        }
    };
    if (auto* call = dynamic_cast<duckdb::BoundFunctionExpression*>(&expression)) {
        for (size_t index = 0; call->function.name == "create_sort_key" && index < call->children.size(); index += 2) {
            PinBinaryCollation(context, call->children[index]);
        }
        if (SortsCollatedList(*call) && call->children[0]->type != duckdb::ExpressionType::OPERATOR_COALESCE) {
            PinType(call->children[0], call->children[0]->return_type);
        }
    } else if (auto* aggregate = dynamic_cast<duckdb::BoundAggregateExpression*>(&expression)) {
        pin_second_argument(aggregate->function.name, aggregate->children);
    } else if (auto* window = dynamic_cast<duckdb::BoundWindowExpression*>(&expression);
               window != nullptr && window->aggregate) {
        pin_second_argument(window->aggregate->name, window->children);
    }
}

void PreserveKey(duckdb::ClientContext& context, ExpressionPointer& key) {
    const LogicalType type = key->return_type;
    if (HasCollation(context, type)) {
        key->return_type = LogicalType::VARCHAR_COLLATION(kBinaryCollation);
    } else if (IsChangedBySort(context, type)) {
        // An ordered aggregate also decodes an argument that equals a key, so this is not limited to columns.
        key = duckdb::make_uniq<duckdb::BoundCastExpression>(std::move(key), type, duckdb::DefaultCasts::NopCast);
    }
}

void PreserveOrderKeys(duckdb::ClientContext& context, duckdb::vector<duckdb::BoundOrderByNode>& orders) {
    for (auto& order : orders) {
        PreserveKey(context, order.expression);
    }
}

void PreserveCallKeys(duckdb::ClientContext& context, duckdb::Expression& expression) {
    if (auto* window = dynamic_cast<duckdb::BoundWindowExpression*>(&expression)) {
        for (auto& key : window->partitions) {
            PreserveKey(context, key);
        }
        PreserveOrderKeys(context, window->orders);
        PreserveOrderKeys(context, window->arg_orders);
    } else if (auto* call = dynamic_cast<duckdb::BoundAggregateExpression*>(&expression);
               call != nullptr && call->order_bys) {
        PreserveOrderKeys(context, call->order_bys->orders);
    }
}

/// A suffix of NUL bytes keeps the order of strings, and makes each too long to be inlined.
void AppendPadding(duckdb::DataChunk& arguments, duckdb::ExpressionState& /*state*/, duckdb::Vector& result) {
    duckdb::UnaryExecutor::Execute<duckdb::string_t, duckdb::string_t>(
        arguments.data[0], result, arguments.size(), [&](const duckdb::string_t& key) {
            constexpr size_t kPaddingBytes = duckdb::string_t::INLINE_LENGTH + 1;
            duckdb::string_t padded_key = duckdb::StringVector::EmptyString(result, key.GetSize() + kPaddingBytes);
            std::fill_n(std::copy_n(key.GetData(), key.GetSize(), padded_key.GetDataWriteable()), kPaddingBytes, '\0');
            padded_key.Finalize();
            return padded_key;
        });
}

/// ASOF and range joins use an older sort. Once it spills, it takes the last bytes of an inlined string for an offset.
void PadJoinKeys(duckdb::ClientContext& context, duckdb::LogicalComparisonJoin& join) {
    duckdb::idx_t range_count = 0;
    const bool is_hash_join =
        join.HasEquality(range_count) && !duckdb::DBConfig::GetSetting<duckdb::PreferRangeJoinsSetting>(context);
    if (join.type != duckdb::LogicalOperatorType::LOGICAL_ASOF_JOIN && (is_hash_join || range_count == 0)) {
        return;
    }
    for (auto& condition : join.conditions) {
        for (auto* key : {&condition.left, &condition.right}) {
            if ((*key)->return_type.InternalType() == duckdb::PhysicalType::VARCHAR) {
                duckdb::ScalarFunction function("pad_join_key", {(*key)->return_type}, LogicalType::BLOB,
                                                AppendPadding);
                *key = duckdb::make_uniq<duckdb::BoundFunctionExpression>(LogicalType::BLOB, std::move(function),
                                                                          MakeExpressionList(std::move(*key)), nullptr);
                join.filter_pushdown.reset();
            }
        }
    }
}

}  // namespace

bool IsChangedBySort(duckdb::ClientContext& context, const LogicalType& type) {
    return HasCollation(context, type) || type.id() == LogicalTypeId::INTERVAL || type.id() == LogicalTypeId::TIME_TZ ||
           duckdb::TypeVisitor::Contains(type, [](const LogicalType& part) { return part.IsFloating(); });
}

void PinBinaryCollation(duckdb::ClientContext& context, ExpressionPointer& key) {
    const bool is_pinned = key->type == duckdb::ExpressionType::OPERATOR_COALESCE &&
                           duckdb::StringType::GetCollation(key->return_type) == kBinaryCollation;
    if (!is_pinned && HasCollation(context, key->return_type)) {
        PinType(key, LogicalType::VARCHAR_COLLATION(kBinaryCollation));
    }
}

void PinCollatedKeys(const PassContext& context, OperatorPointer& plan) {
    VisitOperators(*plan, [&](duckdb::LogicalOperator& node) {
        ForEachSubexpression(node, std::bind_front(PinCallKeys, std::ref(context.client)));
    });
}

void PreserveSortedValues(const PassContext& context, OperatorPointer& plan) {
    VisitOperators(*plan, [&](duckdb::LogicalOperator& node) {
        if (auto* sort = dynamic_cast<duckdb::LogicalOrder*>(&node)) {
            PreserveOrderKeys(context.client, sort->orders);
        } else if (auto* distinct = dynamic_cast<duckdb::LogicalDistinct*>(&node);
                   distinct != nullptr && distinct->order_by) {
            PreserveOrderKeys(context.client, distinct->order_by->orders);
        } else if (auto* join = dynamic_cast<duckdb::LogicalComparisonJoin*>(&node)) {
            PadJoinKeys(context.client, *join);
        }
        for (auto& expression : node.expressions) {
            PreserveCallKeys(context.client, *expression);
        }
    });
}

}  // namespace splitplan
