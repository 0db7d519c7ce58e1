#include "write/sql/change_plan.hpp"

#include <duckdb/common/type_visitor.hpp>
#include <duckdb/main/valid_checker.hpp>
#include <duckdb/parser/parser.hpp>
#include <duckdb/planner/binder.hpp>
#include <duckdb/planner/expression/bound_case_expression.hpp>
#include <duckdb/planner/expression/bound_conjunction_expression.hpp>
#include <duckdb/planner/expression/bound_function_expression.hpp>
#include <duckdb/planner/expression/bound_window_expression.hpp>
#include <duckdb/planner/expression_binder.hpp>
#include <duckdb/planner/expression_iterator.hpp>
#include <duckdb/planner/operator/logical_filter.hpp>
#include <duckdb/planner/operator/logical_order.hpp>
#include <duckdb/planner/operator/logical_set_operation.hpp>
#include <duckdb/planner/operator/logical_window.hpp>

#include "containment/execution_guard.hpp"
#include "ingest/sort_key.hpp"
#include "plan/plan_builder.hpp"
#include "plan/plan_codec.hpp"
#include "plan/plan_leaves.hpp"
#include "plan/row_changes.hpp"
#include "plan/subexpressions.hpp"

namespace splitplan {
namespace {

using duckdb::ExpressionType;

/// The parts run one after the other.
constexpr size_t kMaxPlanPartCount = 32;
constexpr uint64_t kChangePlanningBytes = 1ULL << 30U;

bool IsZonedType(const duckdb::LogicalType& type) {
    return type.id() == duckdb::LogicalTypeId::TIMESTAMP_TZ || type.id() == duckdb::LogicalTypeId::TIME_TZ;
}

/// Returns true if the TimeZone and Calendar settings can change the result of a call or a cast in `root`.
bool DependsOnTimeZone(duckdb::Expression& root) {
    bool depends_on_zone = false;
    ForEachSubexpression(root, [&](duckdb::Expression& expression) {
        const auto* call = dynamic_cast<duckdb::BoundFunctionExpression*>(&expression);
        if ((call != nullptr && call->function.name != "hash" && call->function.name != "create_sort_key") ||
            expression.type == ExpressionType::OPERATOR_CAST) {
            const auto check_type = [&](const duckdb::Expression& operand) {
                depends_on_zone = depends_on_zone || duckdb::TypeVisitor::Contains(operand.return_type, IsZonedType);
            };
            check_type(expression);
            duckdb::ExpressionIterator::EnumerateChildren(std::as_const(expression), check_type);
        }
    });
    return depends_on_zone;
}

OperatorPointer& SkipProjections(OperatorPointer& plan) {
    return plan->type == duckdb::LogicalOperatorType::LOGICAL_PROJECTION ? SkipProjections(plan->children[0]) : plan;
}

ExpressionPointer MakeActionConstant(RowAction action) {
    return MakeConstant(duckdb::Value::TINYINT(static_cast<int8_t>(action)));
}

class ChangePlanBuilder {
public:
    ChangePlanBuilder(duckdb::ClientContext& context, const proto::WriteStatement& statement,
                      const proto::TableSchema& table, ChangePlan& result)
        : context_(context),
          statement_(statement),
          table_(table),
          result_(result),
          plan_(DeserializeClientPlan(context, result.query.plan())) {}

    void BuildPlan(bool stores_rows) {
        CheckColumns();
        VisitOperators(*plan_, std::bind_front(&ChangePlanBuilder::InspectScan, this));
        if (!stores_rows) {
            SelectMatchedRows();
        } else {
            if (MatchesRows(statement_) && statement_.can_repeat_row_ids()) {
                KeepOneUpdatePerRow();
            }
            SortByLayout();
        }
        result_.query.clear_plan();
        AddParts(std::move(plan_), MatchesRows(statement_) ? 1 : kMaxPlanPartCount);
    }

private:
    /// The stage planner gathers the result of a UNION ALL in one task, so each branch becomes a plan of its own.
    void AddParts(OperatorPointer plan, size_t max_part_count) {
        const OperatorPointer& source = SkipProjections(plan);
        const auto* concatenation = dynamic_cast<duckdb::LogicalSetOperation*>(source.get());
        const auto is_scan = [](duckdb::LogicalOperator& node) {
            return dynamic_cast<LogicalRemoteScan*>(&node) != nullptr;
        };
        if (source->type != duckdb::LogicalOperatorType::LOGICAL_UNION || !concatenation->setop_all ||
            source->children.size() > max_part_count || !ContainsOperator(*source, is_scan)) {
            result_.parts.push_back(SerializePlan(*plan));
            return;
        }
        for (size_t index = 0; index < source->children.size(); ++index) {
            const size_t earlier_part_count = result_.parts.size();
            OperatorPointer part = CopyPlan(context_, *plan);
            OperatorPointer& branch = SkipProjections(part);
            branch = OperatorPointer(std::move(branch->children[index]));
            ExpressionList columns = MakeOutputReferences(*branch);
            branch = MakeProjection(concatenation->table_index, std::move(columns), std::move(branch));
            AddParts(std::move(part), max_part_count - (source->children.size() - 1 - index));
            max_part_count -= result_.parts.size() - earlier_part_count;
        }
    }

