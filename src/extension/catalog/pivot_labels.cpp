#include "extension/catalog/pivot_labels.hpp"

#include <absl/cleanup/cleanup.h>
#include <duckdb/catalog/catalog_entry/type_catalog_entry.hpp>
#include <duckdb/main/client_data.hpp>
#include <duckdb/main/connection.hpp>
#include <duckdb/main/prepared_statement_data.hpp>
#include <duckdb/main/relation/create_table_relation.hpp>
#include <duckdb/main/relation/explain_relation.hpp>
#include <duckdb/main/relation/insert_relation.hpp>
#include <duckdb/main/relation/write_csv_relation.hpp>
#include <duckdb/main/relation/write_parquet_relation.hpp>
#include <duckdb/parser/parsed_data/create_type_info.hpp>
#include <duckdb/parser/statement/logical_plan_statement.hpp>
#include <duckdb/parser/statement/relation_statement.hpp>
#include <duckdb/planner/operator/logical_prepare.hpp>
#include <duckdb/planner/planner.hpp>

#include <unordered_set>

#include "base/error.hpp"
#include "extension/catalog/remote_transaction.hpp"
#include "extension/catalog/schema_validation.hpp"
#include "extension/catalog/statement_text.hpp"
#include "extension/catalog/table_contents.hpp"
#include "extension/connection_state.hpp"
#include "extension/nested_query.hpp"
#include "plan/plan_builder.hpp"
#include "plan/subexpressions.hpp"

