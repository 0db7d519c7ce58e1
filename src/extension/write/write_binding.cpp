#include "extension/write/write_binding.hpp"

#include <absl/strings/ascii.h>
#include <duckdb/common/enum_util.hpp>
#include <duckdb/common/type_visitor.hpp>
#include <duckdb/parser/statement/merge_into_statement.hpp>
#include <duckdb/planner/expression/bound_case_expression.hpp>
#include <duckdb/planner/expression/bound_cast_expression.hpp>
#include <duckdb/planner/expression/bound_conjunction_expression.hpp>
#include <duckdb/planner/operator/logical_comparison_join.hpp>
#include <duckdb/planner/operator/logical_copy_database.hpp>
#include <duckdb/planner/operator/logical_create_table.hpp>
#include <duckdb/planner/operator/logical_delete.hpp>
#include <duckdb/planner/operator/logical_filter.hpp>
#include <duckdb/planner/operator/logical_get.hpp>
#include <duckdb/planner/operator/logical_insert.hpp>
#include <duckdb/planner/operator/logical_limit.hpp>
#include <duckdb/planner/operator/logical_merge_into.hpp>
#include <duckdb/planner/operator/logical_order.hpp>
#include <duckdb/planner/operator/logical_set_operation.hpp>
#include <duckdb/planner/operator/logical_update.hpp>

#include <ranges>

#include "base/digest.hpp"
#include "base/error.hpp"
#include "extension/catalog/remote_catalog.hpp"
#include "extension/write/definition_statements.hpp"
#include "placement/remote_write.hpp"
#include "plan/plan_builder.hpp"
#include "plan/row_changes.hpp"

