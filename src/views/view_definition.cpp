#include "views/view_definition.hpp"

#include <absl/strings/str_join.h>
#include <duckdb/parser/expression/list.hpp>
#include <duckdb/planner/expression/bound_cast_expression.hpp>
#include <duckdb/planner/expression_iterator.hpp>
#include <duckdb/planner/operator/logical_filter.hpp>

#include <algorithm>
#include <set>

#include "base/error.hpp"
#include "plan/column_references.hpp"
#include "plan/expression_identity.hpp"
#include "plan/sql_quoting.hpp"
#include "views/index/key_index_definition.hpp"
#include "views/view_statement.hpp"

namespace splitplan::views {
namespace {

using duckdb::LogicalTypeId;
using duckdb::ParsedExpression;

std::string FormatPeriodStart(const duckdb::Expression& column, TimeGrain grain) {
    const std::string name = QuoteSqlIdentifier(column.alias);
    if (column.return_type.id() != LogicalTypeId::TIMESTAMP_TZ) {
        return std::format("date_trunc('{}', {})", GetGrainName(grain), name);
    }
    return std::format(
        "CASE WHEN isfinite({1}) THEN make_timestamptz(epoch_us(date_trunc('{0}', make_timestamp(epoch_us({1}))))) "
        "ELSE {1} END",
        GetGrainName(grain), name);
}

/// Matches a truncation, and casts of it between DATE and TIMESTAMP that keep its periods apart.
std::optional<PeriodFunction> MatchTruncation(const duckdb::Expression& key) {
    if (const auto function = MatchPeriodFunction(key)) {
        return function->is_truncation ? function : std::nullopt;
    }
    const auto* cast = dynamic_cast<const duckdb::BoundCastExpression*>(&key);
    const auto inner = cast != nullptr && IsTimeType(key.return_type) ? MatchTruncation(*cast->child) : std::nullopt;
    return inner && inner->grain >= TimeGrain::kDay ? inner : std::nullopt;
}

class ViewAnalyzer {
public:
    ViewAnalyzer(duckdb::ClientContext& context, const std::string& sql, const proto::TableSchema& table)
        : context_(context), table_(table), statement_(sql) {}

    ViewDefinition AnalyzeStatement() {
        const duckdb::SelectNode& select = statement_.GetSelect();
        std::string where_sql;
        if (select.where_clause) {
            const std::string condition = std::format("CAST({} AS BOOLEAN)", select.where_clause->ToString());
            view_.predicates.push_back(BindExpression(condition, Clause::kWhere));
            duckdb::LogicalFilter::SplitPredicates(view_.predicates);
            where_sql = " WHERE " + condition;
        }
        if (select.select_list.front()->alias == kKeyHashName) {
            AnalyzeKeyIndex();
        } else if (statement_.IsAggregation(context_)) {
            AnalyzeAggregation();
        } else {
            AnalyzeRows();
        }
        // A lookup reads one row group of each part, so a part of an index should span many days.
        view_.period = view_.kind != ViewKind::kKeyIndex ? FindPeriod() : std::nullopt;
        // Release 0.1.0 decoded an order key's column from its sort key, which has no -0.0.
        const auto is_lossless = [](const auto& order) { return HasBinaryEquality(order.expression->return_type); };
        view_.has_meaning_of_first_release =
            statement_.HasMeaningOfFirstRelease() && std::ranges::all_of(view_.orders, is_lossless);
        const std::set<uint32_t>& column_ids = statement_.GetNamedColumnIds();
        view_.base_column_ids.assign(column_ids.begin(), column_ids.end());
        const std::string select_sql = std::format("AS {} SELECT ", QuoteSqlIdentifier(statement_.GetTableAlias()));
        view_.unreduced_query = select_sql + absl::StrJoin(build_columns_, ", ") + where_sql;
        view_.build_query = view_.unreduced_query + reduction_sql_;
        view_.merge_query = select_sql + absl::StrJoin(merge_columns_, ", ") + reduction_sql_;
        return std::move(view_);
    }

private:
    enum class Clause : uint8_t { kWhere, kKey, kOther };

