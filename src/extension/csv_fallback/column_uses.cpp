#include "extension/csv_fallback/column_uses.hpp"

#include <duckdb/planner/column_binding_map.hpp>
#include <duckdb/planner/expression/list.hpp>
#include <duckdb/planner/expression_iterator.hpp>
#include <duckdb/planner/operator/list.hpp>
#include <duckdb/planner/operator/logical_pivot.hpp>

#include <deque>
#include <format>
#include <ranges>
#include <set>

#include "plan/plan_builder.hpp"
#include "plan/subexpressions.hpp"

namespace splitplan {
namespace {

using duckdb::Expression;
using duckdb::ExpressionClass;
using duckdb::ExpressionType;
using duckdb::LogicalOperator;
using duckdb::LogicalOperatorType;

/// A text column of one scan. Each reader of a CTE and each correlated subquery has its own copy.
struct CsvColumnOrigin {
    CsvColumnName name;
    bool is_used = false;             ///< Returned, compared or sorted without a cast.
    bool is_used_as_text = false;     ///< In a way that the date type would break.
    bool is_filtered = false;         ///< An operator that has been traced so far can drop its rows.
    bool is_cast = false;             ///< Every row that remains passes a cast.
    bool is_cast_unfiltered = false;  ///< Every row of the file passes a cast.
    bool is_matched = false;          ///< Every row that remains has a match in an equality join on its text.
};

/// What an expression or an operator's output column has to do with the scanned columns.
struct Lineage {
    CsvColumnOrigin* column = nullptr;        ///< The column that it equals.
    std::set<CsvColumnOrigin*> text_sources;  ///< The columns from whose text it is computed, including `column`.
    std::set<CsvColumnOrigin*> cast_columns;  ///< The columns that it casts whenever it is evaluated.
};

/// Such an operator writes or prepares the rows of its children, and has no real column bindings.
bool IsStatement(const LogicalOperator& node) {
    return node.type >= LogicalOperatorType::LOGICAL_INSERT || node.type == LogicalOperatorType::LOGICAL_COPY_TO_FILE;
}

bool IsEquality(ExpressionType type) {
    return type == ExpressionType::COMPARE_EQUAL || type == ExpressionType::COMPARE_NOT_DISTINCT_FROM;
}

bool IsDateLiteral(const Expression& expression) {
    if (const auto* cast = dynamic_cast<const duckdb::BoundCastExpression*>(&expression)) {
        return IsDateLiteral(*cast->child);
    }
    const auto* constant = dynamic_cast<const duckdb::BoundConstantExpression*>(&expression);
    return constant != nullptr && duckdb::Value(constant->value).DefaultTryCastAs(duckdb::LogicalType::DATE);
}

/// A test for '' means the same for a date and for its text, so it does not count.
bool IsComparison(const Expression& expression) {
    if (const auto* comparison = dynamic_cast<const duckdb::BoundComparisonExpression*>(&expression)) {
        return !comparison->right->Equals(duckdb::BoundConstantExpression(duckdb::Value("")));
    }
    if (const auto* function = dynamic_cast<const duckdb::BoundFunctionExpression*>(&expression)) {
        return function->function.name == "greatest" || function->function.name == "least";
    }
    return expression.GetExpressionClass() == ExpressionClass::BOUND_BETWEEN ||
           expression.type == ExpressionType::COMPARE_IN || expression.type == ExpressionType::COMPARE_NOT_IN;
}

enum class LabelKind : uint8_t { kUnknown, kText, kIsoDate };

/// A PIVOT with many labels is a LogicalPivot. It joins the labels of several keys with '_'.
LabelKind GetLabelKind(const duckdb::LogicalPivot& pivot) {
    const auto is_date = [](const std::string& text) {
        return duckdb::Value(text).DefaultTryCastAs(duckdb::LogicalType::DATE);
    };
    const auto has_date = [&](const std::string& label) {
        return std::ranges::any_of(duckdb::StringUtil::Split(label, '_'), is_date);
    };
    const auto& labels = pivot.bound_pivot.pivot_values;
    if (std::ranges::none_of(labels, has_date)) {
        return LabelKind::kText;
    }
    const auto is_one_date = [&](const std::string& label) {
        return label.find('_') == std::string::npos && is_date(label);
    };
    return std::ranges::all_of(labels, is_one_date) ? LabelKind::kIsoDate : LabelKind::kUnknown;
}

constexpr std::string_view kPivotKeyPrefix = "__internal_pivot_ref";

/// The keys of a LogicalPivot have this alias and their number from 1, and are then only matched with its labels.
bool IsPivotKey(const Expression& expression) {
    return expression.type == ExpressionType::BOUND_COLUMN_REF && expression.alias.starts_with(kPivotKeyPrefix);
}

bool IsDateOrTimestamp(const Expression& expression) {
    return expression.return_type == duckdb::LogicalType::DATE ||
           expression.return_type == duckdb::LogicalType::TIMESTAMP;
}

/// Returns the keys by alias, each with true if it is a date. The first operator that has keys belongs to `pivot`, and
/// a later one to a PIVOT in its source.
std::map<std::string, bool> ListPivotKeys(duckdb::LogicalPivot& pivot) {
    std::map<std::string, bool> keys;
    for (LogicalOperator* node = &pivot; keys.empty() && !node->children.empty(); node = node->children[0].get()) {
        ForEachSubexpression(*node, [&](Expression& expression) {
            if (IsPivotKey(expression)) {
                keys[expression.alias] |= IsDateOrTimestamp(expression);
            }
        });
    }
    return keys;
}

/// Returns the parts between '_' of the first label of `pivot` that can belong to the key with `alias`.
std::vector<std::string> FindLabelParts(duckdb::LogicalPivot& pivot, const std::string& alias) {
    const auto& labels = pivot.bound_pivot.pivot_values;
    const auto parts = duckdb::StringUtil::Split(labels.empty() ? "" : labels.front(), '_');
    const size_t key_count = ListPivotKeys(pivot).size();
    for (size_t index = 0; index < key_count && key_count <= parts.size(); ++index) {
        if (alias == std::format("{}{}", kPivotKeyPrefix, index + 1)) {
            return {std::next(parts.begin(), static_cast<ptrdiff_t>(index)),
                    std::prev(parts.end(), static_cast<ptrdiff_t>(key_count - index - 1))};
        }
    }
    return {parts.begin(), parts.end()};
}

/// Returns true if each label has fewer ISO dates and NULLs than `date_key_count`, and therefore matches no row.
bool HasTooFewDatesPerLabel(const duckdb::LogicalPivot& pivot, size_t date_key_count) {
    const auto can_match_date = [](const std::string& text) {
        return text == "NULL" || duckdb::Value(text).DefaultTryCastAs(duckdb::LogicalType::DATE);
    };
    return std::ranges::all_of(pivot.bound_pivot.pivot_values, [&](const std::string& label) {
        return std::cmp_less(std::ranges::count_if(duckdb::StringUtil::Split(label, '_'), can_match_date),
                             date_key_count);
    });
}

/// A PIVOT with few labels filters each aggregate with `key IS NOT DISTINCT FROM label`.
const Expression* FindTestedLabel(const Expression& expression) {
    if (expression.type != ExpressionType::COMPARE_NOT_DISTINCT_FROM) {
        return nullptr;
    }
    const Expression* label = expression.Cast<duckdb::BoundComparisonExpression>().right.get();
    if (const auto* cast = dynamic_cast<const duckdb::BoundCastExpression*>(label)) {
        label = cast->child.get();
    }
    return label->type == ExpressionType::VALUE_CONSTANT ? label : nullptr;
}

bool IsTextLabelTest(const Expression& expression) {
    const Expression* label = FindTestedLabel(expression);
    return label != nullptr && !IsDateLiteral(*label);
}

bool IsIndependentOfOperandType(const Expression& expression) {
    const auto* call = dynamic_cast<const duckdb::BoundAggregateExpression*>(&expression);
    return (call != nullptr && call->function.name == "count") || expression.type == ExpressionType::OPERATOR_IS_NULL ||
           expression.type == ExpressionType::OPERATOR_IS_NOT_NULL;
}

/// Visits a plan from its scans upwards.
class ColumnTracer {
public:
    explicit ColumnTracer(const DateFormatsByPattern& applied_formats) : applied_formats_(applied_formats) {}

