#include "views/advice/scan_shapes.hpp"

#include <duckdb/parser/keyword_helper.hpp>
#include <duckdb/planner/expression/list.hpp>
#include <duckdb/planner/expression_iterator.hpp>

#include <algorithm>
#include <format>

#include "plan/column_references.hpp"
#include "plan/expression_identity.hpp"
#include "plan/row_changes.hpp"
#include "views/index/key_index_definition.hpp"
#include "views/matching/aggregate_rollup.hpp"
#include "views/matching/key_set.hpp"
#include "views/matching/predicate_implication.hpp"
#include "views/matching/scan_use.hpp"

namespace splitplan::views {
namespace {

using duckdb::Expression;
using TextList = google::protobuf::RepeatedPtrField<std::string>;

uint32_t GetColumnId(const Expression& column) {
    return column.Cast<duckdb::BoundColumnRefExpression>().binding.column_index;
}

std::string FormatColumn(const proto::TableSchema& table, uint32_t column_id) {
    return duckdb::KeywordHelper::WriteOptionallyQuoted(
        std::ranges::find(table.columns(), column_id, &proto::ColumnSchema::column_id)->name());
}

void AddDistinct(TextList& texts, std::string text) {
    if (std::ranges::count(texts, text) == 0) {
        texts.Add(std::move(text));
    }
}

/// Formats arithmetic on the table's columns and the constant 1, without the casts that binding adds again. Any other
/// constant could be private, so it yields an empty string.
std::string FormatArithmetic(const proto::TableSchema& table, const Expression& expression, bool is_operand = false) {
    if (GetReferencedBinding(expression)) {
        return ReadsBaseColumn(expression) ? FormatColumn(table, GetColumnId(expression)) : "";
    }
    if (const auto* cast = dynamic_cast<const duckdb::BoundCastExpression*>(&expression);
        cast != nullptr && is_operand) {
        return FormatArithmetic(table, *cast->child, is_operand);
    }
    if (const auto* constant = dynamic_cast<const duckdb::BoundConstantExpression*>(&expression)) {
        const duckdb::Value& value = constant->value;
        return is_operand && !value.IsNull() && value.type().IsNumeric() && value.GetValue<double>() == 1 ? "1" : "";
    }
    const auto* call = dynamic_cast<const duckdb::BoundFunctionExpression*>(&expression);
    if (call == nullptr || call->children.size() != 2 || !PropagatesNull(expression)) {
        return "";
    }
    const std::string left = FormatArithmetic(table, *call->children[0], /*is_operand=*/true);
    const std::string right = FormatArithmetic(table, *call->children[1], /*is_operand=*/true);
    return left.empty() || right.empty() ? "" : std::format("({} {} {})", left, call->function.name, right);
}

std::string FormatState(const proto::TableSchema& table, const duckdb::BoundAggregateExpression& call) {
    if (call.children.empty()) {
        return call.filter ? "" : "count(*)";
    }
    const std::string argument = call.filter ? "" : FormatArithmetic(table, *call.children[0]);
    return argument.empty() ? "" : std::format("{}({})", call.function.name, argument);
}

/// Omits the keys that read no column of `table`. Returns an empty string if another key cannot be formatted.
std::string FormatOrders(const proto::TableSchema& table, const std::vector<duckdb::BoundOrderByNode>& orders) {
    std::string text;
    for (const duckdb::BoundOrderByNode& order : orders) {
        if (!ReadsBaseColumn(*order.expression)) {
            continue;
        }
        const std::string key = FormatArithmetic(table, *order.expression);
        if (key.empty()) {
            return "";
        }
        text += std::format("{}{}{}{}", text.empty() ? "" : ", ", key,
                            order.type == duckdb::OrderType::DESCENDING ? " DESC" : "",
                            order.null_order == duckdb::OrderByNullType::NULLS_FIRST ? " NULLS FIRST" : "");
    }
    return text;
}

class ShapeBuilder {
public:
    ShapeBuilder(MatchingRules& rules, const ScanUse& use)
        : context_(rules.GetContext()), use_(use), table_(use.scan->table), rules_(rules), keys_(rules) {}

