#include "plan/expression_identity.hpp"

#include <duckdb/common/type_visitor.hpp>
#include <duckdb/planner/expression/bound_constant_expression.hpp>

#include <algorithm>

#include "plan/subexpressions.hpp"

namespace splitplan {
namespace {

/// Returns the value of `node` if it is a constant that can equal a different value.
const duckdb::Value* FindAmbiguousConstant(const duckdb::Expression* node) {
    if (node->GetExpressionClass() != duckdb::ExpressionClass::BOUND_CONSTANT) {
        return nullptr;
    }
    const duckdb::Value& value = node->Cast<duckdb::BoundConstantExpression>().value;
    const auto is_ambiguous = [](const duckdb::LogicalType& type) {
        return type.IsFloating() || type.id() == duckdb::LogicalTypeId::INTERVAL;
    };
    return duckdb::TypeVisitor::Contains(value.type(), is_ambiguous) ? &value : nullptr;
}

std::vector<const duckdb::Expression*> ListNodes(const duckdb::Expression& root) {
    std::vector<const duckdb::Expression*> nodes;
    ForEachSubexpression(const_cast<duckdb::Expression&>(root),
                         [&](const duckdb::Expression& node) { nodes.push_back(&node); });
    return nodes;
}

}  // namespace

bool AreIdentical(const duckdb::Expression& left, const duckdb::Expression& right) {
    if (!left.Equals(right)) {
        return false;
    }
    const auto left_nodes = ListNodes(left);
    // Equals accepts the operands of AND and OR in any order, which would pair the wrong constants.
    return std::ranges::none_of(left_nodes, FindAmbiguousConstant) ||
           std::ranges::equal(left_nodes, ListNodes(right), [](const auto* left_node, const auto* right_node) {
               const duckdb::Value* value = FindAmbiguousConstant(left_node);
               return left_node->Equals(*right_node) &&
                      (value == nullptr || value->ToString() == FindAmbiguousConstant(right_node)->ToString());
           });
}

bool AreIdentical(const ExpressionList& left, const ExpressionList& right) {
    return std::ranges::equal(left, right,
                              [](const auto& first, const auto& second) { return AreIdentical(*first, *second); });
}

bool AreIdenticalOrders(const duckdb::BoundOrderByNode& left, const duckdb::BoundOrderByNode& right) {
    return left.Equals(right) && AreIdentical(*left.expression, *right.expression);
}

bool ContainsIdentical(const ExpressionList& expressions, const duckdb::Expression& expression) {
    return std::ranges::any_of(expressions, [&](const auto& other) { return AreIdentical(*other, expression); });
}

bool IsNullTest(const duckdb::Expression& expression) {
    return expression.type == duckdb::ExpressionType::OPERATOR_IS_NULL ||
           expression.type == duckdb::ExpressionType::OPERATOR_IS_NOT_NULL;
}

bool HasBinaryEquality(const duckdb::LogicalType& type) {
    // DuckDB applies collations through explicit function calls, so a bare string column compares by its bytes.
    return !duckdb::TypeVisitor::Contains(type, [](const duckdb::LogicalType& part) {
        const auto physical_type = part.InternalType();
        const bool is_binary = part.IsNested() || duckdb::TypeIsIntegral(physical_type) ||
                               physical_type == duckdb::PhysicalType::BOOL ||
                               physical_type == duckdb::PhysicalType::VARCHAR;
        return !is_binary || part.id() == duckdb::LogicalTypeId::TIME_TZ || part.id() == duckdb::LogicalTypeId::VARIANT;
    });
}

}  // namespace splitplan