    std::map<CsvColumnName, CsvColumnUses> TracePlan(LogicalOperator& plan) {
        TraceOperator(plan);
        ReturnColumns(plan);
        for (auto& [name, uses] : uses_) {
            const auto has_scan = [&](const auto& matches) {
                return std::ranges::any_of(columns_, [&](const CsvColumnOrigin& column) {
                    return column.name == name && std::invoke(matches, column);
                });
            };
            const auto bypasses_cast = [](const CsvColumnOrigin& column) { return column.is_used && !column.is_cast; };
            uses.needs_date_type = has_scan(&CsvColumnOrigin::is_used) &&
                                   !has_scan(&CsvColumnOrigin::is_used_as_text) &&
                                   (has_scan(&CsvColumnOrigin::is_cast_unfiltered) || !has_scan(bypasses_cast));
        }
        return std::move(uses_);
    }

    [[nodiscard]] std::set<CsvColumnName> GetPivotKeySources(const std::set<std::string>& labels) const {
        std::set<CsvColumnName> sources;
        for (const std::string& label : labels) {
            for (const std::string& part : duckdb::StringUtil::Split(label, '_')) {
                if (const auto entry = key_sources_by_label_part_.find(part);
                    entry != key_sources_by_label_part_.end()) {
                    sources.insert(entry->second.begin(), entry->second.end());
                }
            }
        }
        return sources;
    }

private:
    struct Operand {
        const Expression* expression;
        Lineage lineage;
    };