namespace splitplan {
namespace {

using duckdb::ExpressionType;
using duckdb::LogicalOperatorType;
using duckdb::LogicalTypeId;
using duckdb::MergeActionCondition;
using duckdb::MergeActionType;

ExpressionPointer MakeAction(RowAction action) {
    return MakeConstant(duckdb::Value::TINYINT(static_cast<int8_t>(action)));
}

ExpressionPointer MakeNullTest(const duckdb::Expression& operand) {
    return MakeUnaryOperator(ExpressionType::OPERATOR_IS_NULL, LogicalTypeId::BOOLEAN, operand.Copy());
}

/// Returns `CASE WHEN condition THEN value ELSE otherwise END`, as one expression if `otherwise` is a CASE.
ExpressionPointer PrependCase(ExpressionPointer condition, ExpressionPointer value, ExpressionPointer otherwise) {
    if (auto* selection = dynamic_cast<duckdb::BoundCaseExpression*>(otherwise.get())) {
        selection->case_checks.insert(selection->case_checks.begin(), {std::move(condition), std::move(value)});
        return otherwise;
    }
    return duckdb::make_uniq<duckdb::BoundCaseExpression>(std::move(condition), std::move(value), std::move(otherwise));
}

/// Returns the operator below the CTEs at the top of `plan`.
OperatorPointer& SkipCtes(OperatorPointer& plan) {
    return plan->type == LogicalOperatorType::LOGICAL_MATERIALIZED_CTE ? SkipCtes(plan->children[1]) : plan;
}

/// Returns null unless `node` writes the rows of its child to a table.
duckdb::Catalog* FindWrittenCatalog(duckdb::LogicalOperator& node) {
    switch (node.type) {
        case LogicalOperatorType::LOGICAL_INSERT:
            return &node.Cast<duckdb::LogicalInsert>().table.catalog;
        case LogicalOperatorType::LOGICAL_DELETE:
            return &node.Cast<duckdb::LogicalDelete>().table.catalog;
        case LogicalOperatorType::LOGICAL_UPDATE:
            return &node.Cast<duckdb::LogicalUpdate>().table.catalog;
        case LogicalOperatorType::LOGICAL_MERGE_INTO:
            return &node.Cast<duckdb::LogicalMergeInto>().table.catalog;
        case LogicalOperatorType::LOGICAL_CREATE_TABLE:
            return node.children.empty() ? nullptr : &node.Cast<duckdb::LogicalCreateTable>().schema.catalog;
        default:
            return nullptr;
    }
}

bool WritesWarehouse(duckdb::LogicalOperator& node) {
    return dynamic_cast<RemoteCatalog*>(FindWrittenCatalog(node)) != nullptr;
}

bool IsFloatType(const duckdb::LogicalType& type) {
    return type.id() == LogicalTypeId::FLOAT || type.id() == LogicalTypeId::DOUBLE;
}

/// Appends arguments for which `hash` distinguishes the values of `value`. By itself it equates 0.0 and -0.0, the
/// 128-bit integers 0 and -1, an empty list and NULL, and a struct of NULLs and NULL.
void AppendHashInputs(duckdb::ClientContext& context, ExpressionPointer value, ExpressionList& inputs) {
    const duckdb::LogicalType type = value->return_type;
    if (IsFloatType(type)) {
        inputs.push_back(BindScalarCall(context, "signbit", MakeExpressionList(value->Copy())));
    } else if (duckdb::TypeVisitor::Contains(type, IsFloatType) &&
               !duckdb::TypeVisitor::Contains(type, LogicalTypeId::TIMESTAMP_TZ)) {  // Its text depends on TimeZone.
        value = duckdb::BoundCastExpression::AddCastToType(context, std::move(value), LogicalTypeId::VARCHAR);
    } else if (type.IsNested() || type.InternalType() == duckdb::PhysicalType::INT128) {
        value = BindScalarCall(context, "create_sort_key",
                               MakeExpressionList(std::move(value), MakeConstant("ASC NULLS LAST")));
    }
    inputs.push_back(std::move(value));
}

/// Returns the properties of `node` that its expressions do not show.
std::string DescribeOperatorOptions(duckdb::LogicalOperator& node) {
    std::string text;
    if (const RemoteTable* table = FindRemoteTable(node)) {
        text = std::format("{} {}", table->description.schema().name(), table->at_snapshot_id.value_or(0));
        // The text of a column reference is its alias.
        const auto& scan = node.Cast<duckdb::LogicalGet>();
        for (const duckdb::ColumnIndex& id : scan.GetColumnIds()) {
            text += id.IsVirtualColumn() ? "" : " " + scan.names[id.GetPrimaryIndex()];
        }
    } else if (const auto* join = dynamic_cast<duckdb::LogicalJoin*>(&node)) {
        text = duckdb::EnumUtil::ToString(join->join_type);
    } else if (const auto* set_operation = dynamic_cast<duckdb::LogicalSetOperation*>(&node)) {
        text = set_operation->setop_all ? "ALL" : "";
    } else if (const auto* order = dynamic_cast<duckdb::LogicalOrder*>(&node)) {
        for (const duckdb::BoundOrderByNode& key : order->orders) {
            text += key.ToString();
        }
    } else if (const auto* limit = dynamic_cast<duckdb::LogicalLimit*>(&node)) {
        for (const duckdb::BoundLimitNode* bound : {&limit->limit_val, &limit->offset_val}) {
            if (bound->Type() == duckdb::LimitNodeType::CONSTANT_VALUE) {
                text += std::to_string(bound->GetConstantValue());
            } else if (bound->Type() == duckdb::LimitNodeType::CONSTANT_PERCENTAGE) {
                text += std::format("{}%", bound->GetConstantPercentage());
            }
            text += ",";
        }
    }
    if (const auto* join = dynamic_cast<duckdb::LogicalComparisonJoin*>(&node)) {
        for (const duckdb::JoinCondition& condition : join->conditions) {
            text += duckdb::ExpressionTypeToOperator(condition.comparison);
        }
    }
    return text;
}

/// The text of a statement would lack its parameters, and that of a relation can hold generated names.
std::string DigestBoundPlan(const proto::WriteStatement& statement, duckdb::LogicalOperator& plan) {
    std::string text =
        std::format("{} {}", static_cast<int>(statement.operation()), absl::AsciiStrToLower(statement.table().name()));
    VisitOperators(plan, [&](duckdb::LogicalOperator& node) {
        text += std::format("\n{} {}", static_cast<int>(node.type), DescribeOperatorOptions(node));
        if (node.type != LogicalOperatorType::LOGICAL_EXPRESSION_GET) {  // Its rows are an upload.
            duckdb::LogicalOperatorVisitor::EnumerateExpressions(
                node, [&](ExpressionPointer* expression) { text += " " + (*expression)->ToString(); });
        }
    });
    return ComputeDigest(text);
}

/// Builds the rows that proto::WriteStatement describes from the child of one operator.
class WriteBinder {
public:
    WriteBinder(duckdb::Binder& binder, duckdb::LogicalOperator& node)
        : binder_(binder), node_(node), rows_(std::move(node.children.at(0))) {
        write_.catalog_name = FindWrittenCatalog(node)->GetName();
    }