    RedactedShape BuildShape() {
        shape_.set_table_name(table_.name());
        shape_.set_table_id(table_.table_id());
        for (const proto::ColumnSchema& column : table_.columns()) {
            if (std::ranges::count(use_.scan->column_ids, column.column_id()) > 0) {
                shape_.add_columns(FormatColumn(table_, column.column_id()));
            }
        }
        for (const RowStep& step : use_.steps) {
            AddAllKeys(step.expressions);
        }
        for (const auto& predicate : use_.predicates) {
            AddPredicate(*predicate);
        }
        if (use_.consumer == RowConsumer::kFirstRows) {
            DescribeFirstRows();
        } else if (use_.consumer != RowConsumer::kAllRows) {
            AddAllKeys(use_.outputs);
            if (std::ranges::all_of(use_.calls, [&](const auto& call) { return AddCall(*call); })) {
                shape_.set_kind(proto::ScanShape::AGGREGATE);
            }
        }
        // No view can have such a key, and merging the shape with others would make their views invalid too.
        if (has_inexact_key_) {
            shape_.set_kind(proto::ScanShape::PROJECTION);
        }
        if (std::ranges::count(shape_.keys(), shape_.time_column()) > 0) {
            shape_.clear_time_column();
        }
        return {.shape = std::move(shape_), .literals = std::move(literals_)};
    }

private:
    /// Returns false if another column is the shape's time column. A range of times has no `required_grain`.
    bool TryAddTimeKey(const Expression& column, std::optional<TimeGrain> required_grain) {
        const std::string name = FormatColumn(table_, GetColumnId(column));
        TimeGrain grain = required_grain.value_or(TimeGrain::kYear);
        if (!shape_.time_column().empty()) {
            if (shape_.time_column() != name || !required_grain) {
                return shape_.time_column() == name;
            }
            const auto [fine, coarse] = std::minmax({grain, static_cast<TimeGrain>(shape_.grain())});
            grain = shape_.allows_any_grain() || IsNestedGrain(fine, coarse) ? fine : TimeGrain::kDay;
        }
        shape_.set_allows_any_grain(!required_grain);
        shape_.set_time_column(name);
        shape_.set_grain(static_cast<uint32_t>(grain));
        const bool is_exact = column.return_type.id() == duckdb::LogicalTypeId::DATE && grain <= TimeGrain::kDay;
        keys_.AddKey(column, is_exact ? std::nullopt : std::optional(grain));
        return true;
    }

    /// Adds the keys that determine `expression`.
    void AddKeys(const Expression& expression) {
        if (!ReadsBaseColumn(expression)) {
            return;
        }
        if (const auto function = MatchPeriodFunction(expression)) {
            // The periods of a local time zone consist of shorter ones of UTC.
            for (const TimeGrain grain : {function->grain, TimeGrain::kHour, TimeGrain::kMinute}) {
                if (rules_.IsConstantInPeriods(*function, grain) && TryAddTimeKey(*function->column, grain)) {
                    return;
                }
            }
        }
        if (const auto* column = MatchAlignedComparison(expression, TimeGrain::kDay);
            column != nullptr && TryAddTimeKey(*column, TimeGrain::kDay)) {
            return;
        }
        if (!GetReferencedBinding(expression)) {
            duckdb::ExpressionIterator::EnumerateChildren(expression, [&](const Expression& child) { AddKeys(child); });
        } else if (expression.return_type.id() != duckdb::LogicalTypeId::DATE ||
                   !TryAddTimeKey(expression, TimeGrain::kDay)) {
            AddDistinct(*shape_.mutable_keys(), FormatColumn(table_, GetColumnId(expression)));
            keys_.AddKey(expression);
            has_inexact_key_ |= !HasBinaryEquality(expression.return_type);
        }
    }

    void AddAllKeys(const ExpressionList& expressions) {
        for (const auto& expression : expressions) {
            AddKeys(*expression);
        }
    }

    void AddPredicate(const Expression& predicate) {
        const auto failing = FindFailingValues(context_, predicate);
        if (failing && IsTimeType(failing->column->return_type) && TryAddTimeKey(*failing->column, std::nullopt)) {
            CountUnalignedBounds(*failing);
        } else if (const auto* equality = MatchFixedColumn(predicate)) {
            const uint32_t column_id = GetColumnId(*equality->left);
            shape_.add_filters()->set_column(FormatColumn(table_, column_id));
            literals_.push_back({.table_name = table_.name(),
                                 .column_id = column_id,
                                 .value = equality->right->Cast<duckdb::BoundConstantExpression>().value});
        } else {
            AddKeys(predicate);
        }
    }

    void CountUnalignedBounds(const FailingValues& failing) {
        const duckdb::LogicalType& type = failing.column->return_type;
        const pruning::Interval finest = FindWholePeriods(failing.values, type, TimeGrain::kMinute);
        auto& counts = *shape_.mutable_unaligned_bound_counts();
        for (int grain = 0; grain <= static_cast<int>(TimeGrain::kYear); ++grain) {
            const pruning::Interval periods = FindWholePeriods(failing.values, type, static_cast<TimeGrain>(grain));
            if (grain == counts.size()) {
                counts.Add(0);
            }
            counts[grain] += (periods.begin != finest.begin ? 1 : 0) + (periods.end != finest.end ? 1 : 0);
        }
    }