    void TraceOperator(LogicalOperator& node) {
        const LabelKind outer_label_kind = label_kind_;
        duckdb::LogicalPivot* const outer_pivot = pivot_;
        if (auto* pivot = dynamic_cast<duckdb::LogicalPivot*>(&node)) {
            label_kind_ = GetLabelKind(*pivot);
            pivot_ = pivot;
        }
        TraceChildren(node);
        label_kind_ = outer_label_kind;
        pivot_ = outer_pivot;
        operator_ = &node;
        if (IsCsvScan(node) || IsScanWithAppliedFormats(node)) {
            TraceScan(node.Cast<duckdb::LogicalGet>());
        } else if (auto* projection = dynamic_cast<duckdb::LogicalProjection*>(&node)) {
            DefineColumns(projection->table_index, TraceExpressions(node.expressions));
        } else if (auto* window = dynamic_cast<duckdb::LogicalWindow*>(&node)) {
            DefineColumns(window->window_index, TraceExpressions(node.expressions));
        } else if (auto* unnest = dynamic_cast<duckdb::LogicalUnnest*>(&node)) {
            DefineColumns(unnest->unnest_index, TraceExpressions(node.expressions));
        } else if (auto* aggregate = dynamic_cast<duckdb::LogicalAggregate*>(&node)) {
            const auto groups = TraceExpressions(aggregate->groups);
            const auto aggregates = TraceExpressions(node.expressions);
            std::ranges::for_each(groups.empty() ? aggregates : groups, MarkEvaluated);
            DefineColumns(aggregate->group_index, groups);
            DefineColumns(aggregate->aggregate_index, aggregates);
        } else if (auto* reader = dynamic_cast<duckdb::LogicalCTERef*>(&node)) {
            DefineColumns(reader->table_index, CopyLineages(cte_columns_[reader->cte_index]));
        } else if (auto* subquery_input = dynamic_cast<duckdb::LogicalDelimGet*>(&node)) {
            DefineColumns(subquery_input->table_index, CopyLineages(correlated_columns_));
        } else if (dynamic_cast<duckdb::LogicalSetOperation*>(&node) != nullptr ||
                   node.type == LogicalOperatorType::LOGICAL_RECURSIVE_CTE) {
            TraceSetOperation(node);
        } else {
            TraceConsumer(node);
        }
    }

    /// CsvFallback::TryApplyDateFormats generates such a call. The casts of its other columns must still be parsed.
    [[nodiscard]] bool IsScanWithAppliedFormats(LogicalOperator& node) const {
        const auto* get = dynamic_cast<duckdb::LogicalGet*>(&node);
        return get != nullptr && get->function.name == "read_csv" && !get->parameters.empty() &&
               get->named_parameters.size() == 1 && get->named_parameters.contains("auto_detect") &&
               applied_formats_.contains(get->parameters[0].ToString());
    }

