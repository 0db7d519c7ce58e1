#include "plan/plan_redaction.hpp"

#include <absl/strings/str_join.h>
#include <absl/strings/str_replace.h>
#include <duckdb/common/enum_util.hpp>
#include <duckdb/common/enums/date_part_specifier.hpp>
#include <duckdb/parser/keyword_helper.hpp>
#include <duckdb/planner/column_binding_map.hpp>
#include <duckdb/planner/expression/list.hpp>
#include <duckdb/planner/expression_iterator.hpp>
#include <duckdb/planner/logical_operator_visitor.hpp>
#include <duckdb/planner/operator/logical_aggregate.hpp>
#include <duckdb/planner/operator/logical_comparison_join.hpp>

#include <algorithm>
#include <format>
#include <set>

#include "plan/plan_builder.hpp"
#include "plan/plan_leaves.hpp"

namespace splitplan {
namespace {

using duckdb::Expression;
using duckdb::ExpressionClass;
using duckdb::ExpressionType;
using duckdb::LogicalOperator;
using duckdb::LogicalOperatorType;

constexpr size_t kMaxInlinedLength = 300;
constexpr size_t kMaxPlanLength = 16 << 10;
constexpr size_t kMaxLiteralCount = 64;
constexpr size_t kMaxLiteralLength = 100;

std::string MakeLiteralMarker(size_t literal_index) { return std::format("\x01{}\x02", literal_index); }

/// Omits ENUM labels, field names and aliases.
std::string FormatType(const duckdb::LogicalType& type) {
    return type.id() == duckdb::LogicalTypeId::DECIMAL
               ? std::format("DECIMAL({},{})", duckdb::DecimalType::GetWidth(type), duckdb::DecimalType::GetScale(type))
               : duckdb::EnumUtil::ToString(type.id());
}

/// Returns the SQL string of the date part that the first argument of `call` names, if it is such a function.
std::optional<std::string> FindDatePart(const duckdb::BoundFunctionExpression& call) {
    static const std::set<std::string> kFunctionNames = {"date_trunc", "datetrunc", "date_part", "datepart",
                                                         "date_diff",  "datediff",  "date_sub",  "datesub"};
    if (!kFunctionNames.contains(call.function.name) || call.children.empty() ||
        call.children[0]->type != ExpressionType::VALUE_CONSTANT) {
        return std::nullopt;
    }
    duckdb::DatePartSpecifier part{};
    if (!duckdb::TryGetDatePartSpecifier(call.children[0]->Cast<duckdb::BoundConstantExpression>().value.ToString(),
                                         part)) {
        return std::nullopt;
    }
    return std::format("'{}'", duckdb::StringUtil::Lower(duckdb::EnumUtil::ToString(part)));
}

std::string FormatCall(const std::string& name, const std::vector<std::string>& arguments) {
    if (arguments.size() == 2 && !absl::ascii_isalpha(name[0]) && name[0] != '_') {
        return std::format("({} {} {})", arguments[0], name, arguments[1]);
    }
    return std::format("{}({})", name, absl::StrJoin(arguments, ", "));
}

}  // namespace

class RedactedPlan::Writer {
public:
    explicit Writer(RedactedPlan& result) : result_(result) {}

    void AppendSubtree(LogicalOperator& node, uint32_t depth) {
        if (length_ > kMaxPlanLength) {
            return;
        }
        const std::string alias = std::format("t{}", result_.operators_.size());
        proto::RecordedOperator& record = *result_.operators_.Add();
        for (const auto& child : node.children) {
            AppendSubtree(*child, depth + 1);
        }
        record.set_name(node.GetName());
        record.set_depth(depth);
        if (length_ <= kMaxPlanLength) {
            DescribeOperator(node, record);
        }
        DefineColumns(node, alias, record);
        length_ += record.ByteSizeLong();
    }

private:
    struct Column {
        std::string text;
        std::string table_name;
        uint32_t column_id = 0;  ///< Not 0 if this is an unchanged column of a table.
    };