    [[nodiscard]] std::optional<ViewPeriod> FindPeriod() const {
        for (uint32_t index = 0; index < view_.keys.size(); ++index) {
            const ViewKey& key = view_.keys[index];
            const auto column = GetReferencedBinding(*key.expression);
            if (column && (key.grain || key.expression->return_type.id() == LogicalTypeId::DATE)) {
                return ViewPeriod{.column_id = view_.kind == ViewKind::kAggregate
                                                   ? index + 1
                                                   : part_column_ids_.at(column->column_index),
                                  .base_column_id = static_cast<uint32_t>(column->column_index),
                                  .grain = key.grain.value_or(TimeGrain::kDay)};
            }
        }
        return std::nullopt;
    }

    ExpressionPointer BindExpression(const std::string& sql, Clause clause = Clause::kOther) {
        auto expression =
            statement_.BindRowExpression(context_, table_, sql, /*is_condition=*/clause == Clause::kWhere);
        RequireViewProperty((clause == Clause::kKey && MatchTruncation(*expression)) || !statement_.UsesTimeZone(), sql,
                            "depends on the time zone");
        return expression;
    }

    /// Returns the column's id. `merge_function` is empty unless the column is a state.
    uint32_t AddPartColumn(std::string name, const duckdb::LogicalType& type, const std::string& sql,
                           const std::string& merge_function = "") {
        proto::ColumnSchema& column = *view_.part_schema.add_columns();
        column.set_column_id(view_.part_schema.columns_size());
        column.set_name(name.empty() ? std::format("__view_column_{}", column.column_id()) : std::move(name));
        column.set_type(type.ToString());
        const std::string quoted = QuoteSqlIdentifier(column.name());
        build_columns_.push_back(std::format("CAST({} AS {}) AS {}", sql, column.type(), quoted));
        merge_columns_.push_back(
            std::format("CAST({}({}) AS {}) AS {}", merge_function, quoted, column.type(), quoted));
        return column.column_id();
    }

    void AddKey(std::string sql) {
        ViewKey key{.expression = BindExpression(sql, Clause::kKey)};
        if (const auto truncation = MatchTruncation(*key.expression)) {
            key.expression = truncation->column->Copy();
            sql = FormatPeriodStart(*key.expression, truncation->grain);
            if (key.expression->return_type.id() != LogicalTypeId::DATE || truncation->grain > TimeGrain::kDay) {
                key.grain = truncation->grain;
            }
        }
        RequireViewProperty(HasBinaryEquality(key.expression->return_type), sql,
                            "is a key whose type has equal values that differ, as 0.0 and -0.0 do");
        RequireViewProperty(!ListReferences(*key.expression).empty(), sql, "is a key that reads no column");
        for (const ViewKey& other : view_.keys) {
            if (AreIdentical(*other.expression, *key.expression)) {
                RequireViewProperty(other.grain == key.grain, sql, "gives its column a second grain; keep the finer");
                return;
            }
        }
        view_.keys.push_back(std::move(key));
        key_sqls_.push_back(std::move(sql));
    }

    /// Adds `name(argument) FILTER (filter)`. `argument` is empty for count_star.
    void AddState(const std::string& name, const std::string& argument, const ParsedExpression* filter) {
        const std::string condition = filter != nullptr ? std::format("CAST({} AS BOOLEAN)", filter->ToString()) : "";
        const std::string sql =
            std::format("{}({}){}", name, argument, filter != nullptr ? " FILTER (" + condition + ")" : "");
        auto arguments = argument.empty() ? ExpressionList() : MakeExpressionList(BindExpression(argument));
        const bool is_sum = name == "sum";
        RequireViewProperty(!is_sum || (arguments[0]->return_type.IsNumeric() &&
                                        arguments[0]->return_type.id() != LogicalTypeId::HUGEINT &&
                                        arguments[0]->return_type.id() != LogicalTypeId::UHUGEINT),
                            sql, "adds values that are not decimals, floats or integers of up to 64 bits");
        auto call = BindAggregateCall(context_, name, std::move(arguments));
        call->filter = filter != nullptr ? BindExpression(condition) : nullptr;
        if (!ContainsIdentical(view_.values, *call)) {
            AddPartColumn("", GetStateType(*call), sql, name.starts_with("count") ? "sum" : name);
            view_.values.push_back(std::move(call));
        }
    }