    void TraceChildren(LogicalOperator& node) {
        const auto outer_columns = correlated_columns_;
        for (const auto& child : node.children) {
            TraceOperator(*child);
            if (child != node.children.front()) {
                continue;
            }
            if (const auto* cte = dynamic_cast<duckdb::LogicalCTE*>(&node)) {
                cte_columns_[cte->table_index] = GetLineages(*child);
            } else if (node.type == LogicalOperatorType::LOGICAL_DELIM_JOIN) {
                correlated_columns_ =
                    TraceExpressions(node.Cast<duckdb::LogicalComparisonJoin>().duplicate_eliminated_columns);
            }
        }
        correlated_columns_ = outer_columns;
    }

    void TraceScan(const duckdb::LogicalGet& get) {
        for (size_t index = 0; index < get.GetColumnIds().size(); ++index) {
            if (const auto& id = get.GetColumnIds()[index];
                !id.IsVirtualColumn() && get.returned_types[id.GetPrimaryIndex()] == duckdb::LogicalType::VARCHAR) {
                if (!get.named_parameters.empty() &&
                    applied_formats_.at(get.parameters[0].ToString()).contains(get.GetColumnName(id))) {
                    continue;
                }
                auto* column =
                    &columns_.emplace_back(CsvColumnName(get.parameters[0].ToString(), get.GetColumnName(id)));
                lineages_[{get.table_index, index}] = {.column = column, .text_sources = {column}};
            }
        }
    }

    void TraceSetOperation(LogicalOperator& node) {
        const auto bindings = node.GetColumnBindings();
        for (const auto& child : node.children) {
            ReturnColumns(*child);
            auto inputs = GetLineages(*child);
            for (size_t index = 0; index < std::min(bindings.size(), inputs.size()); ++index) {
                lineages_[bindings[index]].text_sources.merge(inputs[index].text_sources);
            }
        }
    }

    /// Traces an operator that evaluates its expressions even if no column of its output is used.
    void TraceConsumer(LogicalOperator& node) {
        const bool is_filter = node.type == LogicalOperatorType::LOGICAL_FILTER;
        const bool is_join = dynamic_cast<duckdb::LogicalJoin*>(&node) != nullptr;
        if (is_join || (is_filter && node.expressions.size() > 1)) {
            MarkFiltered(node);  // DuckDB chooses which condition it applies first.
        }
        if (auto* join = dynamic_cast<duckdb::LogicalComparisonJoin*>(&node)) {
            for (auto& condition : join->conditions) {
                const std::vector operands{TraceOperand(*condition.left, false), TraceOperand(*condition.right, false)};
                MarkComparison(operands, IsEquality(condition.comparison), !IsEquality(condition.comparison));
                MarkJoinKeys(operands, join->join_type);
                std::ranges::for_each(operands, MarkEvaluated, &Operand::lineage);
            }
            if (join->predicate) {
                MarkEvaluated(TraceExpression(*join->predicate, false));
            }
            return;
        }
        const auto* distinct = dynamic_cast<duckdb::LogicalDistinct*>(&node);
        const bool is_sort = node.type == LogicalOperatorType::LOGICAL_ORDER_BY || (distinct && distinct->order_by);
        duckdb::LogicalOperatorVisitor::EnumerateExpressions(node, [&](ExpressionPointer* expression) {
            const Lineage lineage = TraceExpression(**expression, false);
            MarkEvaluated(lineage);
            for (const CsvColumnOrigin* column : lineage.cast_columns) {
                uses_[column->name].casts_unmatched_rows |= is_filter;
            }
            if (is_sort) {
                MarkCompared(lineage);
            }
        });
        if (IsStatement(node)) {
            std::ranges::for_each(node.children, [&](const OperatorPointer& child) { ReturnColumns(*child); });
        } else if (is_filter || node.type == LogicalOperatorType::LOGICAL_LIMIT) {
            MarkFiltered(node);
        }
    }