    void DescribeOperator(LogicalOperator& node, proto::RecordedOperator& record) {
        if (const auto* join = dynamic_cast<duckdb::LogicalJoin*>(&node)) {
            record.set_join_type(duckdb::EnumUtil::ToString(join->join_type));
        }
        if (const auto* join = dynamic_cast<duckdb::LogicalComparisonJoin*>(&node)) {
            for (const duckdb::JoinCondition& condition : join->conditions) {
                record.add_expressions(FormatComparison(condition.comparison, *condition.left, *condition.right));
            }
            if (join->predicate) {
                record.add_expressions(FormatExpression(*join->predicate));
            }
        } else if (const auto* aggregate = dynamic_cast<duckdb::LogicalAggregate*>(&node)) {
            for (const auto& group : aggregate->groups) {
                record.add_groups(FormatExpression(*group));
            }
            for (const auto& call : aggregate->expressions) {
                record.add_expressions(FormatExpression(*call));
            }
        } else {
            duckdb::LogicalOperatorVisitor::EnumerateExpressions(
                node, [&](ExpressionPointer* expression) { record.add_expressions(FormatExpression(**expression)); });
        }
    }

    /// Names the output columns of `node` that are not those of its children.
    void DefineColumns(LogicalOperator& node, const std::string& alias, proto::RecordedOperator& record) {
        const BindingList bindings = node.GetColumnBindings();
        const bool is_projection = node.type == LogicalOperatorType::LOGICAL_PROJECTION;
        const bool is_aggregate = node.type == LogicalOperatorType::LOGICAL_AGGREGATE_AND_GROUP_BY;
        const auto* scan = dynamic_cast<LogicalRemoteScan*>(&node);
        if (scan != nullptr) {
            record.set_table_name(scan->table.name());
        }
        for (int index = 0; std::cmp_less(index, bindings.size()); ++index) {
            Column column;
            if (scan != nullptr) {
                column = DescribeTableColumn(*scan, scan->column_ids[index], alias);
                record.add_expressions(column.text);
                record.set_alias(alias);
            } else if (const Column* source = is_projection ? FindColumn(*node.expressions[index]) : nullptr) {
                column = *source;
            } else if (index < record.groups_size()) {
                column.text = record.groups(index);
            } else if ((is_projection || is_aggregate) && index - record.groups_size() < record.expressions_size()) {
                column.text = record.expressions(index - record.groups_size());
            }
            const bool needs_name = column.text.empty() || column.text.size() > kMaxInlinedLength;
            if (needs_name) {
                column.text = std::format("{}.c{}", alias, index);
            }
            if (columns_.emplace(bindings[index], std::move(column)).second && needs_name) {
                record.set_alias(alias);
            }
        }
    }

    static Column DescribeTableColumn(const LogicalRemoteScan& scan, uint32_t column_id, const std::string& alias) {
        const auto schema = std::ranges::find(scan.table.columns(), column_id, &proto::ColumnSchema::column_id);
        if (schema == scan.table.columns().end()) {
            return {.text = "NULL"};
        }
        return {.text = std::format("{}.{}", alias, duckdb::KeywordHelper::WriteOptionallyQuoted(schema->name())),
                .table_name = scan.table.name(),
                .column_id = column_id};
    }

    [[nodiscard]] const Column* FindColumn(const Expression& expression) const {
        const auto binding = GetReferencedBinding(expression);
        const auto entry = binding ? columns_.find(*binding) : columns_.end();
        return entry == columns_.end() ? nullptr : &entry->second;
    }

    /// Formats `operand`, which is compared with `other` for equality.
    std::string FormatOperand(const Expression& operand, const Expression& other) {
        const Column* column = FindColumn(other);
        if (operand.type != ExpressionType::VALUE_CONSTANT || column == nullptr || column->column_id == 0 ||
            result_.literals_.size() >= kMaxLiteralCount) {
            return FormatExpression(operand);
        }
        const duckdb::Value& value = operand.Cast<duckdb::BoundConstantExpression>().value;
        if (value.IsNull() || value.ToString().size() > kMaxLiteralLength) {
            return FormatExpression(operand);
        }
        result_.literals_.push_back({.table_name = column->table_name, .column_id = column->column_id, .value = value});
        return MakeLiteralMarker(result_.literals_.size() - 1);
    }