    OperatorPointer BindWrite() {
        ExpressionList columns = BindColumns();
        for (int index = 0;
             index < statement_.table().columns_size() && statement_.operation() != Statement::DELETE_ROWS; ++index) {
            columns[index]->alias = statement_.table().columns(index).name();
        }
        return MakeProjection(binder_.GenerateTableIndex(), std::move(columns), std::move(rows_));
    }

    /// `rows` is the result of BindWrite, with the statement's CTEs.
    OperatorPointer FinishWrite(OperatorPointer rows) {
        VisitOperators(*rows, [&](duckdb::LogicalOperator& node) {
            const RemoteTable* table = FindRemoteTable(node);
            if (table != nullptr && &node != target_ && !table->at_snapshot_id &&
                table->catalog_name == write_.catalog_name) {
                statement_.add_read_table_ids(table->description.schema().table_id());
            }
        });
        write_.bound_plan_digest = DigestBoundPlan(statement_, *rows);
        auto write = duckdb::make_uniq<LogicalRemoteWrite>(std::move(write_), binder_.GenerateTableIndex());
        write->expressions = MakeOutputReferences(*rows);
        // The NULL of an omitted column is not an upload.
        for (size_t index = 0; const ExpressionPointer& column : SkipCtes(rows)->expressions) {
            if (column->type == ExpressionType::VALUE_CONSTANT) {
                write->expressions[index] = column->Copy();
            }
            ++index;
        }
        write->AddChild(std::move(rows));
        return write;
    }

private:
    using Statement = proto::WriteStatement;

    ExpressionList BindColumns() {
        switch (node_.type) {
            case LogicalOperatorType::LOGICAL_INSERT:
                return BindInsert(node_.Cast<duckdb::LogicalInsert>());
            case LogicalOperatorType::LOGICAL_DELETE:
                return BindDelete(node_.Cast<duckdb::LogicalDelete>());
            case LogicalOperatorType::LOGICAL_UPDATE:
                return BindUpdate(node_.Cast<duckdb::LogicalUpdate>());
            case LogicalOperatorType::LOGICAL_MERGE_INTO:
                return BindMerge(node_.Cast<duckdb::LogicalMergeInto>());
            default:
                return BindCreate(node_.Cast<duckdb::LogicalCreateTable>().info->Base());
        }
    }

    void SetTable(Statement::Operation operation, duckdb::TableCatalogEntry& table) {
        statement_.set_operation(operation);
        *statement_.mutable_table() = dynamic_cast<RemoteTableEntry&>(table).GetTableSchema();
        types_ = table.GetTypes();
    }

    /// No column has a default other than NULL.
    [[nodiscard]] ExpressionPointer MakeValue(size_t column_index, const duckdb::Expression* source) const {
        return source == nullptr || source->type == ExpressionType::VALUE_DEFAULT
                   ? MakeConstant(duckdb::Value(types_[column_index]))
                   : duckdb::BoundCastExpression::AddCastToType(binder_.context, source->Copy(), types_[column_index]);
    }

    [[nodiscard]] ExpressionList MapInsertedValues(const duckdb::physical_index_vector_t<duckdb::idx_t>& indexes,
                                                   const ExpressionList& values) const {
        ExpressionList columns;
        for (size_t column_index = 0; column_index < types_.size(); ++column_index) {
            const duckdb::idx_t index = indexes.empty() ? column_index : indexes[duckdb::PhysicalIndex(column_index)];
            columns.push_back(MakeValue(column_index, index < values.size() ? values[index].get() : nullptr));
        }
        return columns;
    }