    /// `is_caught` tells whether TRY encloses `expression`.
    Lineage TraceExpression(Expression& expression, bool is_caught) {
        if (const auto* reference = dynamic_cast<duckdb::BoundColumnRefExpression*>(&expression)) {
            if (pivot_ != nullptr && IsPivotKey(*reference)) {
                RecordPivotKey(lineages_[reference->binding], FindLabelParts(*pivot_, reference->alias));
            }
            if (label_kind_ != LabelKind::kUnknown && IsPivotKey(*reference)) {
                label_kind_ == LabelKind::kText ? MarkUsedAsText(lineages_[reference->binding])
                                                : MarkCompared(lineages_[reference->binding]);
                return {.cast_columns = lineages_[reference->binding].cast_columns};
            }
            return lineages_[reference->binding];
        }
        std::vector<Operand> operands;
        duckdb::ExpressionIterator::EnumerateChildren(expression, [&](Expression& child) {
            operands.push_back(TraceOperand(child, is_caught || expression.type == ExpressionType::OPERATOR_TRY));
        });
        Lineage lineage{.cast_columns = FindCastColumns(expression, operands)};
        if (auto* cast = dynamic_cast<duckdb::BoundCastExpression*>(&expression);
            cast && !cast->try_cast && !is_caught && cast->return_type.IsTemporal() && operands[0].lineage.column) {
            MarkCast(*cast, *operands[0].lineage.column, lineage);
            return lineage;
        }
        if (const auto* label = dynamic_cast<const duckdb::BoundConstantExpression*>(FindTestedLabel(expression));
            label != nullptr && operator_->type == LogicalOperatorType::LOGICAL_AGGREGATE_AND_GROUP_BY) {
            RecordPivotKey(operands[0].lineage, duckdb::StringUtil::Split(label->value.ToString(), '_'));
        }
        if (IsComparison(expression)) {
            const bool is_label_test =
                operator_->type == LogicalOperatorType::LOGICAL_AGGREGATE_AND_GROUP_BY && IsTextLabelTest(expression);
            MarkComparison(operands, IsEquality(expression.type), !is_label_test);
        } else if (!IsIndependentOfOperandType(expression)) {
            const bool is_aggregate = expression.GetExpressionClass() == ExpressionClass::BOUND_AGGREGATE ||
                                      expression.GetExpressionClass() == ExpressionClass::BOUND_WINDOW;
            for (const Operand& operand : operands) {
                is_aggregate ? MarkCompared(operand.lineage) : MarkUsedAsText(operand.lineage);
            }
        }
        if (expression.return_type.id() == duckdb::LogicalTypeId::VARCHAR || expression.return_type.IsNested()) {
            for (Operand& operand : operands) {
                lineage.text_sources.merge(operand.lineage.text_sources);
            }
        }
        return lineage;
    }

    void RecordPivotKey(const Lineage& key, const std::vector<std::string>& label_parts) {
        for (const CsvColumnOrigin* column : key.text_sources) {
            for (const std::string& part : label_parts) {
                key_sources_by_label_part_[part].insert(column->name);
            }
        }
    }

    void MarkCast(duckdb::BoundCastExpression& cast, CsvColumnOrigin& column, Lineage& result) {
        CsvColumnUses& uses = uses_[column.name];
        uses.date_casts.push_back(&cast);
        result.cast_columns.insert(&column);
        const bool is_join = dynamic_cast<const duckdb::LogicalJoin*>(operator_) != nullptr;
        // DuckDB can evaluate a condition before any join.
        uses.casts_unmatched_rows |=
            !column.is_matched || is_join || operator_->type == LogicalOperatorType::LOGICAL_FILTER;
    }

    void MarkJoinKeys(const std::vector<Operand>& keys, duckdb::JoinType join_type) {
        for (size_t side = 0; side < keys.size(); ++side) {
            const auto& other_columns = keys[1 - side].lineage.text_sources;
            const bool keeps_unmatched_rows =
                join_type != duckdb::JoinType::INNER && join_type != duckdb::JoinType::SEMI &&
                join_type != (side == 0 ? duckdb::JoinType::RIGHT : duckdb::JoinType::LEFT);
            for (CsvColumnOrigin* column : keys[side].lineage.text_sources) {
                column->is_matched |= !keeps_unmatched_rows;
                auto& names = uses_[column->name].joined_columns;
                std::ranges::transform(other_columns, std::inserter(names, names.end()), &CsvColumnOrigin::name);
                if (other_columns.empty()) {
                    names.emplace();
                }
            }
        }
    }