    void CheckColumns() const {
        std::vector<std::string> expected_types;
        for (int index = 0; std::cmp_less(index, value_count_); ++index) {
            expected_types.push_back(table_.columns(index).type());
        }
        for (const duckdb::LogicalType& type : ListRowChangeTypes()) {
            expected_types.push_back(type.ToString());
        }
        expected_types.resize(value_count_ + (MatchesRows(statement_) ? kRowChangeColumnCount : 0));
        if (!std::ranges::equal(plan_->types, expected_types, {}, &duckdb::LogicalType::ToString)) {
            throw Error(ErrorCode::kInvalidPlan, "the plan of a write does not yield the columns of table \"{}\"",
                        table_.name());
        }
    }

    void InspectScan(duckdb::LogicalOperator& node) {
        const auto* scan = dynamic_cast<LogicalRemoteScan*>(&node);
        if (scan != nullptr && ReadsRowIds(scan->column_ids)) {
            if (!MatchesRows(statement_) || scan->at_snapshot_id || scan->table.table_id() != table_.table_id()) {
                throw Error(ErrorCode::kInvalidPlan, "the plan reads the row ids of a table that it does not change");
            }
            result_.scans_row_ids = true;
        } else if (scan != nullptr && !scan->at_snapshot_id) {
            result_.read_table_ids.insert(scan->table.table_id());
        }
    }

    void Project(ExpressionList expressions) {
        plan_ = MakeProjection(indexes_.AllocateIndex(), std::move(expressions), std::move(plan_));
    }

    void AddRoot(OperatorPointer node) {
        node->AddChild(std::move(plan_));
        plan_ = std::move(node);
    }

    void SelectMatchedRows() {
        ExpressionList columns = MakeOutputReferences(*plan_);
        columns.erase(columns.begin(), columns.begin() + static_cast<int64_t>(value_count_));
        AddRoot(duckdb::make_uniq<duckdb::LogicalFilter>(MakeIsNotNull(columns[kRowIdIndex]->Copy())));
        Project(std::move(columns));
    }

    /// Turns all updates of a row, other than its first action, into deletions.
    void KeepOneUpdatePerRow() {
        ExpressionList columns = MakeOutputReferences(*plan_);
        const duckdb::Expression& row_id = *columns[value_count_ + kRowIdIndex];
        ExpressionPointer& action = columns[value_count_ + kRowActionIndex];
        auto rank = duckdb::make_uniq<duckdb::BoundWindowExpression>(ExpressionType::WINDOW_ROW_NUMBER,
                                                                     duckdb::LogicalTypeId::BIGINT, nullptr, nullptr);
        rank->start = duckdb::WindowBoundary::UNBOUNDED_PRECEDING;
        rank->end = duckdb::WindowBoundary::CURRENT_ROW_ROWS;
        // The inserted rows must not form one partition.
        auto is_inserted =
            MakeUnaryOperator(ExpressionType::OPERATOR_IS_NULL, duckdb::LogicalTypeId::BOOLEAN, row_id.Copy());
        rank->partitions = MakeExpressionList(
            row_id.Copy(),
            MakeValueOrNull(std::move(is_inserted), BindScalarCall(context_, "hash", CopyExpressions(columns))));
        rank->orders.emplace_back(duckdb::OrderType::ASCENDING, duckdb::OrderByNullType::NULLS_LAST, action->Copy());
        const duckdb::idx_t window_index = indexes_.AllocateIndex();
        AddRoot(duckdb::make_uniq<duckdb::LogicalWindow>(window_index));
        plan_->expressions.push_back(std::move(rank));

        auto is_repeated_update = duckdb::make_uniq<duckdb::BoundConjunctionExpression>(
            ExpressionType::CONJUNCTION_AND,
            MakeComparison(ExpressionType::COMPARE_EQUAL, action->Copy(), MakeActionConstant(RowAction::kUpdate)),
            MakeComparison(ExpressionType::COMPARE_GREATERTHAN,
                           MakeColumnReference(duckdb::LogicalTypeId::BIGINT, {window_index, 0}),
                           MakeConstant(duckdb::Value::BIGINT(1))));
        action = duckdb::make_uniq<duckdb::BoundCaseExpression>(std::move(is_repeated_update),
                                                                MakeActionConstant(RowAction::kDelete), action->Copy());
        Project(std::move(columns));
    }