    std::string FormatComparison(ExpressionType type, const Expression& left, const Expression& right) {
        const bool is_equality = type == ExpressionType::COMPARE_EQUAL || type == ExpressionType::COMPARE_NOTEQUAL;
        return std::format("({} {} {})", is_equality ? FormatOperand(left, right) : FormatExpression(left),
                           duckdb::ExpressionTypeToOperator(type),
                           is_equality ? FormatOperand(right, left) : FormatExpression(right));
    }

    std::string FormatMembership(const duckdb::BoundOperatorExpression& membership) {
        const Expression& key = *membership.children[0];
        std::vector<std::string> items;
        for (size_t index = 1; index < membership.children.size(); ++index) {
            items.push_back(FormatOperand(*membership.children[index], key));
        }
        items.erase(std::ranges::unique(items).begin(), items.end());
        return std::format("({} {}IN ({}))", FormatExpression(key),
                           membership.type == ExpressionType::COMPARE_NOT_IN ? "NOT " : "", absl::StrJoin(items, ", "));
    }

    std::vector<std::string> FormatList(const ExpressionList& expressions) {
        std::vector<std::string> texts;
        for (const auto& expression : expressions) {
            texts.push_back(FormatExpression(*expression));
        }
        return texts;
    }

    std::string FormatOrder(const duckdb::vector<duckdb::BoundOrderByNode>& orders) {
        return absl::StrJoin(orders, ", ", [&](std::string* text, const duckdb::BoundOrderByNode& order) {
            text->append(FormatExpression(*order.expression))
                .append(order.type == duckdb::OrderType::DESCENDING ? " DESC" : "");
        });
    }

    std::string FormatAggregate(const duckdb::BoundAggregateExpression& call) {
        return std::format("{}({}{}{}){}", call.function.name, call.IsDistinct() ? "DISTINCT " : "",
                           absl::StrJoin(FormatList(call.children), ", "),
                           call.order_bys ? " ORDER BY " + FormatOrder(call.order_bys->orders) : "",
                           call.filter ? std::format(" FILTER (WHERE {})", FormatExpression(*call.filter)) : "");
    }

    /// Omits the frame.
    std::string FormatWindow(const duckdb::BoundWindowExpression& call) {
        return std::format(
            "{}({}) OVER ({}{}{})", call.aggregate ? call.aggregate->name : duckdb::ExpressionTypeToString(call.type),
            absl::StrJoin(FormatList(call.children), ", "), call.partitions.empty() ? "" : "PARTITION BY ",
            absl::StrJoin(FormatList(call.partitions), ", "),
            call.orders.empty() ? "" : " ORDER BY " + FormatOrder(call.orders));
    }

    std::string FormatCase(const duckdb::BoundCaseExpression& expression) {
        std::string text = "CASE";
        for (const duckdb::BoundCaseCheck& check : expression.case_checks) {
            text +=
                std::format(" WHEN {} THEN {}", FormatExpression(*check.when_expr), FormatExpression(*check.then_expr));
        }
        return std::format("{} ELSE {} END", text, FormatExpression(*expression.else_expr));
    }

    std::string FormatBetween(const duckdb::BoundBetweenExpression& range) {
        return std::format("({} AND {})",
                           FormatComparison(range.lower_inclusive ? ExpressionType::COMPARE_GREATERTHANOREQUALTO
                                                                  : ExpressionType::COMPARE_GREATERTHAN,
                                            *range.input, *range.lower),
                           FormatComparison(range.upper_inclusive ? ExpressionType::COMPARE_LESSTHANOREQUALTO
                                                                  : ExpressionType::COMPARE_LESSTHAN,
                                            *range.input, *range.upper));
    }