    Operand TraceOperand(Expression& expression, bool is_caught) {
        return {.expression = &expression, .lineage = TraceExpression(expression, is_caught)};
    }

    std::vector<Lineage> TraceExpressions(const duckdb::vector<ExpressionPointer>& expressions) {
        std::vector<Lineage> lineages;
        for (const auto& expression : expressions) {
            lineages.push_back(TraceExpression(*expression, false));
        }
        return lineages;
    }

    /// CASE and coalesce always evaluate only their first operand, and AND and OR can start with any operand.
    std::set<CsvColumnOrigin*> FindCastColumns(const Expression& expression, const std::vector<Operand>& operands) {
        std::set<CsvColumnOrigin*> columns;
        for (const Operand& operand : operands) {
            columns.insert(operand.lineage.cast_columns.begin(), operand.lineage.cast_columns.end());
            if (expression.type == ExpressionType::CASE_EXPR || expression.type == ExpressionType::OPERATOR_COALESCE) {
                break;
            }
        }
        if (expression.GetExpressionClass() == ExpressionClass::BOUND_CONJUNCTION) {
            for (const Operand& operand : operands) {
                std::erase_if(columns, [&](CsvColumnOrigin* column) {
                    return !operand.lineage.cast_columns.contains(column) && !IsNullTest(*operand.expression, column);
                });
            }
        }
        return columns;
    }

    bool IsNullTest(const Expression& expression, const CsvColumnOrigin* column) {
        const auto* test = dynamic_cast<const duckdb::BoundOperatorExpression*>(&expression);
        const auto* reference = test != nullptr && IsIndependentOfOperandType(*test)
                                    ? dynamic_cast<const duckdb::BoundColumnRefExpression*>(test->children[0].get())
                                    : nullptr;
        return reference != nullptr && lineages_[reference->binding].column == column;
    }

    /// The date type fits a comparison of a column with itself or with date literals. An equality with itself does not
    /// depend on the type.
    void MarkComparison(const std::vector<Operand>& operands, bool is_equality, bool counts_as_compared) {
        for (const Operand& operand : operands) {
            const auto is_same_column = [&](const Operand& other) {
                return operand.lineage.column && other.lineage.column &&
                       operand.lineage.column->name == other.lineage.column->name;
            };
            if (is_equality && std::ranges::all_of(operands, is_same_column)) {
                return;
            }
            if (!std::ranges::all_of(operands, [&](const Operand& other) {
                    return is_same_column(other) || IsDateLiteral(*other.expression);
                })) {
                MarkUsedAsText(operand.lineage);
            }
            if (counts_as_compared) {
                MarkCompared(operand.lineage);
            }
        }
    }

    void MarkCompared(const Lineage& lineage) {
        for (CsvColumnOrigin* column : lineage.text_sources) {
            column->is_used = true;
            uses_[column->name].is_compared = true;
        }
    }

    static void MarkUsedAsText(const Lineage& lineage) {
        if (lineage.column != nullptr) {
            lineage.column->is_used_as_text = true;
        }
    }

    /// DuckDB removes the expression of a column that nothing uses, so a cast counts only from here on.
    static void MarkEvaluated(const Lineage& lineage) {
        for (CsvColumnOrigin* column : lineage.cast_columns) {
            column->is_cast = true;
            column->is_cast_unfiltered |= !column->is_filtered;
        }
    }

    void MarkFiltered(LogicalOperator& node) {
        for (const auto& child : node.children) {
            for (Lineage& lineage : GetLineages(*child)) {
                lineage.text_sources.merge(lineage.cast_columns);
                for (CsvColumnOrigin* column : lineage.text_sources) {
                    column->is_filtered = true;
                }
            }
        }
    }

    void ReturnColumns(LogicalOperator& node) {
        for (const Lineage& lineage : GetLineages(node)) {
            MarkEvaluated(lineage);
            for (CsvColumnOrigin* column : lineage.text_sources) {
                column->is_used = true;
            }
        }
    }

