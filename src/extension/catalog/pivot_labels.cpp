#include "extension/catalog/pivot_labels.hpp"

#include <absl/cleanup/cleanup.h>
#include <duckdb/catalog/catalog_entry/type_catalog_entry.hpp>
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
#include <duckdb/planner/planner.hpp>

#include <unordered_set>

#include "base/error.hpp"
#include "extension/catalog/remote_transaction.hpp"
#include "extension/catalog/statement_text.hpp"
#include "extension/connection_state.hpp"
#include "extension/nested_query.hpp"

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

/// Runs the query of the CREATE TYPE `definition` under the pins of `context`, which is planning another statement.
duckdb::LogicalType ComputeEnumType(duckdb::ClientContext& context, const duckdb::SQLStatement& definition) {
    duckdb::Planner planner(context);
    planner.CreatePlan(definition.Copy());
    planner.plan->ResolveOperatorTypes();

    duckdb::Connection connection(*context.db);
    connection.context->config.set_variables = context.config.set_variables;
    connection.BeginTransaction();
    StatementPins::Get(*connection.context)->CopyPins(*StatementPins::Get(context));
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

void PivotLabels::InspectPlan(duckdb::ClientContext& context, const duckdb::LogicalOperator& plan) const {
    const bool is_executing = context.transaction.GetActiveQuery() != duckdb::MAXIMUM_QUERY_ID;
    if (!is_executing || !ConnectionState::Get(context)->CanRebind()) {
        return;
    }
    const std::string& sql = context.GetCurrentQuery();
    if ((CreatesPivotEnum(plan) && ConnectionState::Get(context)->is_bound_to_remote_table) ||
        (!enums_.empty() && (has_hidden_enum_ || sql.empty() || !FindEnums(context, sql).empty()))) {
        throw Error(ErrorCode::kSchemaChanged, "the columns of a PIVOT must be computed again");
    }
}

void PivotLabels::RecordReplacement(duckdb::ClientContext& context, const std::string& name, duckdb::TableRef& table) {
    if (enums_.empty() || active_replacements_ != nullptr) {
        return;
    }
    if (table.type == duckdb::TableReferenceType::SUBQUERY) {
        if (const auto sql = table.ToString(); !FindEnums(context, sql).empty()) {
            has_hidden_enum_ = true;
            replacement_sql_ += ' ' + sql;
        }
    }
    // A relation keeps the first of several references to one name.
    if (table.external_dependency && StatementPins::Get(context)->FollowsPivotEnum() &&
        (*statement_replacements_)[name].dependency.expired()) {
        auto copy = table.Copy();
        copy->external_dependency.reset();
        (*statement_replacements_)[name] = {.table = std::move(copy), .dependency = table.external_dependency};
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

void PivotLabels::QueryBegin(duckdb::ClientContext& context) {
    if (!StatementPins::Get(context)->FollowsPivotEnum()) {
        statement_replacements_ = std::make_shared<Replacements>();
    }
}

bool PivotLabels::CanRequestRebind() {
    replacement_sql_.clear();
    return false;
}

void PivotLabels::InspectStatement(duckdb::ClientContext& context, const duckdb::SQLStatement& statement) {
    if (context.transaction.GetActiveQuery() == duckdb::MAXIMUM_QUERY_ID) {
        return;
    }
    if (!enums_.empty()) {
        for (const size_t index : FindEnums(context, GetStatementSql(statement) + '\n' + replacement_sql_)) {
            RefreshEnum(context, enums_[index]);
        }
    }
    if (CreatesPivotEnum(statement)) {
        RecordEnum(context, statement.Cast<duckdb::CreateStatement>());
    }
}

duckdb::RebindQueryInfo PivotLabels::OnExecutePrepared(duckdb::ClientContext& context,
                                                       duckdb::PreparedStatementCallbackInfo& info,
                                                       duckdb::RebindQueryInfo current_rebind) {
    return CheckPreparedStatement(context, info.prepared_statement);
}

duckdb::RebindQueryInfo PivotLabels::OnRebindPreparedStatement(duckdb::ClientContext& context,
                                                               duckdb::BindPreparedStatementCallbackInfo& info,
                                                               duckdb::RebindQueryInfo current_rebind) {
    return CheckPreparedStatement(context, info.prepared_statement);
}

duckdb::RebindQueryInfo PivotLabels::CheckPreparedStatement(duckdb::ClientContext& context,
                                                            const duckdb::PreparedStatementData& statement) const {
    return has_hidden_enum_ ||
                   (!enums_.empty() && !FindEnums(context, GetStatementSql(*statement.unbound_statement)).empty())
               ? duckdb::RebindQueryInfo::ATTEMPT_TO_REBIND
               : duckdb::RebindQueryInfo::DO_NOT_REBIND;
}

std::vector<size_t> PivotLabels::FindEnums(duckdb::ClientContext& context, const std::string& sql) const {
    const StatementText text(context, sql);
    std::vector<size_t> indexes;
    for (size_t index = 0; index < enums_.size(); ++index) {
        if (text.HasWord(enums_[index].name)) {
            indexes.push_back(index);
        }
    }
    return indexes;
}

void PivotLabels::RecordEnum(duckdb::ClientContext& context, const duckdb::CreateStatement& statement) {
    PivotEnum pivot_enum{.name = statement.info->Cast<duckdb::CreateTypeInfo>().name, .definition = statement.Copy()};
    for (RemoteCatalog* catalog : ListOpenWarehouses(context)) {
        pivot_enum.snapshot_ids[catalog->GetName()] = RemoteTransaction::Get(context, *catalog).PinSnapshotId(context);
    }
    if (pivot_enum.snapshot_ids.empty()) {
        return;
    }
    pivot_enum.replacements = statement_replacements_;
    std::erase_if(enums_, [&](const PivotEnum& other) { return other.name == pivot_enum.name; });
    enums_.push_back(std::move(pivot_enum));
}

void PivotLabels::RefreshEnum(duckdb::ClientContext& context, PivotEnum& pivot_enum) {
    auto snapshot_ids = pivot_enum.snapshot_ids;
    for (auto& [catalog_name, snapshot_id] : snapshot_ids) {
        snapshot_id = RemoteTransaction::Get(context, catalog_name).PinSnapshotId(context);
    }
    if (snapshot_ids == pivot_enum.snapshot_ids) {
        return;
    }
    active_replacements_ = pivot_enum.replacements.get();
    const absl::Cleanup deactivate_replacements = [&] { active_replacements_ = nullptr; };
    auto type = ComputeEnumType(context, *pivot_enum.definition);
    duckdb::Catalog::GetEntry<duckdb::TypeCatalogEntry>(context, TEMP_CATALOG, DEFAULT_SCHEMA, pivot_enum.name)
        .user_type = std::move(type);
    pivot_enum.snapshot_ids = std::move(snapshot_ids);
}

}  // namespace splitplan
