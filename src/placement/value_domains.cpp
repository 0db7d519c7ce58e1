#include "placement/value_domains.hpp"

#include <duckdb/planner/expression/bound_case_expression.hpp>
#include <duckdb/planner/expression/bound_columnref_expression.hpp>
#include <duckdb/planner/expression/bound_constant_expression.hpp>
#include <duckdb/planner/expression/bound_window_expression.hpp>
#include <duckdb/planner/expression_iterator.hpp>

#include <algorithm>
#include <set>

#include "placement/selecting_calls.hpp"
#include "plan/column_references.hpp"
#include "plan/expression_identity.hpp"

namespace splitplan {
namespace {

using duckdb::Expression;
using duckdb::ExpressionType;
using enum ColumnExposure;

bool IsRangeOffset(duckdb::WindowBoundary boundary) {
    return boundary == duckdb::WindowBoundary::EXPR_PRECEDING_RANGE ||
           boundary == duckdb::WindowBoundary::EXPR_FOLLOWING_RANGE;
}

bool IsSelectedArgument(Expression& parent, const Expression& child) {
    return ClassifySelection(parent) != ValueSelection::kNone && GetArguments(parent)[0].get() == &child;
}

/// DuckDB's optimizer compares the text of a regular expression's match with BLOB bounds, which need not be UTF-8 and
/// so have no rank among the texts.
bool HasBinaryBound(const Expression& comparison) {
    std::set<duckdb::LogicalTypeId> type_ids;
    duckdb::ExpressionIterator::EnumerateChildren(
        comparison, [&](const Expression& operand) { type_ids.insert(operand.return_type.id()); });
    return type_ids.contains(duckdb::LogicalTypeId::BLOB) && type_ids.contains(duckdb::LogicalTypeId::VARCHAR);
}

bool IsSortKey(const duckdb::vector<duckdb::BoundOrderByNode>& orders, const Expression& operand) {
    return std::ranges::any_of(orders, [&](const auto& order) { return order.expression.get() == &operand; });
}

/// Returns what `parent` must know about the value of its operand `child`.
ColumnExposure GetOperandExposure(Expression& parent, const Expression& child) {
    if (IsNullTest(parent)) {
        return kCarried;
    }
    if (IsSelectedArgument(parent, child)) {
        if (ClassifySelection(parent) == ValueSelection::kExtreme) {
            return kRanked;
        }
        return IsDistinctCall(parent) ? kGrouped : kCarried;
    }
    // The key of arg_min or arg_max.
    if (ClassifySelection(parent) != ValueSelection::kNone && GetArguments(parent).size() == 2 &&
        GetArguments(parent)[1].get() == &child && parent.type != ExpressionType::WINDOW_NTH_VALUE) {
        return kRanked;
    }
    if (const auto* aggregate = dynamic_cast<const duckdb::BoundAggregateExpression*>(&parent);
        aggregate != nullptr && aggregate->order_bys && IsSortKey(aggregate->order_bys->orders, child)) {
        return kRanked;
    }
    if (parent.GetExpressionClass() == duckdb::ExpressionClass::BOUND_WINDOW) {
        const auto& window = parent.Cast<duckdb::BoundWindowExpression>();
        if (std::ranges::any_of(window.partitions, [&](const auto& key) { return key.get() == &child; })) {
            return kGrouped;
        }
        // fill interpolates along the sort key.
        if (IsSortKey(window.orders, child) || IsSortKey(window.arg_orders, child)) {
            return window.type == ExpressionType::WINDOW_FILL || IsRangeOperand(parent, child) ? kComputed : kRanked;
        }
    }
    return kComputed;
}

}  // namespace

void ValueDomains::AddUploadedColumn(duckdb::ColumnBinding binding, UploadColumnIndex index,
                                     const duckdb::LogicalType& type) {
    domains_.push_back(
        {.columns = {index}, .has_binary_equality = HasBinaryEquality(type), .is_nested = type.IsNested()});
    SetDomain(binding, &domains_.back());
}

ValueDomain* ValueDomains::AddPrivateConstant(Expression& expression) {
    domains_.push_back({.expressions = {&expression},
                        .constant = expression.Cast<duckdb::BoundConstantExpression>().value,
                        .is_nested = expression.return_type.IsNested()});
    return &domains_.back();
}

ValueDomain* ValueDomains::FindDomain(duckdb::ColumnBinding binding) {
    auto* domain = FindRoot(domains_by_binding_[binding]);
    return domain != nullptr && domain->exposure < kJoinKey ? domain : nullptr;
}

ValueDomain* ValueDomains::VisitExpression(Expression& expression) {
    auto* domain = FindRoot(DeriveDomain(expression));
    if (domain != nullptr) {
        domain->expressions.push_back(&expression);
    }
    return domain;
}

void ValueDomains::Expose(ValueDomain* domain, ColumnExposure exposure) {
    if (auto* root = FindRoot(domain)) {
        const bool is_compared = exposure == kGrouped || exposure == kRanked;
        root->exposure = std::max(root->exposure, is_compared && !root->has_binary_equality ? kComputed : exposure);
    }
}

void ValueDomains::ExposeEquality(ValueDomain* domain) {
    if (auto* root = FindRoot(domain); root != nullptr && !root->has_binary_equality) {
        root->needs_values = true;
    } else {
        Expose(domain, kGrouped);
    }
}

void ValueDomains::ResolveNeededValues() {
    for (ValueDomain& domain : domains_) {
        if (domain.needs_values && domain.exposure < kJoinKey) {
            domain.exposure = kComputed;
        }
    }
}

ValueDomain* ValueDomains::MixOperands(const std::vector<Operand>& operands) {
    return CompareOperands(operands, kCarried, kComputed);
}

ValueDomain* ValueDomains::CompareOperands(std::vector<Operand> operands, ColumnExposure id_exposure,
                                           ColumnExposure value_exposure) {
    for (auto& operand : operands) {
        // Its id belongs to no dictionary.
        if (operand.domain != nullptr && operand.domain->constant) {
            Expose(std::exchange(operand.domain, nullptr), kComputed);
        }
    }
    const bool are_all_local = std::ranges::all_of(operands, [](const Operand& operand) {
        return operand.domain != nullptr ||
               (operand.expression != nullptr && operand.expression->type == ExpressionType::VALUE_CONSTANT);
    });
    const bool can_use_ids = are_all_local && std::ranges::all_of(operands, [&](const Operand& operand) {
                                 // A comparison of nested values can depend on the NULLs inside them.
                                 return operand.domain == nullptr || id_exposure == kCarried ||
                                        (operand.domain->has_binary_equality && !operand.domain->is_nested);
                             });
    const bool merges_domains = can_use_ids || (are_all_local && value_exposure == kJoinKey);
    ValueDomain* domain = nullptr;
    for (const auto& operand : operands) {
        auto* root = merges_domains ? FindRoot(operand.domain) : nullptr;
        if (root != nullptr && !can_use_ids) {
            root->needs_values = true;
        } else {
            Expose(operand.domain, can_use_ids ? id_exposure : value_exposure);
        }
        if (domain != nullptr && root != nullptr && root != domain && value_exposure != kJoinKey) {
            domain->mixes_columns = true;
        }
        domain = MergeDomains(domain, root);
    }
    for (const auto& operand : operands) {
        if (domain != nullptr && operand.domain == nullptr) {
            domain->expressions.push_back(operand.expression);
        }
    }
    return domain;
}

ValueDomain* ValueDomains::FindRoot(ValueDomain* domain) const {
    while (merge_targets_.contains(domain)) {
        domain = merge_targets_.at(domain);
    }
    return domain;
}

ValueDomain* ValueDomains::MergeDomains(ValueDomain* left, ValueDomain* right) {
    if (left == nullptr || right == nullptr || left == right) {
        return left != nullptr ? left : right;
    }
    std::ranges::copy(std::exchange(right->columns, {}), std::back_inserter(left->columns));
    std::ranges::copy(std::exchange(right->expressions, {}), std::back_inserter(left->expressions));
    left->exposure = std::max(left->exposure, right->exposure);
    left->mixes_columns = left->mixes_columns || right->mixes_columns;
    left->needs_values = left->needs_values || right->needs_values;
    merge_targets_[right] = left;
    return left;
}

std::vector<ValueDomains::Operand> ValueDomains::VisitOperands(Expression& expression) {
    std::vector<Operand> operands;
    duckdb::ExpressionIterator::EnumerateChildren(expression, [&](Expression& child) {
        operands.push_back({.domain = VisitExpression(child), .expression = &child});
    });
    return operands;
}

ValueDomain* ValueDomains::VisitCase(Expression& expression) {
    const auto& checks = expression.Cast<duckdb::BoundCaseExpression>().case_checks;
    std::vector<Operand> results;
    for (const auto& operand : VisitOperands(expression)) {
        if (std::ranges::any_of(checks,
                                [&](const auto& check) { return check.when_expr.get() == operand.expression; })) {
            Expose(operand.domain, kComputed);
        } else {
            results.push_back(operand);
        }
    }
    return MixOperands(results);
}

ValueDomain* ValueDomains::VisitCall(Expression& expression) {
    ValueDomain* domain = nullptr;
    for (const auto& operand : VisitOperands(expression)) {
        Expose(operand.domain, GetOperandExposure(expression, *operand.expression));
        if (IsSelectedArgument(expression, *operand.expression) &&
            ClassifySelection(expression) != ValueSelection::kCount) {
            domain = operand.domain;
        }
    }
    return domain;
}

ValueDomain* ValueDomains::VisitOffsetCall(Expression& expression) {
    const auto& window = expression.Cast<duckdb::BoundWindowExpression>();
    if (!window.default_expr) {
        return VisitCall(expression);
    }
    std::vector<Operand> results;
    for (const auto& operand : VisitOperands(expression)) {
        if (operand.expression == window.children[0].get() || operand.expression == window.default_expr.get()) {
            results.push_back(operand);
        } else {
            Expose(operand.domain, GetOperandExposure(expression, *operand.expression));
        }
    }
    return MixOperands(results);
}

ValueDomain* ValueDomains::DeriveDomain(Expression& expression) {
    using enum ExpressionType;
    switch (expression.type) {
        case BOUND_COLUMN_REF:
            return FindDomain(expression.Cast<duckdb::BoundColumnRefExpression>().binding);
        case OPERATOR_COALESCE:
            return MixOperands(VisitOperands(expression));
        case CASE_EXPR:
            return VisitCase(expression);
        case WINDOW_LAG:
        case WINDOW_LEAD:
            return VisitOffsetCall(expression);
        case COMPARE_EQUAL:
        case COMPARE_NOTEQUAL:
        case COMPARE_DISTINCT_FROM:
        case COMPARE_NOT_DISTINCT_FROM:
        case COMPARE_IN:
        case COMPARE_NOT_IN:
            CompareOperands(VisitOperands(expression), kGrouped, kComputed);
            return nullptr;
        case COMPARE_LESSTHAN:
        case COMPARE_LESSTHANOREQUALTO:
        case COMPARE_GREATERTHAN:
        case COMPARE_GREATERTHANOREQUALTO:
        case COMPARE_BETWEEN:
            if (HasBinaryBound(expression)) {
                return VisitCall(expression);
            }
            CompareOperands(VisitOperands(expression), kRanked, kComputed);
            return nullptr;
        default:
            return VisitCall(expression);
    }
}

bool IsRangeOperand(const Expression& parent, const Expression& operand) {
    const auto* window = dynamic_cast<const duckdb::BoundWindowExpression*>(&parent);
    return window != nullptr && (IsRangeOffset(window->start) || IsRangeOffset(window->end)) &&
           (&operand == window->start_expr.get() || &operand == window->end_expr.get() ||
            &operand == window->orders[0].expression.get());
}

bool CanRevealOperands(const Expression& expression, const BindingList& join_keys) {
    ValueDomains domains;
    duckdb::ExpressionIterator::VisitExpression<duckdb::BoundColumnRefExpression>(expression, [&](const auto& column) {
        if (!FindBinding(join_keys, column.binding)) {
            domains.AddUploadedColumn(column.binding, {}, column.return_type);
        }
    });
    const auto copy = expression.Copy();
    domains.Expose(domains.VisitExpression(*copy), kComputed);
    domains.ResolveNeededValues();
    return std::ranges::any_of(domains.GetDomains(), [](const auto& domain) { return domain.exposure >= kJoinKey; });
}

}  // namespace splitplan