    [[nodiscard]] ExpressionList MapUpdatedValues(const duckdb::vector<duckdb::PhysicalIndex>& indexes,
                                                  const ExpressionList& values) {
        ExpressionList columns(types_.size());
        for (size_t index = 0; index < indexes.size(); ++index) {
            columns[indexes[index].index] = MakeValue(indexes[index].index, values[index].get());
        }
        for (size_t column_index = 0; column_index < types_.size(); ++column_index) {
            if (!columns[column_index]) {
                columns[column_index] = AddToProjection(ReadTargetColumn(column_index));
            }
        }
        return columns;
    }

    /// Sets `target_` to the scan that yields `row_id`.
    void FindTarget(const duckdb::Expression& row_id) {
        VisitOperators(*rows_, [&](duckdb::LogicalOperator& node) {
            auto* get = dynamic_cast<duckdb::LogicalGet*>(&node);
            if (get != nullptr &&
                get->table_index == GetReferencedBinding(row_id).value_or(duckdb::ColumnBinding()).table_index) {
                target_ = get;
            }
        });
        if (target_ == nullptr || FindRemoteTable(*target_)->at_snapshot_id) {
            throw Error(ErrorCode::kUnsupported, "the statement does not change the current rows of table \"{}\"",
                        statement_.table().name());
        }
    }

    ExpressionPointer ReadTargetColumn(size_t column_index) {
        const auto& ids = target_->GetColumnIds();
        const size_t index = std::ranges::find(ids, column_index, &duckdb::ColumnIndex::GetPrimaryIndex) - ids.begin();
        if (index == ids.size()) {
            target_->AddColumnId(column_index);
        }
        return MakeColumnReference(types_[column_index], {target_->table_index, index});
    }

    /// Covers at least the columns of the table that have been read so far.
    ExpressionPointer MakeChecksum() {
        statement_.set_checks_all_columns(!binder_.context.transaction.IsAutoCommit());
        for (size_t index = 0; statement_.checks_all_columns() && index < types_.size(); ++index) {
            ReadTargetColumn(index);
        }
        ExpressionList values;
        for (const duckdb::ColumnIndex& id : target_->GetColumnIds()) {
            if (!id.IsVirtualColumn()) {
                AppendHashInputs(binder_.context, ReadTargetColumn(id.GetPrimaryIndex()), values);
            }
        }
        if (values.empty()) {
            return MakeConstant(duckdb::Value::UBIGINT(0));
        }
        // The inner hash ends with an XOR, which the sum over the rows could cancel.
        return BindScalarCall(binder_.context, "hash",
                              MakeExpressionList(BindScalarCall(binder_.context, "hash", std::move(values))));
    }

    /// The child of UPDATE and of MERGE is a projection above the scan of the table.
    duckdb::LogicalOperator& GetProjection() { return *SkipCtes(rows_); }

    ExpressionPointer ReadProjection(size_t index) {
        return MakeColumnReference(GetProjection().expressions[index]->return_type,
                                   {GetProjection().GetTableIndex()[0], index});
    }

    ExpressionPointer AddToProjection(ExpressionPointer expression) {
        GetProjection().expressions.push_back(std::move(expression));
        return ReadProjection(GetProjection().expressions.size() - 1);
    }

    ExpressionList BindCreate(const duckdb::CreateTableInfo& info) {
        statement_ = DescribeCreation(info, /*has_query=*/true);
        for (const proto::ColumnSchema& column : statement_.table().columns()) {
            types_.push_back(duckdb::TransformStringToLogicalType(column.type(), binder_.context));
        }
        return MapInsertedValues({}, MakeOutputReferences(*rows_));
    }

    ExpressionList BindInsert(duckdb::LogicalInsert& insert) {
        SetTable(Statement::INSERT_ROWS, insert.table);
        return MapInsertedValues(insert.column_index_map, MakeOutputReferences(*rows_));
    }

    ExpressionList BindDelete(duckdb::LogicalDelete& deletion) {
        SetTable(Statement::DELETE_ROWS, deletion.table);
        FindTarget(*deletion.expressions.at(0));
        return MakeExpressionList(deletion.expressions[0]->Copy(), MakeChecksum(), MakeAction(RowAction::kDelete));
    }

