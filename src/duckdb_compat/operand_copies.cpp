#include "duckdb_compat/operand_copies.hpp"

#include <duckdb/catalog/catalog.hpp>
#include <duckdb/catalog/catalog_entry/scalar_macro_catalog_entry.hpp>
#include <duckdb/function/lambda_functions.hpp>
#include <duckdb/function/scalar_macro_function.hpp>
#include <duckdb/parser/expression/columnref_expression.hpp>
#include <duckdb/parser/expression/function_expression.hpp>
#include <duckdb/parser/expression/lambda_expression.hpp>
#include <duckdb/parser/parsed_expression_iterator.hpp>
#include <duckdb/planner/expression/list.hpp>
#include <duckdb/planner/expression_iterator.hpp>

#include <map>
#include <ranges>

#include "plan/subexpressions.hpp"

namespace splitplan {
namespace {

using duckdb::ExpressionIterator;
using duckdb::ParsedExpression;
using CopiesByParameter = std::map<std::string, OperandCopies>;

/// In a lambda function, each occurrence of a captured column has its own index.
ExpressionPointer CopyWithoutReferenceIndexes(const duckdb::Expression& expression) {
    auto copy = expression.Copy();
    ExpressionIterator::VisitExpressionMutable<duckdb::BoundReferenceExpression>(
        copy, [](duckdb::BoundReferenceExpression& reference, ExpressionPointer&) { reference.index = 0; });
    return copy;
}

const ParsedExpression& GetMacroBody(duckdb::ClientContext& context, const char* name) {
    auto& entry = duckdb::Catalog::GetSystemCatalog(context).GetEntry<duckdb::ScalarMacroCatalogEntry>(
        context, DEFAULT_SCHEMA, name);
    return *entry.macros[0]->Cast<duckdb::ScalarMacroFunction>().expression;
}

/// Returns true if the descendants of `expression` have the locations of those of `body`, and adds the ones that
/// replace a parameter to `copies`. The root has the location of the call.
bool MatchMacroBody(const ParsedExpression& body, duckdb::Expression& expression, CopiesByParameter& copies) {
    OperandCopies operands;
    ExpressionIterator::EnumerateChildren(expression, [&](ExpressionPointer& child) { operands.push_back(&child); });
    size_t index = 0;
    bool is_match = true;
    duckdb::ParsedExpressionIterator::EnumerateChildren(body, [&](const ParsedExpression& child) {
        // Binding can remove a trailing constant, such as the scale of `round`.
        if (!is_match || index == operands.size()) {
            return;
        }
        ExpressionPointer& operand = SkipConversions(*operands[index++]);
        if (child.type == duckdb::ExpressionType::COLUMN_REF) {
            copies[child.Cast<duckdb::ColumnRefExpression>().GetColumnName()].push_back(&operand);
        } else {
            is_match =
                child.GetQueryLocation() == operand->GetQueryLocation() && MatchMacroBody(child, *operand, copies);
        }
    });
    return is_match && index == operands.size();
}

std::vector<OperandCopies> ListRepeatedArguments(const CopiesByParameter& copies) {
    std::vector<OperandCopies> groups;
    std::ranges::copy_if(copies | std::views::values, std::back_inserter(groups),
                         [](const OperandCopies& group) { return group.size() > 1; });
    return groups;
}

}  // namespace

ExpressionPointer& SkipConversions(ExpressionPointer& expression) {
    ExpressionPointer* operand = nullptr;
    if (auto* cast = dynamic_cast<duckdb::BoundCastExpression*>(expression.get())) {
        operand = &cast->child;
    } else if (auto* call = dynamic_cast<duckdb::BoundFunctionExpression*>(expression.get());
               call != nullptr && call->children.size() == 1 && !call->GetQueryLocation().IsValid()) {
        operand = call->children.data();
    }
    const auto location = expression->GetQueryLocation();
    return operand != nullptr && (!location.IsValid() || location == (*operand)->GetQueryLocation())
               ? SkipConversions(*operand)
               : expression;
}

std::vector<duckdb::idx_t> ListLocations(duckdb::Expression& expression) {
    std::vector<duckdb::idx_t> locations;
    ForEachSubexpression(expression, [&](const duckdb::Expression& node) {
        if (node.GetQueryLocation().IsValid()) {
            locations.push_back(node.GetQueryLocation().GetIndex());
        }
    });
    return locations;
}

bool IsCopyOf(duckdb::Expression& expression, duckdb::Expression& original) {
    const auto locations = ListLocations(original);
    return !locations.empty() && ListLocations(expression) == locations &&
           CopyWithoutReferenceIndexes(expression)->Equals(*CopyWithoutReferenceIndexes(original));
}

BuiltInMacros::BuiltInMacros(duckdb::ClientContext& context)
    : weighted_average_body_(GetMacroBody(context, "weighted_avg")),
      intersection_body_(GetMacroBody(context, "list_intersect")) {
    for (const char* name : {"nullif", "fmod", "round_even", "split_part", "array_pop_back"}) {
        scalar_bodies_.push_back(&GetMacroBody(context, name));
    }
}

std::vector<OperandCopies> BuiltInMacros::FindArgumentCopies(duckdb::Expression& expression) const {
    for (const ParsedExpression* body : scalar_bodies_) {
        if (CopiesByParameter copies; MatchMacroBody(*body, expression, copies)) {
            if (auto groups = ListRepeatedArguments(copies); !groups.empty()) {
                return groups;
            }
        }
    }
    return {};
}

std::vector<OperandCopies> BuiltInMacros::FindArgumentCopies(duckdb::LogicalAggregate& aggregate) const {
    const auto& sums = weighted_average_body_.Cast<duckdb::FunctionExpression>().children;
    std::vector<OperandCopies> groups;
    for (size_t index = 1; index < aggregate.expressions.size(); ++index) {
        if (CopiesByParameter copies; MatchMacroBody(*sums[0], *aggregate.expressions[index - 1], copies) &&
                                      MatchMacroBody(*sums[1], *aggregate.expressions[index], copies)) {
            std::ranges::move(ListRepeatedArguments(copies), std::back_inserter(groups));
        }
    }
    return groups;
}

ExpressionPointer* BuiltInMacros::FindIntersectedList(duckdb::Expression& expression) const {
    const auto& filter = intersection_body_.Cast<duckdb::FunctionExpression>();
    auto* call = dynamic_cast<duckdb::BoundFunctionExpression*>(&expression);
    if (call == nullptr || call->function.name != filter.function_name || !call->bind_info ||
        !(call->children[0]->GetQueryLocation() == filter.children[0]->GetQueryLocation())) {
        return nullptr;
    }
    // The body of the lambda function has no location, so the name of its parameter identifies it.
    const auto& predicate =
        filter.children[1]->Cast<duckdb::LambdaExpression>().expr->Cast<duckdb::FunctionExpression>();
    auto* test = dynamic_cast<duckdb::BoundFunctionExpression*>(
        call->bind_info->Cast<duckdb::ListLambdaBindData>().lambda_expr.get());
    return test != nullptr && test->function.name == predicate.function_name &&
                   SkipConversions(test->children[1])->alias == predicate.children[1]->GetName()
               ? test->children.data()
               : nullptr;
}

}  // namespace splitplan