    std::string FormatOperator(const Expression& expression) {
        if (expression.type == ExpressionType::COMPARE_IN || expression.type == ExpressionType::COMPARE_NOT_IN) {
            return FormatMembership(expression.Cast<duckdb::BoundOperatorExpression>());
        }
        std::vector<std::string> operands;
        duckdb::ExpressionIterator::EnumerateChildren(
            expression, [&](const Expression& child) { operands.push_back(FormatExpression(child)); });
        switch (expression.type) {
            case ExpressionType::CONJUNCTION_AND:
                return std::format("({})", absl::StrJoin(operands, " AND "));
            case ExpressionType::CONJUNCTION_OR:
                return std::format("({})", absl::StrJoin(operands, " OR "));
            case ExpressionType::OPERATOR_NOT:
                return std::format("(NOT {})", operands.at(0));
            case ExpressionType::OPERATOR_IS_NULL:
                return std::format("({} IS NULL)", operands.at(0));
            case ExpressionType::OPERATOR_IS_NOT_NULL:
                return std::format("({} IS NOT NULL)", operands.at(0));
            default:
                return FormatCall(duckdb::ExpressionTypeToString(expression.type), operands);
        }
    }

    /// The limit on the number of nodes bounds the work for operands that are written twice.
    std::string FormatExpression(const Expression& expression) {
        constexpr size_t kMaxNodeCount = 2000;
        if (++node_count_ > kMaxNodeCount) {
            return "?";
        }
        switch (expression.GetExpressionClass()) {
            case ExpressionClass::BOUND_COLUMN_REF: {
                const Column* column = FindColumn(expression);
                return column != nullptr ? column->text : "?";
            }
            case ExpressionClass::BOUND_CONSTANT:
                return expression.Cast<duckdb::BoundConstantExpression>().value.IsNull() ? "NULL" : "?";
            case ExpressionClass::BOUND_CAST: {
                const auto& cast = expression.Cast<duckdb::BoundCastExpression>();
                return std::format("{}CAST({} AS {})", cast.try_cast ? "TRY_" : "", FormatExpression(*cast.child),
                                   FormatType(cast.return_type));
            }
            case ExpressionClass::BOUND_COMPARISON: {
                const auto& comparison = expression.Cast<duckdb::BoundComparisonExpression>();
                return FormatComparison(comparison.type, *comparison.left, *comparison.right);
            }
            case ExpressionClass::BOUND_FUNCTION: {
                const auto& call = expression.Cast<duckdb::BoundFunctionExpression>();
                auto arguments = FormatList(call.children);
                if (auto part = FindDatePart(call)) {
                    arguments[0] = std::move(*part);
                }
                return FormatCall(call.function.name, arguments);
            }
            case ExpressionClass::BOUND_AGGREGATE:
                return FormatAggregate(expression.Cast<duckdb::BoundAggregateExpression>());
            case ExpressionClass::BOUND_WINDOW:
                return FormatWindow(expression.Cast<duckdb::BoundWindowExpression>());
            case ExpressionClass::BOUND_CASE:
                return FormatCase(expression.Cast<duckdb::BoundCaseExpression>());
            case ExpressionClass::BOUND_BETWEEN:
                return FormatBetween(expression.Cast<duckdb::BoundBetweenExpression>());
            default:
                return FormatOperator(expression);
        }
    }

    RedactedPlan& result_;
    duckdb::column_binding_map_t<Column> columns_;
    size_t length_ = 0;
    size_t node_count_ = 0;
};

RedactedPlan::RedactedPlan(LogicalOperator& plan) { Writer(*this).AppendSubtree(plan, 0); }

google::protobuf::RepeatedPtrField<proto::RecordedOperator> RedactedPlan::BuildOperators(
    const std::function<bool(const ColumnLiteral&)>& is_public) const {
    std::vector<std::pair<std::string, std::string>> replacements;
    replacements.reserve(literals_.size());
    for (const ColumnLiteral& literal : literals_) {
        replacements.emplace_back(MakeLiteralMarker(replacements.size()),
                                  is_public(literal) ? literal.value.ToSQLString() : "?");
    }
    auto operators = operators_;
    for (proto::RecordedOperator& record : operators) {
        for (auto* texts : {record.mutable_expressions(), record.mutable_groups()}) {
            for (std::string& text : *texts) {
                absl::StrReplaceAll(replacements, &text);
            }
        }
    }
    return operators;
}

}  // namespace splitplan
