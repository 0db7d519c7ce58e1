#include "duckdb_compat/repeated_expressions.hpp"

#include <duckdb/common/type_visitor.hpp>
#include <duckdb/execution/expression_executor.hpp>
#include <duckdb/planner/expression/bound_function_expression.hpp>
#include <duckdb/planner/expression/bound_operator_expression.hpp>
#include <duckdb/planner/expression/bound_window_expression.hpp>
#include <duckdb/planner/expression_iterator.hpp>

#include <map>

#include "plan/determinism.hpp"
#include "plan/expression_identity.hpp"
#include "plan/subexpressions.hpp"

namespace splitplan {
namespace {

using duckdb::ExpressionType;
using duckdb::FunctionStability;

constexpr const char* kConstantName = "__splitplan_constant";
constexpr const char* kInName = "__splitplan_in";
constexpr const char* kNotInName = "__splitplan_not_in";

ExpressionPointer MakePlaceholder(const char* name, const duckdb::LogicalType& type, ExpressionList arguments,
                                  duckdb::scalar_function_t evaluate, FunctionStability stability) {
    duckdb::ScalarFunction function(name, {}, type, std::move(evaluate));
    function.varargs = duckdb::LogicalTypeId::ANY;
    function.stability = stability;
    function.null_handling = duckdb::FunctionNullHandling::SPECIAL_HANDLING;
    return duckdb::make_uniq<duckdb::BoundFunctionExpression>(type, std::move(function), std::move(arguments), nullptr);
}

/// Finds the constants that compare equal to another one with a different text.
class AmbiguousConstants {
public:
    explicit AmbiguousConstants(duckdb::ClientContext& context) : context_(context) {}

    void CollectConstants(duckdb::LogicalOperator& node) {
        duckdb::LogicalOperatorVisitor::EnumerateExpressions(node,
                                                             [&](ExpressionPointer* root) { CollectFrom(*root); });
    }

    /// Passes each one through a call that also has its text as an argument.
    void LabelConstants(FunctionStability stability) {
        for (const auto& [key, spellings] : constants_) {
            if (spellings.begin()->first == spellings.rbegin()->first) {
                continue;
            }
            for (const auto& [text, constant] : spellings) {
                const auto type = (*constant)->return_type;
                *constant =
                    MakePlaceholder(kConstantName, type, MakeExpressionList(std::move(*constant), MakeConstant(text)),
                                    duckdb::ScalarFunction::NopFunction, stability);
            }
        }
    }

private:
    void CollectFrom(ExpressionPointer& expression) {
        if (!expression->IsFoldable()) {
            duckdb::ExpressionIterator::EnumerateChildren(*expression,
                                                          [&](ExpressionPointer& child) { CollectFrom(child); });
            return;
        }
        const auto has_equal_values = [](const duckdb::LogicalType& type) {
            return type.IsFloating() || type.id() == duckdb::LogicalTypeId::INTERVAL;
        };
        if (duckdb::Value value; duckdb::TypeVisitor::Contains(expression->return_type, has_equal_values) &&
                                 duckdb::ExpressionExecutor::TryEvaluateScalar(context_, *expression, value)) {
            constants_[{value.type().ToString(), value.Hash()}].emplace(value.ToString(), &expression);
        }
    }

    duckdb::ClientContext& context_;
    /// By type and hash, and then by text. Equal values have equal hashes, and a collision only adds labels.
    std::map<std::pair<std::string, duckdb::hash_t>, std::multimap<std::string, ExpressionPointer*>> constants_;
};

/// Returns the operands of `expression` if it is IN or NOT IN, and otherwise nullptr.
ExpressionList* FindMembershipOperands(duckdb::Expression& expression) {
    return expression.type == ExpressionType::COMPARE_IN || expression.type == ExpressionType::COMPARE_NOT_IN
               ? &expression.Cast<duckdb::BoundOperatorExpression>().children
               : nullptr;
}

void HideMembership(ExpressionPointer& expression) {
    // A volatile call is not folded, so it needs no implementation.
    expression = MakePlaceholder(expression->type == ExpressionType::COMPARE_IN ? kInName : kNotInName,
                                 duckdb::LogicalTypeId::BOOLEAN, std::move(*FindMembershipOperands(*expression)),
                                 nullptr, FunctionStability::VOLATILE);
}

void HideVolatileMembership(ExpressionPointer& expression) {
    if (const auto* operands = FindMembershipOperands(*expression);
        operands != nullptr && IsVolatile(*(*operands)[0])) {
        HideMembership(expression);
    }
}

void RemovePlaceholder(ExpressionPointer& expression) {
    auto* call = dynamic_cast<duckdb::BoundFunctionExpression*>(expression.get());
    if (call == nullptr) {
        return;
    }
    const std::string& name = call->function.name;
    if (name == kConstantName) {
        expression = std::move(call->children[0]);
    } else if (name == kInName || name == kNotInName) {
        auto membership = duckdb::make_uniq<duckdb::BoundOperatorExpression>(
            name == kInName ? ExpressionType::COMPARE_IN : ExpressionType::COMPARE_NOT_IN, call->return_type);
        membership->children = std::move(call->children);
        expression = std::move(membership);
    }
}

void RemoveRepeatedKeys(ExpressionList& keys) {
    for (auto& key : std::exchange(keys, {})) {
        if (IsVolatile(*key) || !ContainsIdentical(keys, *key)) {
            keys.push_back(std::move(key));
        }
    }
}

}  // namespace

void AddPlaceholders(const PassContext& context, OperatorPointer& plan) {
    RewriteSubexpressions(*plan, HideVolatileMembership);
    AmbiguousConstants constants(context.client);
    VisitOperators(*plan, [&](duckdb::LogicalOperator& node) { constants.CollectConstants(node); });
    constants.LabelConstants(FunctionStability::VOLATILE);
}

void RemovePlaceholders(const PassContext& /*context*/, OperatorPointer& plan) {
    RewriteSubexpressions(*plan, RemovePlaceholder);
}

void SeparateWindows(const PassContext& context, OperatorPointer& plan) {
    VisitOperators(*plan, [&](duckdb::LogicalOperator& node) {
        if (node.type != duckdb::LogicalOperatorType::LOGICAL_WINDOW) {
            return;
        }
        for (auto& expression : node.expressions) {
            auto& call = expression->Cast<duckdb::BoundWindowExpression>();
            RemoveRepeatedKeys(call.partitions);
            call.partitions_stats.clear();
        }
        AmbiguousConstants constants(context.client);
        constants.CollectConstants(node);
        constants.LabelConstants(FunctionStability::CONSISTENT);
    });
}

}  // namespace splitplan