    ExpressionList BindUpdate(duckdb::LogicalUpdate& update) {
        SetTable(Statement::UPDATE_ROWS, update.table);
        const size_t row_id_index = GetProjection().expressions.size() - 1;
        FindTarget(*GetProjection().expressions[row_id_index]);
        statement_.set_can_repeat_row_ids(ContainsOperator(*rows_, [&](duckdb::LogicalOperator& node) {
            return node.type == LogicalOperatorType::LOGICAL_CROSS_PRODUCT && node.children[0].get() == target_;
        }));
        ExpressionList columns = MapUpdatedValues(update.columns, update.expressions);
        columns.push_back(ReadProjection(row_id_index));
        columns.push_back(AddToProjection(MakeChecksum()));
        columns.push_back(MakeAction(RowAction::kUpdate));
        return columns;
    }

    /// An action of a MERGE that changes the table.
    struct MergeEffect {
        RowAction action;
        ExpressionList values;  ///< Empty for a deletion.
    };

    /// Returns the index within `effects` of the first action for `condition` that applies to a row, or -1.
    ExpressionPointer SelectMergeEffect(duckdb::LogicalMergeInto& merge, MergeActionCondition condition,
                                        std::vector<MergeEffect>& effects) {
        ExpressionPointer selection = MakeConstant(-1);
        for (const auto& action : std::views::reverse(merge.actions[condition])) {
            ExpressionPointer index = MakeConstant(static_cast<int32_t>(effects.size()));
            if (action->action_type == MergeActionType::MERGE_DELETE) {
                effects.emplace_back(RowAction::kDelete);
            } else if (action->action_type == MergeActionType::MERGE_UPDATE) {
                effects.emplace_back(RowAction::kUpdate, MapUpdatedValues(action->columns, action->expressions));
                statement_.set_can_repeat_row_ids(true);
            } else if (action->action_type == MergeActionType::MERGE_INSERT) {
                effects.emplace_back(RowAction::kInsert,
                                     MapInsertedValues(action->column_index_map, action->expressions));
            } else {
                index = action->action_type == MergeActionType::MERGE_ERROR ? RaiseMergeError(condition, *action)
                                                                            : MakeConstant(-1);
            }
            selection = action->condition
                            ? PrependCase(duckdb::BoundCastExpression::AddCastToType(
                                              binder_.context, action->condition->Copy(), LogicalTypeId::BOOLEAN),
                                          std::move(index), std::move(selection))
                            : std::move(index);
        }
        return selection;
    }

    [[nodiscard]] ExpressionPointer RaiseMergeError(MergeActionCondition condition,
                                                    const duckdb::BoundMergeIntoAction& action) const {
        auto parts = MakeExpressionList(
            MakeConstant("Merge error condition " + duckdb::MergeIntoStatement::ActionConditionToString(condition)));
        if (!action.expressions.empty()) {
            parts.push_back(MakeConstant(": "));
            parts.push_back(action.expressions[0]->Copy());
        }
        auto message = BindScalarCall(binder_.context, "concat", std::move(parts));
        return duckdb::BoundCastExpression::AddCastToType(
            binder_.context, BindScalarCall(binder_.context, "error", MakeExpressionList(std::move(message))),
            LogicalTypeId::INTEGER);
    }