    void DescribeFirstRows() {
        constexpr uint64_t kMaxRowLimit = 10'000;
        AddAllKeys(use_.partitions);
        shape_.set_order_by(FormatOrders(table_, use_.orders));
        if (shape_.order_by().empty() || use_.row_limit > kMaxRowLimit) {
            return;
        }
        shape_.set_kind(proto::ScanShape::TOP_ROWS);
        for (shape_.set_row_limit(1); shape_.row_limit() < use_.row_limit;) {
            shape_.set_row_limit(shape_.row_limit() * 10);
        }
    }

    bool TryAddStates(const Expression& call) {
        const auto make_column = [](const duckdb::LogicalType& type) { return MakeColumnReference(type, {0, 0}); };
        const auto read_key = [&](const Expression& key) { return make_column(key.return_type); };
        TextList states = shape_.aggregates();
        const auto read_state = [&](const duckdb::BoundAggregateExpression& state) -> ExpressionPointer {
            std::string text = FormatState(table_, state);
            if (text.empty()) {
                return nullptr;
            }
            AddDistinct(states, std::move(text));
            return make_column(GetStateType(state));
        };
        AggregateRollup rollup(
            rules_,
            {.read_value =
                 [&](const Expression& value) { return keys_.RewriteExpression(value, use_.is_padded, read_key); },
             .read_state = read_state,
             .is_bounded = [](const Expression&, double) { return true; },
             .fits_histogram = [](const Expression&, double) { return true; },
             .is_padded = use_.is_padded},
            /*aggregate_index=*/0);
        if (!rollup.RewriteCall(call)) {
            return false;
        }
        *shape_.mutable_aggregates() = std::move(states);
        return true;
    }

    /// The call's conditions become keys. Its other columns do so only if no states answer it.
    bool AddCall(const Expression& call) {
        if (const auto& filter = call.Cast<duckdb::BoundAggregateExpression>().filter) {
            AddKeys(*filter);
        }
        duckdb::ExpressionIterator::VisitExpression<duckdb::BoundCaseExpression>(call, [&](const auto& choice) {
            for (const duckdb::BoundCaseCheck& check : choice.case_checks) {
                AddKeys(*check.when_expr);
            }
        });
        if (TryAddStates(call)) {
            return true;
        }
        AddKeys(call);
        return TryAddStates(call);
    }