    std::vector<Lineage> GetLineages(LogicalOperator& node) {
        std::vector<Lineage> lineages;
        if (!IsStatement(node)) {
            for (const auto& binding : node.GetColumnBindings()) {
                lineages.push_back(lineages_[binding]);
            }
        }
        return lineages;
    }

    void DefineColumns(uint64_t table_index, const std::vector<Lineage>& lineages) {
        for (size_t index = 0; index < lineages.size(); ++index) {
            lineages_[{table_index, index}] = lineages[index];
        }
    }

    /// Returns `lineages` with one new copy of each scanned column.
    std::vector<Lineage> CopyLineages(std::vector<Lineage> lineages) {
        std::map<CsvColumnOrigin*, CsvColumnOrigin*> copies;
        for (Lineage& lineage : lineages) {
            for (auto* columns : {&lineage.text_sources, &lineage.cast_columns}) {
                for (CsvColumnOrigin* column : std::exchange(*columns, {})) {
                    auto& copy = copies[column];
                    copy = copy != nullptr ? copy : &columns_.emplace_back(*column);
                    columns->insert(copy);
                }
            }
            lineage.column = copies[lineage.column];
        }
        return lineages;
    }

    const DateFormatsByPattern& applied_formats_;
    const LogicalOperator* operator_ = nullptr;   ///< The one whose expressions are being traced.
    LabelKind label_kind_ = LabelKind::kUnknown;  ///< Of the innermost LogicalPivot above that operator.
    duckdb::LogicalPivot* pivot_ = nullptr;       ///< That LogicalPivot.
    std::deque<CsvColumnOrigin> columns_;
    duckdb::column_binding_map_t<Lineage> lineages_;
    std::map<uint64_t, std::vector<Lineage>> cte_columns_;  ///< By table index.
    std::vector<Lineage> correlated_columns_;               ///< Of the innermost correlated subquery.
    std::map<CsvColumnName, CsvColumnUses> uses_;
    std::map<std::string, std::set<CsvColumnName>> key_sources_by_label_part_;
};

}  // namespace

bool IsCsvScan(LogicalOperator& node) {
    const auto* get = dynamic_cast<duckdb::LogicalGet*>(&node);
    return get != nullptr && get->function.name.starts_with("read_csv") && !get->parameters.empty() &&
           get->named_parameters.empty();
}

bool HasTextLabelForDateKey(LogicalOperator& plan) {
    return ContainsOperator(plan, [](LogicalOperator& node) {
        if (auto* pivot = dynamic_cast<duckdb::LogicalPivot*>(&node)) {
            const auto date_key_count =
                static_cast<size_t>(std::ranges::count(ListPivotKeys(*pivot) | std::views::values, true));
            return date_key_count > 0 &&
                   (GetLabelKind(*pivot) == LabelKind::kText || HasTooFewDatesPerLabel(*pivot, date_key_count));
        }
        bool has_label = false;
        if (node.type == LogicalOperatorType::LOGICAL_AGGREGATE_AND_GROUP_BY) {
            ForEachSubexpression(node, [&](Expression& test) {
                const auto* key = IsTextLabelTest(test) ? dynamic_cast<duckdb::BoundCastExpression*>(
                                                              test.Cast<duckdb::BoundComparisonExpression>().left.get())
                                                        : nullptr;
                has_label = has_label || (key != nullptr && key->return_type == duckdb::LogicalType::VARCHAR &&
                                          IsDateOrTimestamp(*key->child));
            });
        }
        return has_label;
    });
}

std::set<CsvColumnName> FindPivotKeySources(LogicalOperator& plan, const DateFormatsByPattern& applied_formats,
                                            const std::set<std::string>& labels) {
    ColumnTracer tracer(applied_formats);
    tracer.TracePlan(plan);
    return tracer.GetPivotKeySources(labels);
}

std::map<CsvColumnName, CsvColumnUses> FindCsvColumnUses(LogicalOperator& plan,
                                                         const DateFormatsByPattern& applied_formats) {
    return !applied_formats.empty() || ContainsOperator(plan, IsCsvScan) ? ColumnTracer(applied_formats).TracePlan(plan)
                                                                         : std::map<CsvColumnName, CsvColumnUses>();
}

}  // namespace splitplan