    ExpressionList BindMerge(duckdb::LogicalMergeInto& merge) {
        SetTable(Statement::MERGE_ROWS, merge.table);
        FindTarget(*GetProjection().expressions[merge.row_id_start]);
        std::vector<MergeEffect> effects;
        ExpressionPointer row_id = ReadProjection(merge.row_id_start);
        ExpressionPointer selection = SelectMergeEffect(merge, MergeActionCondition::WHEN_MATCHED, effects);
        selection = PrependCase(MakeNullTest(*row_id),
                                SelectMergeEffect(merge, MergeActionCondition::WHEN_NOT_MATCHED_BY_TARGET, effects),
                                std::move(selection));
        if (merge.source_marker.IsValid()) {
            selection = PrependCase(MakeNullTest(*ReadProjection(merge.source_marker.GetIndex())),
                                    SelectMergeEffect(merge, MergeActionCondition::WHEN_NOT_MATCHED_BY_SOURCE, effects),
                                    std::move(selection));
        }
        ExpressionPointer checksum = AddToProjection(MakeChecksum());

        // A further projection computes the selection once. Its other columns keep their indexes.
        const BindingList inputs = rows_->GetColumnBindings();
        ExpressionList outputs = MakeOutputReferences(*rows_);
        outputs.push_back(std::move(selection));
        rows_ = MakeProjection(binder_.GenerateTableIndex(), std::move(outputs), std::move(rows_));
        const ExpressionPointer effect_index = ReadProjection(inputs.size());
        const BindingList replacements = rows_->GetColumnBindings();
        ExpressionList columns = CombineEffects(effects, *effect_index, std::move(row_id), std::move(checksum));

        // A row of the table that no action changes still decides that its source row is not inserted.
        auto filter = duckdb::make_uniq<duckdb::LogicalFilter>(duckdb::make_uniq<duckdb::BoundConjunctionExpression>(
            ExpressionType::CONJUNCTION_OR, MakeIsNotNull(ReadProjection(merge.row_id_start)),
            MakeComparison(ExpressionType::COMPARE_GREATERTHANOREQUALTO, effect_index->Copy(), MakeConstant(0))));
        filter->AddChild(std::move(rows_));
        rows_ = MakeProjection(binder_.GenerateTableIndex(), std::move(columns), std::move(filter));
        ReplaceBindings(*rows_, inputs, replacements);
        return MakeOutputReferences(*rows_);
    }

    ExpressionList CombineEffects(std::vector<MergeEffect>& effects, const duckdb::Expression& effect_index,
                                  ExpressionPointer row_id, ExpressionPointer checksum) const {
        ExpressionList columns = MapInsertedValues({}, {});
        ExpressionPointer action = MakeAction(RowAction::kKeep);
        for (int index = 0; std::cmp_less(index, effects.size()); ++index) {
            const auto is_selected =
                MakeComparison(ExpressionType::COMPARE_EQUAL, effect_index.Copy(), MakeConstant(index));
            action = PrependCase(is_selected->Copy(), MakeAction(effects[index].action), std::move(action));
            for (size_t column_index = 0; auto& value : effects[index].values) {
                ExpressionPointer& column = columns[column_index++];
                column = PrependCase(is_selected->Copy(), std::move(value), std::move(column));
            }
        }
        columns.push_back(std::move(row_id));
        columns.push_back(std::move(checksum));
        columns.push_back(std::move(action));
        return columns;
    }

    duckdb::Binder& binder_;
    duckdb::LogicalOperator& node_;
    OperatorPointer rows_;
    RemoteWrite write_;
    Statement& statement_ = write_.statement;
    duckdb::vector<duckdb::LogicalType> types_;  ///< Of the table's columns.
    duckdb::LogicalGet* target_ = nullptr;
};

}  // namespace

bool BindRemoteWrite(duckdb::Binder& binder, OperatorPointer& plan) {
    if (plan->type == LogicalOperatorType::LOGICAL_EXPLAIN || plan->type == LogicalOperatorType::LOGICAL_PREPARE ||
        plan->type == LogicalOperatorType::LOGICAL_EXECUTE) {
        return !plan->children.empty() && BindRemoteWrite(binder, plan->children[0]);
    }
    if (plan->type == LogicalOperatorType::LOGICAL_COPY_DATABASE) {
        const std::string& name = plan->Cast<duckdb::LogicalCopyDatabase>().info->target_database;
        if (dynamic_cast<RemoteCatalog*>(&duckdb::Catalog::GetCatalog(binder.context, name)) != nullptr) {
            throw Error(ErrorCode::kUnsupported,
                        "COPY FROM DATABASE cannot write to the warehouse {}; use CREATE TABLE AS for each table",
                        name);
        }
    }
    OperatorPointer& body = SkipCtes(plan);
    if (!WritesWarehouse(*body)) {
        if (ContainsOperator(*plan, WritesWarehouse)) {
            throw Error(ErrorCode::kUnsupported,
                        "a write to a warehouse cannot have a RETURNING clause; query the table after it");
        }
        return false;
    }
    const OperatorPointer node = std::move(body);
    WriteBinder write_binder(binder, *node);
    body = write_binder.BindWrite();
    plan = write_binder.FinishWrite(std::move(plan));
    return true;
}

}  // namespace splitplan