namespace splitplan {
namespace {

/// Returns the SQL of the query that `relation` evaluates, or an empty string if it evaluates none.
std::string GetRelationSql(duckdb::Relation& relation) {
    switch (relation.type) {
        case duckdb::RelationType::CREATE_TABLE_RELATION:
            return GetRelationSql(*relation.Cast<duckdb::CreateTableRelation>().child);
        case duckdb::RelationType::EXPLAIN_RELATION:
            return GetRelationSql(*relation.Cast<duckdb::ExplainRelation>().child);
        case duckdb::RelationType::INSERT_RELATION:
            return GetRelationSql(*relation.Cast<duckdb::InsertRelation>().child);
        case duckdb::RelationType::WRITE_CSV_RELATION:
            return GetRelationSql(*relation.Cast<duckdb::WriteCSVRelation>().child);
        case duckdb::RelationType::WRITE_PARQUET_RELATION:
            return GetRelationSql(*relation.Cast<duckdb::WriteParquetRelation>().child);
        default:
            return relation.IsReadOnly() ? relation.GetQueryNode()->ToString() : "";
    }
}

std::string GetStatementSql(const duckdb::SQLStatement& statement) {
    if (statement.type == duckdb::StatementType::RELATION_STATEMENT) {
        return GetRelationSql(*statement.Cast<duckdb::RelationStatement>().relation);
    }
    return statement.query.empty() && statement.type != duckdb::StatementType::LOGICAL_PLAN_STATEMENT
               ? statement.ToString()
               : statement.query;
}

/// DuckDB binds a PIVOT to a LogicalPivot, or to aggregates with FILTER (WHERE column IS NOT DISTINCT FROM label).
bool CanContainPivot(duckdb::LogicalOperator& plan) {
    bool has_pivot = false;
    VisitOperators(plan, [&](duckdb::LogicalOperator& node) {
        has_pivot = has_pivot || node.type == duckdb::LogicalOperatorType::LOGICAL_PIVOT;
        if (node.type == duckdb::LogicalOperatorType::LOGICAL_AGGREGATE_AND_GROUP_BY) {
            ForEachSubexpression(node, [&](duckdb::Expression& expression) {
                has_pivot = has_pivot || expression.type == duckdb::ExpressionType::COMPARE_NOT_DISTINCT_FROM;
            });
        }
    });
    return has_pivot;
}

const duckdb::LogicalType& GetEnumType(duckdb::ClientContext& context, const std::string& name) {
    return duckdb::Catalog::GetEntry<duckdb::TypeCatalogEntry>(context, TEMP_CATALOG, DEFAULT_SCHEMA, name).user_type;
}

/// Runs the query of the CREATE TYPE `definition` under the pins of `context`, which is planning another statement.
duckdb::LogicalType ComputeEnumType(duckdb::ClientContext& context, const duckdb::SQLStatement& definition) {
    duckdb::Planner planner(context);
    planner.CreatePlan(definition.Copy());
    InlineUncommittedTables(context, planner.plan);
    planner.plan->ResolveOperatorTypes();

    duckdb::Connection connection(*context.db);
    connection.context->config.set_variables = context.config.set_variables;
    // The plan can scan a temporary table of `context`, and a transaction cannot use two databases of one name.
    duckdb::ClientData::Get(*connection.context).temporary_objects = duckdb::ClientData::Get(context).temporary_objects;
    connection.BeginTransaction();
    StatementPins::Get(*connection.context)->CopyPins(*StatementPins::Get(context));
    for (RemoteCatalog* catalog : ListOpenWarehouses(context)) {
        RemoteTransaction::Get(*connection.context, *catalog).ShareWrites(RemoteTransaction::Get(context, *catalog));
    }
    const auto rows = RunNestedQuery(
        context, connection, duckdb::make_uniq<duckdb::LogicalPlanStatement>(std::move(planner.plan->children[0])));

    duckdb::Vector labels(duckdb::LogicalType::VARCHAR, rows->Count());
    std::unordered_set<std::string> distinct_labels;
    for (const auto& row : rows->Rows()) {
        const duckdb::Value label = row.GetValue(0);
        if (!label.IsNull() && distinct_labels.insert(duckdb::StringValue::Get(label)).second) {
            labels.SetValue(distinct_labels.size() - 1, label);
        }
    }
    return duckdb::LogicalType::ENUM(labels, distinct_labels.size());
}

}  // namespace

duckdb::shared_ptr<PivotLabels> PivotLabels::Get(duckdb::ClientContext& context) {
    return context.registered_state->GetOrCreate<PivotLabels>("splitplan_pivot_labels");
}

void PivotLabels::InspectBoundPlan(duckdb::ClientContext& context, duckdb::LogicalOperator& plan) {
    can_contain_pivot_ = !enums_.empty() && CanContainPivot(plan);
    if (*can_contain_pivot_ && plan.type == duckdb::LogicalOperatorType::LOGICAL_PREPARE) {
        plan.Cast<duckdb::LogicalPrepare>().prepared->properties.always_require_rebind = true;
    }
}

void PivotLabels::InspectPlan(duckdb::ClientContext& context, const duckdb::LogicalOperator& plan) const {
    const bool is_executing = context.transaction.GetActiveQuery() != duckdb::MAXIMUM_QUERY_ID;
    if (!is_executing || !ConnectionState::Get(context)->CanRebind()) {
        return;
    }
    if ((CreatesPivotEnum(plan) && ConnectionState::Get(context)->is_bound_to_remote_table) ||
        can_contain_pivot_.value_or(false) ||
        std::ranges::any_of(FindEnums(context, context.GetCurrentQuery() + '\n' + replacement_sql_),
                            [&](size_t index) { return CanUseEnum(context, enums_[index]); })) {
        throw Error(ErrorCode::kSchemaChanged, "the columns of a PIVOT must be checked");
    }
}

void PivotLabels::RecordReplacement(duckdb::ClientContext& context, const std::string& name, duckdb::TableRef& table) {
    if (enums_.empty() || active_replacements_ != nullptr) {
        return;
    }
    if (table.type == duckdb::TableReferenceType::SUBQUERY) {
        replacement_sql_ += '\n' + table.ToString();
    }
    // A relation keeps the first of several references to one name.
    if (table.external_dependency && StatementPins::Get(context)->FollowsPivotEnum() &&
        statement_->replacements[name].dependency.expired()) {
        auto copy = table.Copy();
        copy->external_dependency.reset();
        statement_->replacements[name] = {.table = std::move(copy), .dependency = table.external_dependency};
    }
}

duckdb::unique_ptr<duckdb::TableRef> PivotLabels::FindReplacement(const std::string& name) const {
    if (active_replacements_ == nullptr || !active_replacements_->contains(name)) {
        return nullptr;
    }
    const Replacement& replacement = active_replacements_->at(name);
    auto dependency = replacement.dependency.lock();
    if (!dependency) {
        return nullptr;
    }
    auto table = replacement.table->Copy();
    table->external_dependency = std::move(dependency);
    return table;
}

void PivotLabels::TransactionBegin(duckdb::MetaTransaction& transaction, duckdb::ClientContext& context) {
    ++transaction_count_;
    if (StatementPins::Get(context)->FollowsPivotEnum()) {
        statement_->last_transaction_number = transaction_count_;
    }
}

void PivotLabels::QueryBegin(duckdb::ClientContext& context) {
    if (!StatementPins::Get(context)->FollowsPivotEnum()) {
        statement_ = std::make_shared<PivotStatement>();
    }
}

bool PivotLabels::CanRequestRebind() {
    replacement_sql_.clear();
    can_contain_pivot_.reset();
    return false;
}

void PivotLabels::InspectStatement(duckdb::ClientContext& context, const duckdb::SQLStatement& statement) {
    if (context.transaction.GetActiveQuery() == duckdb::MAXIMUM_QUERY_ID) {
        return;
    }
    if (!enums_.empty()) {
        CheckEnums(context, statement);
    }
    if (CreatesPivotEnum(statement)) {
        RecordEnum(context, statement.Cast<duckdb::CreateStatement>());
    }
}

duckdb::RebindQueryInfo PivotLabels::OnExecutePrepared(duckdb::ClientContext& context,
                                                       duckdb::PreparedStatementCallbackInfo& info,
                                                       duckdb::RebindQueryInfo current_rebind) {
    // Only Python hides SQL behind a variable, and it executes the statement that it has just planned.
    const auto& statement = *info.prepared_statement.unbound_statement;
    return !enums_.empty() && !FindEnums(context, GetStatementSql(statement) + '\n' + replacement_sql_).empty()
               ? duckdb::RebindQueryInfo::ATTEMPT_TO_REBIND
               : duckdb::RebindQueryInfo::DO_NOT_REBIND;
}

std::vector<size_t> PivotLabels::FindEnums(duckdb::ClientContext& context, const std::string& sql) const {
    if (enums_.empty()) {
        return {};
    }
    const StatementText text(context, sql);
    std::vector<size_t> indexes;
    for (size_t index = 0; index < enums_.size(); ++index) {
        if (text.HasWord(enums_[index].name)) {
            indexes.push_back(index);
        }
    }
    return indexes;
}

bool PivotLabels::CanUseEnum(duckdb::ClientContext& context, const PivotEnum& pivot_enum) const {
    // The type is gone if its transaction was rolled back.
    const auto entry = duckdb::Catalog::GetEntry<duckdb::TypeCatalogEntry>(
        context, TEMP_CATALOG, DEFAULT_SCHEMA, pivot_enum.name, duckdb::OnEntryNotFound::RETURN_NULL);
    // The plan of a PIVOT without labels is a plain grouping.
    return entry && (can_contain_pivot_.value_or(true) || (ConnectionState::Get(context)->is_bound_to_remote_table &&
                                                           duckdb::EnumType::GetSize(entry->user_type) == 0));
}

void PivotLabels::RecordEnum(duckdb::ClientContext& context, const duckdb::CreateStatement& statement) {
    PivotEnum pivot_enum{.name = statement.info->Cast<duckdb::CreateTypeInfo>().name,
                         .definition = statement.Copy(),
                         .statement = statement_};
    for (RemoteCatalog* catalog : ListOpenWarehouses(context)) {
        pivot_enum.snapshots[catalog->GetName()] = RemoteTransaction::Get(context, *catalog).PinSnapshot(context);
    }
    if (pivot_enum.snapshots.empty()) {
        return;
    }
    std::erase_if(enums_, [&](const PivotEnum& other) { return other.name == pivot_enum.name; });
    enums_.push_back(std::move(pivot_enum));
}

void PivotLabels::CheckEnums(duckdb::ClientContext& context, const duckdb::SQLStatement& statement) {
    auto indexes = FindEnums(context, GetStatementSql(statement) + '\n' + replacement_sql_);
    std::erase_if(indexes, [&](size_t index) { return !CanUseEnum(context, enums_[index]); });
    const auto is_valid = [&](size_t index) { return HasSameLabels(context, enums_[index]); };
    const auto outdated = std::ranges::find_if_not(indexes, is_valid);
    if (outdated == indexes.end()) {
        return;
    }
    // If the connection has done nothing since it created this relation, the fetch completes the call that did.
    const PivotEnum& pivot_enum = enums_[*outdated];
    if (statement.type == duckdb::StatementType::RELATION_STATEMENT && context.transaction.IsAutoCommit() &&
        transaction_count_ == pivot_enum.statement->last_transaction_number + 1) {
        StatementPins::Get(context)->ReplacePins(context, pivot_enum.snapshots);
        for (RemoteCatalog* catalog : ListOpenWarehouses(context)) {
            RemoteTransaction::Get(context, *catalog).ForgetPin();
        }
        PinOpenWarehouses(context);
        if (std::ranges::all_of(indexes, is_valid)) {
            return;
        }
    }
    throw Error(ErrorCode::kSchemaChanged,
                "a PIVOT has other columns than when its relation or statement was created; create it again, or list "
                "the columns with IN");
}

bool PivotLabels::HasSameLabels(duckdb::ClientContext& context, PivotEnum& pivot_enum) {
    auto snapshots = pivot_enum.snapshots;
    bool is_same_snapshot = true;
    for (auto& [catalog_name, snapshot] : snapshots) {
        const auto old_snapshot =
            std::exchange(snapshot, RemoteTransaction::Get(context, catalog_name).PinSnapshot(context));
        is_same_snapshot = is_same_snapshot && old_snapshot.manifest_key() == snapshot.manifest_key();
    }
    if (is_same_snapshot) {
        return true;
    }
    active_replacements_ = &pivot_enum.statement->replacements;
    const absl::Cleanup deactivate_replacements = [&] { active_replacements_ = nullptr; };
    if (ComputeEnumType(context, *pivot_enum.definition) != GetEnumType(context, pivot_enum.name)) {
        return false;
    }
    pivot_enum.snapshots = std::move(snapshots);
    return true;
}

}  // namespace splitplan