    /// The exact summary of a value is one row for each of its distinct values, with their row count.
    static bool NeedsValueSummary(const duckdb::FunctionExpression& call) {
        return call.children.size() == 1 && (call.distinct || call.function_name == "median");
    }

    void AddStates(const duckdb::FunctionExpression& call) {
        static const std::map<std::string, std::vector<std::string>> kStateNames = {
            {"count_star", {"count_star"}}, {"count", {"count"}}, {"sum", {"sum"}}, {"avg", {"sum", "count"}},
            {"mean", {"sum", "count"}},     {"min", {"min"}},     {"max", {"max"}}};
        const std::string name =
            call.function_name == "count" && call.children.empty() ? "count_star" : call.function_name;
        RequireViewProperty(kStateNames.contains(name) && call.children.size() == (name == "count_star" ? 0 : 1) &&
                                call.order_bys->orders.empty() && !call.export_state,
                            call.ToString(), "is not count, sum, avg, min, max, median or a DISTINCT aggregate");
        for (const std::string& state_name : kStateNames.at(name)) {
            AddState(state_name, call.children.empty() ? "" : call.children[0]->ToString(), call.filter.get());
        }
    }

    void AnalyzeAggregation() {
        const duckdb::SelectNode& select = statement_.GetSelect();
        view_.kind = ViewKind::kAggregate;
        reduction_sql_ = " GROUP BY ALL HAVING count(*) > 0";
        RequireViewProperty(!select.qualify, "QUALIFY", "cannot be combined with aggregation");
        for (const auto& group : select.groups.group_expressions) {
            AddKey(statement_.ResolveOutputReference(table_, *group)->ToString());
        }
        std::vector<const duckdb::FunctionExpression*> calls;
        for (const auto& item : select.select_list) {
            if (IsAggregateCall(context_, *item)) {
                calls.push_back(&item->Cast<duckdb::FunctionExpression>());
                continue;
            }
            const size_t key_count = view_.keys.size();
            AddKey(item->ToString());
            RequireViewProperty(view_.keys.size() == key_count ||
                                    select.aggregate_handling == duckdb::AggregateHandling::FORCE_AGGREGATES,
                                item->ToString(), "is neither a GROUP BY key nor an aggregate call");
        }
        for (const auto* call : calls) {
            if (NeedsValueSummary(*call)) {
                AddKey(call->children[0]->ToString());
            }
        }
        for (size_t index = 0; index < view_.keys.size(); ++index) {
            const duckdb::Expression& key = *view_.keys[index].expression;
            view_.part_schema.add_cluster_column_ids(
                AddPartColumn(GetReferencedBinding(key) ? key.alias : "", key.return_type, key_sqls_[index]));
        }
        AddState("count_star", "", nullptr);
        for (const auto* call : calls) {
            if (!NeedsValueSummary(*call)) {
                AddStates(*call);
            }
        }
        // A key filter is fastest on the first cluster column, and segments are already divided by time.
        auto& ids = *view_.part_schema.mutable_cluster_column_ids();
        const auto first = std::ranges::find_if(
            ids, [&](uint32_t id) { return !IsTimeType(view_.keys[id - 1].expression->return_type); });
        if (first != ids.end()) {
            std::rotate(ids.begin(), first, first + 1);
        }
    }