    /// Inserts the partition value after the table's columns, and returns the indexes of those that it depends on.
    std::set<size_t> AddPartitionColumn() {
        Project(MakeOutputReferences(*plan_));
        ExpressionList columns = MakeOutputReferences(*plan_);
        duckdb::vector<std::string> names;
        for (const proto::ColumnSchema& column : table_.columns()) {
            names.push_back(column.name());
        }
        // A setting of the statement, such as default_collation, must not change the expression's meaning.
        duckdb::ClientContext& default_context = *default_connection_.context;
        default_context.transaction.BeginTransaction();
        const auto binder = duckdb::Binder::CreateBinder(default_context);
        binder->bind_context.AddGenericBinding(
            plan_->GetTableIndex()[0], table_.name(), names,
            {plan_->types.begin(), plan_->types.begin() + static_cast<int64_t>(value_count_)});
        auto parsed_value = std::move(duckdb::Parser::ParseExpressionList(table_.partition_by()).at(0));
        ExpressionPointer value = duckdb::ExpressionBinder(*binder, default_context).Bind(parsed_value);
        if (DependsOnTimeZone(*value)) {
            SwitchToUtc();
        }
        std::set<size_t> column_indexes;
        ForEachSubexpression(*value, [&](duckdb::Expression& expression) {
            if (const auto binding = GetReferencedBinding(expression)) {
                column_indexes.insert(binding->column_index);
            }
        });
        columns.insert(columns.begin() + static_cast<int64_t>(value_count_), std::move(value));
        Project(std::move(columns));
        return column_indexes;
    }

    /// Every writer computes partition values in UTC, and all stages of a plan have the same settings.
    void SwitchToUtc() {
        PlanSettings& settings = *result_.query.mutable_settings();
        const std::string zone = std::exchange(settings["TimeZone"], "UTC");
        const std::string calendar = std::exchange(settings["Calendar"], "gregorian");
        bool depends_on_zone = false;
        VisitOperators(*plan_, [&](duckdb::LogicalOperator& node) {
            duckdb::LogicalOperatorVisitor::EnumerateExpressions(node, [&](ExpressionPointer* expression) {
                depends_on_zone = depends_on_zone || DependsOnTimeZone(**expression);
            });
        });
        if (depends_on_zone && ((zone != "UTC" && zone != "Etc/UTC") || calendar != "gregorian")) {
            throw Error(ErrorCode::kUnsupported,
                        "table \"{}\" computes partition_by='{}' in UTC, and the statement computes on remote "
                        "timestamps in TimeZone='{}' and Calendar='{}'; run SET TimeZone = 'UTC', and use AT TIME ZONE",
                        table_.name(), table_.partition_by(), zone, calendar);
        }
    }

    void SortByLayout() {
        const bool is_partitioned = !table_.partition_by().empty();
        if (!is_partitioned && table_.cluster_column_ids().empty()) {
            return;
        }
        // The statement's own ORDER BY would gather all rows in one task, for nothing.
        if (OperatorPointer& source = SkipProjections(plan_);
            source != plan_ && source->type == duckdb::LogicalOperatorType::LOGICAL_ORDER_BY) {
            source = OperatorPointer(std::move(source->children[0]));
        }
        std::vector<size_t> key_indexes =
            RunSortKey(table_, is_partitioned ? AddPartitionColumn() : std::set<size_t>()).GetColumnIndexes();
        if (is_partitioned) {
            key_indexes.insert(key_indexes.begin(), value_count_);
        }
        const ExpressionList columns = MakeOutputReferences(*plan_);
        duckdb::vector<duckdb::BoundOrderByNode> orders;
        for (const size_t index : key_indexes) {
            ExpressionPointer key = columns[index]->Copy();
            if (NeedsSeparateSortKey(key->return_type)) {
                key = BindScalarCall(context_, "row", MakeExpressionList(std::move(key)));
            }
            orders.emplace_back(duckdb::OrderType::ASCENDING, duckdb::OrderByNullType::NULLS_LAST, std::move(key));
        }
        AddRoot(duckdb::make_uniq<duckdb::LogicalOrder>(std::move(orders)));
    }

    duckdb::ClientContext& context_;
    const proto::WriteStatement& statement_;
    const proto::TableSchema& table_;
    ChangePlan& result_;
    duckdb::Connection default_connection_{*context_.db};
    OperatorPointer plan_;
    TableIndexAllocator indexes_{*plan_};
    size_t value_count_ = statement_.operation() == proto::WriteStatement::DELETE_ROWS ? 0 : table_.columns_size();
};

}  // namespace

ChangePlan ChangePlanner::PlanChange(const proto::StartQuery& start, const proto::WriteStatement& statement,
                                     const proto::TableSchema& table, bool stores_rows) try {
    ChangePlan result{.query = start,
                      .read_table_ids = {statement.read_table_ids().begin(), statement.read_table_ids().end()}};
    duckdb::Connection connection(*GetValidInstance());
    ApplyPlanSettings(*connection.context, start.settings());
    connection.context->transaction.BeginTransaction();
    ChangePlanBuilder(*connection.context, statement, table, result).BuildPlan(stores_rows);
    result.query.set_uses_result_cache(false);
    return result;
} catch (const duckdb::Exception& exception) {
    throw Error(ErrorCode::kInvalidPlan, "{}", duckdb::ErrorData(exception).Message());
}

std::shared_ptr<duckdb::DuckDB> ChangePlanner::GetValidInstance() {
    const std::scoped_lock lock(mutex_);
    if (!instance_ || duckdb::ValidChecker::IsInvalidated(*instance_->instance)) {
        ExecutionGuard::RunExempt(
            [&] { instance_ = CreatePlanDatabase(kChangePlanningBytes, /*spill_directory=*/""); });
    }
    return instance_;
}

}  // namespace splitplan