    duckdb::ClientContext& context_;
    const ScanUse& use_;
    const proto::TableSchema& table_;
    MatchingRules& rules_;
    KeySet keys_;
    proto::ScanShape shape_;
    std::vector<ColumnLiteral> literals_;
    bool has_inexact_key_ = false;  ///< True if the type of a key has equal values that differ, as 0.0 and -0.0 do.
};

/// Only a restriction of the first cluster column saves reading.
double EstimateIndexSelectivity(const staging::StageBuilder& builder, const ScanUse& use) {
    LogicalRemoteScan& scan = *use.scan;
    if (scan.table.cluster_column_ids().empty()) {
        return 1;
    }
    const uint32_t column_id = scan.table.cluster_column_ids(0);
    for (const auto& predicate : use.predicates) {
        if (const auto* equality = MatchFixedColumn(*predicate);
            equality != nullptr && GetColumnId(*equality->left) == column_id) {
            return 1 / std::max(1.0, builder.GetColumnCounts(scan, column_id).distinct_count);
        }
    }
    const bool has_key_filter = std::ranges::count(scan.key_filters, column_id, &proto::KeyFilter::column_id) > 0;
    return has_key_filter ? builder.EstimateKeySelectivity(scan) : 1;
}

/// Returns the number of keys to which `scan` restricts a column, if an index could read them.
double CountLookupKeys(const staging::StageBuilder& builder, const LogicalRemoteScan& scan, uint32_t column_id) {
    double key_count = INFINITY;
    const auto range = std::ranges::find(scan.ranges, column_id, &proto::ColumnRange::column_id);
    if (const size_t count = range != scan.ranges.end() ? ListRangeKeys(*range).size() : 0; count > 0) {
        key_count = static_cast<double>(count);
    }
    const auto& uploads = builder.GetOptions().uploads;
    for (const proto::KeyFilter& filter : scan.key_filters) {
        const auto upload = std::ranges::find(uploads, filter.input_id(), &proto::Upload::input_id);
        if (filter.column_id() == column_id && upload != uploads.end()) {
            key_count = std::min(key_count, static_cast<double>(upload->row_count()));
        }
    }
    return key_count <= kMaxLookupKeyCount ? key_count : INFINITY;
}

/// An index helps if most row groups of the scan lack all of the keys.
void AddLookupColumns(const staging::StageBuilder& builder, LogicalRemoteScan& scan, proto::ScanShape& shape) {
    constexpr double kMinRowsPerMatch = 2 << 20;
    constexpr double kMinAcceptedMatchCount = 16;
    const auto row_count = static_cast<double>(scan.estimated_cardinality);
    for (size_t index = 0; index < scan.column_ids.size(); ++index) {
        const uint32_t column_id = scan.column_ids[index];
        const double key_count = CountLookupKeys(builder, scan, column_id);
        if (std::isinf(key_count) || !IsIndexableType(scan.column_types[index]) ||
            (!scan.table.cluster_column_ids().empty() && scan.table.cluster_column_ids(0) == column_id)) {
            continue;
        }
        const double distinct_count = builder.GetColumnCounts(scan, column_id).distinct_count;
        if (std::isfinite(distinct_count) && key_count * row_count / std::max(1.0, distinct_count) <=
                                                 std::max(kMinAcceptedMatchCount, row_count / kMinRowsPerMatch)) {
            shape.add_lookup_columns(FormatColumn(scan.table, column_id));
        }
    }
}

}  // namespace

void RecordScanShapes(const ViewOptions& options, staging::StageBuilder& builder, OperatorPointer& plan) {
    constexpr size_t kMaxShapeCount = 16;
    std::vector<RedactedShape>* shapes = options.shapes;
    VisitOperators(*plan, [&](duckdb::LogicalOperator& node) {
        auto* scan = dynamic_cast<LogicalRemoteScan*>(&node);
        // A new view helps neither a session that ignores views, nor a past snapshot, nor a scan of row ids.
        if (scan == nullptr || shapes == nullptr || shapes->size() == kMaxShapeCount || !options.list_views ||
            scan->at_snapshot_id || ReadsRowIds(scan->column_ids)) {
            return;
        }
        const OperatorPath path = FindOperatorPath(plan, *scan);
        MatchingRules rules(builder.GetContext(), builder.GetOptions(), *scan);
        auto reducing_use = FindReducingUse(path, rules);
        const ScanUse use = reducing_use ? std::move(*reducing_use) : DescribeFilteredScan(path);
        proto::ScanShape& shape = shapes->emplace_back(ShapeBuilder(rules, use).BuildShape()).shape;
        shape.set_row_count(scan->estimated_cardinality);
        shape.set_key_selectivity(static_cast<float>(EstimateIndexSelectivity(builder, use)));
        AddLookupColumns(builder, *scan, shape);
    });
}

void RecordViewUse(std::vector<RedactedShape>& shapes, uint64_t view_id) {
    shapes.resize(std::max<size_t>(shapes.size(), 1));
    shapes.front().shape.add_view_ids(view_id);
}

void RecordViewUses(const ViewOptions& options, OperatorPointer& plan) {
    VisitOperators(*plan, [&](duckdb::LogicalOperator& node) {
        const auto* scan = dynamic_cast<LogicalRemoteScan*>(&node);
        if (scan != nullptr && scan->view_id && options.shapes != nullptr) {
            RecordViewUse(*options.shapes, *scan->view_id);
        }
    });
}

std::optional<proto::ScanShape> FindViewShape(const ViewDefinition& view, const proto::TableSchema& table) {
    if (view.kind == ViewKind::kKeyIndex) {
        return std::nullopt;
    }
    proto::ScanShape shape;
    shape.set_table_name(table.name());
    for (const auto& predicate : view.predicates) {
        const auto* equality = MatchFixedColumn(*predicate);
        if (equality == nullptr) {
            return std::nullopt;
        }
        proto::ScanShape::Equality& filter = *shape.add_filters();
        filter.set_column(FormatArithmetic(table, *equality->left));
        filter.set_literal(equality->right->Cast<duckdb::BoundConstantExpression>().value.ToSQLString());
    }
    for (const ViewKey& key : view.keys) {
        if (key.grain) {
            shape.set_time_column(FormatArithmetic(table, *key.expression));
            shape.set_grain(static_cast<uint32_t>(*key.grain));
        } else {
            shape.add_keys(FormatArithmetic(table, *key.expression));
        }
    }
    for (const auto& value : view.values) {
        if (view.kind == ViewKind::kAggregate) {
            shape.add_aggregates(FormatState(table, value->Cast<duckdb::BoundAggregateExpression>()));
        } else {
            shape.add_columns(FormatArithmetic(table, *value));
        }
    }
    if (view.kind != ViewKind::kProjection) {
        shape.set_kind(view.kind == ViewKind::kAggregate ? proto::ScanShape::AGGREGATE : proto::ScanShape::TOP_ROWS);
    }
    shape.set_order_by(FormatOrders(table, view.orders));
    shape.set_row_limit(view.row_limit);
    return shape;
}

}  // namespace splitplan::views