    /// Accepts only the queries that have the meaning of one from MakeKeyIndexQuery, because scans rely on it.
    void AnalyzeKeyIndex() {
        const duckdb::SelectNode& select = statement_.GetSelect();
        const auto require_form = [](bool holds) {
            RequireViewProperty(holds, kKeyHashName, "is reserved for the queries of CREATE INDEX");
        };
        require_form(!select.where_clause && !select.qualify && !statement_.IsAggregation(context_));
        view_.kind = ViewKind::kKeyIndex;
        for (const auto& item : select.select_list) {
            AddKey(item->ToString());
        }
        const BindingList hashed_columns = ListReferences(*view_.keys[0].expression);
        view_.key_column_id = hashed_columns[0].column_index;
        const auto column = std::ranges::find(table_.columns(), view_.key_column_id, &proto::ColumnSchema::column_id);
        const duckdb::LogicalType type = duckdb::TransformStringToLogicalType(column->type());
        require_form(IsIndexableType(type) &&
                     AreIdentical(*view_.keys[0].expression, *BindExpression(FormatKeyHash(column->name(), type))));
        view_.part_schema.add_cluster_column_ids(
            AddPartColumn(std::string(kKeyHashName), duckdb::LogicalType::BIGINT, key_sqls_[0]));
        for (size_t index = 1; index < view_.keys.size(); ++index) {
            const auto& [locator, grain] = view_.keys[index];
            require_form(GetReferencedBinding(*locator) && grain.value_or(TimeGrain::kDay) == TimeGrain::kDay &&
                         (IsIndexableType(locator->return_type) || IsTimeType(locator->return_type)));
            AddPartColumn("", locator->return_type, key_sqls_[index]);
        }
    }

    /// Stores the columns that `expression` reads.
    void StoreColumns(const duckdb::Expression& expression) {
        duckdb::ExpressionIterator::VisitExpression<duckdb::BoundColumnRefExpression>(
            expression, [&](const auto& column) {
                if (!part_column_ids_.contains(column.binding.column_index)) {
                    view_.values.push_back(column.Copy());
                    part_column_ids_[column.binding.column_index] =
                        AddPartColumn(column.alias, column.return_type, QuoteSqlIdentifier(column.alias));
                }
            });
    }

    void AnalyzeRowLimit() {
        view_.kind = ViewKind::kTopRows;
        const auto [window, row_limit] = statement_.GetRowLimit();
        view_.row_limit = row_limit;
        for (const auto& partition : window->partitions) {
            AddKey(partition->ToString());
            StoreColumns(*view_.keys.back().expression);
        }
        std::vector<std::string> order_sqls;
        for (const duckdb::OrderByNode& order : window->orders) {
            const bool is_descending = order.type == duckdb::OrderType::DESCENDING;
            const bool has_nulls_first = order.null_order == duckdb::OrderByNullType::NULLS_FIRST;
            view_.orders.emplace_back(is_descending ? order.type : duckdb::OrderType::ASCENDING,
                                      has_nulls_first ? order.null_order : duckdb::OrderByNullType::NULLS_LAST,
                                      BindExpression(order.expression->ToString()));
            StoreColumns(*view_.orders.back().expression);
            order_sqls.push_back(std::format("{} {} NULLS {}", order.expression->ToString(),
                                             is_descending ? "DESC" : "ASC", has_nulls_first ? "FIRST" : "LAST"));
        }
        reduction_sql_ =
            std::format(" QUALIFY row_number() OVER ({}{} ORDER BY {}) <= {}", key_sqls_.empty() ? "" : "PARTITION BY ",
                        absl::StrJoin(key_sqls_, ", "), absl::StrJoin(order_sqls, ", "), row_limit);
    }

    void AnalyzeRows() {
        for (const auto& item : statement_.GetSelect().select_list) {
            StoreColumns(*BindExpression(item->ToString(), Clause::kKey));
        }
        RequireViewProperty(!view_.values.empty(), "the select list", "reads no column");
        if (statement_.GetSelect().qualify) {
            AnalyzeRowLimit();
        }
        for (const uint32_t column_id : table_.cluster_column_ids()) {
            if (part_column_ids_.contains(column_id)) {
                view_.part_schema.add_cluster_column_ids(part_column_ids_[column_id]);
            }
        }
    }

    duckdb::ClientContext& context_;
    const proto::TableSchema& table_;
    ViewStatement statement_;
    ViewDefinition view_;
    std::map<uint32_t, uint32_t> part_column_ids_;  ///< By base column id, unless the view aggregates.
    std::vector<std::string> key_sqls_;
    std::vector<std::string> build_columns_;
    std::vector<std::string> merge_columns_;
    std::string reduction_sql_;
};

}  // namespace

duckdb::LogicalType GetStateType(const duckdb::Expression& call) {
    const bool is_integer_sum = call.Cast<duckdb::BoundAggregateExpression>().function.name == "sum" &&
                                call.return_type.id() == LogicalTypeId::HUGEINT;
    return is_integer_sum ? duckdb::LogicalType::DECIMAL(duckdb::DecimalType::MaxWidth(), 0) : call.return_type;
}

std::string FindBaseTableName(const std::string& sql) { return ViewStatement(sql).GetTableName(); }

ViewDefinition AnalyzeView(duckdb::ClientContext& context, const std::string& sql,
                           const proto::TableSchema& base_table) try {
    return ViewAnalyzer(context, sql, base_table).AnalyzeStatement();
} catch (const duckdb::Exception& exception) {
    throw Error(ErrorCode::kInvalidArgument, "the query of a materialized view does not bind to table '{}': {}",
                base_table.name(), duckdb::ErrorData(exception).RawMessage());
}

std::string MakeBuildSql(const ViewDefinition& view, const std::string& base_rows_sql) {
    return std::format("FROM ({}) {}", base_rows_sql, view.build_query);
}

std::string MakeMergeSql(const ViewDefinition& view, const std::string& part_rows_sql) {
    return std::format("FROM ({}) {}", part_rows_sql, view.merge_query);
}

std::optional<std::string> MakeRollupSql(const ViewDefinition& coarse, const ViewDefinition& fine,
                                         const std::string& fine_rows_sql) {
    const auto has_predicates_of = [](const ViewDefinition& view, const ViewDefinition& other) {
        return std::ranges::all_of(
            other.predicates, [&](const auto& predicate) { return ContainsIdentical(view.predicates, *predicate); });
    };
    if (coarse.kind != ViewKind::kAggregate || fine.kind != ViewKind::kAggregate || !has_predicates_of(coarse, fine) ||
        !has_predicates_of(fine, coarse)) {
        return std::nullopt;
    }
    const auto quote_column = [](const ViewDefinition& view, auto index) {
        return QuoteSqlIdentifier(view.part_schema.columns(static_cast<int>(index)).name());
    };
    std::vector<std::string> columns;
    for (const ViewKey& key : coarse.keys) {
        const auto source = std::ranges::find_if(fine.keys, [&](const ViewKey& other) {
            return AreIdentical(*other.expression, *key.expression) &&
                   (!other.grain || (key.grain && IsNestedGrain(*other.grain, *key.grain)));
        });
        if (source == fine.keys.end()) {
            return std::nullopt;
        }
        columns.push_back(std::format(
            "{} AS {}",
            key.grain ? FormatPeriodStart(*key.expression, *key.grain) : quote_column(fine, source - fine.keys.begin()),
            quote_column(coarse, columns.size())));
    }
    for (const ExpressionPointer& state : coarse.values) {
        const auto source =
            std::ranges::find_if(fine.values, [&](const auto& other) { return AreIdentical(*other, *state); });
        if (source == fine.values.end()) {
            return std::nullopt;
        }
        columns.push_back(std::format("{} AS {}",
                                      quote_column(fine, std::ssize(fine.keys) + (source - fine.values.begin())),
                                      quote_column(coarse, columns.size())));
    }
    return MakeMergeSql(coarse, std::format("SELECT {} FROM ({})", absl::StrJoin(columns, ", "), fine_rows_sql));
}

}  // namespace splitplan::views
