#include "gateway/catalog/catalog_functions.hpp"

#include <duckdb/catalog/catalog_entry/table_catalog_entry.hpp>
#include <duckdb/catalog/catalog_entry/view_catalog_entry.hpp>
#include <duckdb/catalog/catalog_search_path.hpp>
#include <duckdb/execution/expression_executor.hpp>
#include <duckdb/main/client_data.hpp>
#include <duckdb/main/extension/extension_loader.hpp>
#include <duckdb/parser/parser.hpp>
#include <duckdb/planner/expression/bound_constant_expression.hpp>
#include <duckdb/storage/table_storage_info.hpp>

#include <set>

#include "gateway/engine/session_database.hpp"
#include "gateway/types/wire_types.hpp"

namespace splitplan {
namespace {

using duckdb::LogicalType;
using CatalogRow = std::vector<duckdb::Value>;
/// Returns false if the scan's filters reject every row that starts with these values.
using RowFilter = std::function<bool(const CatalogRow&)>;

struct RowSource final : duckdb::TableFunctionInfo {
    NamedTypes columns;
    size_t estimated_row_count = 0;
    std::function<std::vector<CatalogRow>(duckdb::ClientContext&, const RowFilter&)> list_rows;
};

struct RowSourceData final : duckdb::TableFunctionData {
    const RowSource* source = nullptr;
};

struct RowScanState final : duckdb::GlobalTableFunctionState {
    duckdb::vector<duckdb::column_t> column_ids;
    duckdb::optional_ptr<duckdb::TableFilterSet> filters;
    std::optional<std::vector<CatalogRow>> rows;
    size_t next_row_index = 0;
};

void ScanRowSource(duckdb::ClientContext& context, duckdb::TableFunctionInput& input, duckdb::DataChunk& output) {
    auto& state = input.global_state->Cast<RowScanState>();
    const auto passes_filters = [&](const CatalogRow& row) {
        return !state.filters || std::ranges::all_of(state.filters->filters, [&](const auto& filter) {
            const duckdb::column_t column_id = state.column_ids[filter.first];
            return column_id >= row.size() ||
                   duckdb::Value::NotDistinctFrom(
                       duckdb::ExpressionExecutor::EvaluateScalar(
                           context, *filter.second->ToExpression(duckdb::BoundConstantExpression(row[column_id]))),
                       duckdb::Value::BOOLEAN(true));
        });
    };
    if (!state.rows) {
        state.rows = input.bind_data->Cast<RowSourceData>().source->list_rows(context, passes_filters);
    }
    while (state.next_row_index < state.rows->size() && output.size() < STANDARD_VECTOR_SIZE) {
        if (const CatalogRow& row = (*state.rows)[state.next_row_index++]; passes_filters(row)) {
            for (size_t index = 0; index < state.column_ids.size(); ++index) {
                output.SetValue(index, output.size(),
                                state.column_ids[index] < row.size() ? row[state.column_ids[index]] : duckdb::Value());
            }
            output.SetCardinality(output.size() + 1);
        }
    }
}

void RegisterRowSource(duckdb::ExtensionLoader& loader, const char* name, size_t estimated_row_count,
                       NamedTypes columns, decltype(RowSource::list_rows) list_rows) {
    duckdb::TableFunction function(name, {}, ScanRowSource);
    function.bind = [](duckdb::ClientContext&, duckdb::TableFunctionBindInput& input,
                       duckdb::vector<LogicalType>& types,
                       duckdb::vector<std::string>& names) -> duckdb::unique_ptr<duckdb::FunctionData> {
        auto data = duckdb::make_uniq<RowSourceData>();
        data->source = &input.info->Cast<RowSource>();
        for (const auto& [column_name, type] : data->source->columns) {
            names.push_back(column_name);
            types.push_back(type);
        }
        return data;
    };
    function.init_global =
        [](duckdb::ClientContext&,
           duckdb::TableFunctionInitInput& input) -> duckdb::unique_ptr<duckdb::GlobalTableFunctionState> {
        auto state = duckdb::make_uniq<RowScanState>();
        state->column_ids = input.column_ids;
        state->filters = input.filters;
        return state;
    };
    function.cardinality = [](duckdb::ClientContext&, const duckdb::FunctionData* data) {
        return duckdb::make_uniq<duckdb::NodeStatistics>(data->Cast<RowSourceData>().source->estimated_row_count);
    };
    function.projection_pushdown = true;
    function.filter_pushdown = true;
    auto source = duckdb::make_shared_ptr<RowSource>();
    source->columns = std::move(columns);
    source->estimated_row_count = estimated_row_count;
    source->list_rows = std::move(list_rows);
    function.function_info = std::move(source);
    loader.RegisterFunction(std::move(function));
}

/// Derives OIDs from names, so that they are the same in every query. DuckDB's change whenever a schema is fetched.
class OidAllocator {
public:
    int64_t AllocateOid(const std::string& name) {
        constexpr int64_t kFirstUserOid = 16'384;
        auto oid = kFirstUserOid + static_cast<int64_t>(std::hash<std::string>()(name) % (INT32_MAX / 2));
        while (!used_oids_.insert(oid).second) {
            ++oid;
        }
        return oid;
    }

private:
    std::set<int64_t> used_oids_;
};

struct Relation {
    int64_t oid = 0;
    std::string schema_name;
    std::string name;
    duckdb::optional_ptr<duckdb::CatalogEntry> entry;  ///< Null for a file.
    std::string path;
    /// Of the relations with one name, an unqualified name finds the one with the lowest rank.
    size_t search_rank = 0;
};

constexpr size_t kUnsearchedRank = SIZE_MAX;

std::string GetSchemaName(duckdb::SchemaCatalogEntry& schema) {
    return GetClientSchemaName(schema.ParentCatalog().GetName(), schema.name);
}

std::vector<duckdb::SchemaCatalogEntry*> ListUserSchemas(duckdb::ClientContext& context) {
    std::vector<duckdb::SchemaCatalogEntry*> schemas;
    for (duckdb::SchemaCatalogEntry& schema : duckdb::Catalog::GetAllSchemas(context)) {
        if (!schema.ParentCatalog().IsSystemCatalog()) {
            schemas.push_back(&schema);
        }
    }
    return schemas;
}

std::vector<Relation> ListRelations(duckdb::ClientContext& context, const FileTables& file_tables) {
    const auto& search_path = duckdb::ClientData::Get(context).catalog_search_path->Get();
    const auto get_rank = [&](const std::string& schema_name, size_t default_rank) {
        const auto entry = std::ranges::find(
            search_path, schema_name, [](const auto& path) { return GetClientSchemaName(path.catalog, path.schema); });
        return entry == search_path.end() ? default_rank : static_cast<size_t>(entry - search_path.begin());
    };
    std::map<std::pair<std::string, std::string>, Relation> relations_by_name;
    for (duckdb::SchemaCatalogEntry* schema : ListUserSchemas(context)) {
        const std::string schema_name = GetSchemaName(*schema);
        for (const auto type : {duckdb::CatalogType::TABLE_ENTRY, duckdb::CatalogType::VIEW_ENTRY}) {
            schema->Scan(context, type, [&](duckdb::CatalogEntry& entry) {
                if (!entry.internal) {
                    relations_by_name[{schema_name, entry.name}] = {
                        .entry = &entry, .search_rank = get_rank(schema_name, kUnsearchedRank)};
                }
            });
        }
    }
    for (const auto& [name, path] : file_tables.ListTables()) {
        relations_by_name.insert({{kFilesCatalog, name}, {.path = path, .search_rank = search_path.size()}});
    }
    std::vector<Relation> relations;
    OidAllocator oids;
    for (auto& [key, relation] : relations_by_name) {
        std::tie(relation.schema_name, relation.name) = key;
        relation.oid = oids.AllocateOid(key.first + "." + key.second);
        relations.push_back(std::move(relation));
    }
    return relations;
}

std::vector<CatalogRow> ListSchemaRows(duckdb::ClientContext& context, const RowFilter& passes_filters) {
    std::set<std::string> names;
    for (duckdb::SchemaCatalogEntry* schema : ListUserSchemas(context)) {
        names.insert(GetSchemaName(*schema));
    }
    std::vector<CatalogRow> rows;
    rows.reserve(names.size());
    OidAllocator oids;
    for (const std::string& name : names) {
        rows.push_back({duckdb::Value::BIGINT(oids.AllocateOid(name)), name});
    }
    return rows;
}

std::vector<CatalogRow> ListRelationRows(duckdb::ClientContext& context, const FileTables& file_tables) {
    const std::vector<Relation> relations = ListRelations(context, file_tables);
    duckdb::case_insensitive_map_t<size_t> lowest_ranks;
    for (const Relation& relation : relations) {
        size_t& rank = lowest_ranks.emplace(relation.name, relation.search_rank).first->second;
        rank = std::min(rank, relation.search_rank);
    }
    std::vector<CatalogRow> rows;
    for (Relation relation : relations) {
        auto* table = dynamic_cast<duckdb::TableCatalogEntry*>(relation.entry.get());
        const auto* view = dynamic_cast<duckdb::ViewCatalogEntry*>(relation.entry.get());
        const duckdb::optional_idx row_count =
            table != nullptr ? table->GetStorageInfo(context).cardinality : duckdb::optional_idx();
        rows.push_back({duckdb::Value::BIGINT(relation.oid), relation.schema_name, relation.name,
                        view != nullptr ? duckdb::Value(view->query->ToString()) : duckdb::Value(LogicalType::VARCHAR),
                        (relation.entry ? relation.entry->comment : relation.path).DefaultCastAs(LogicalType::VARCHAR),
                        duckdb::Value::BIGINT(row_count.IsValid() ? static_cast<int64_t>(row_count.GetIndex()) : -1),
                        duckdb::Value::BOOLEAN(relation.search_rank != kUnsearchedRank &&
                                               relation.search_rank == lowest_ranks[relation.name])});
    }
    return rows;
}

std::vector<CatalogRow> ListColumnRows(duckdb::ClientContext& context, FileTables& file_tables,
                                       const RowFilter& passes_filters) {
    std::vector<CatalogRow> rows;
    for (const Relation& relation : ListRelations(context, file_tables)) {
        const duckdb::Value oid = duckdb::Value::BIGINT(relation.oid);
        if (!passes_filters({oid, relation.schema_name, relation.name})) {  // Describing a CSV file reads all of it.
            continue;
        }
        int16_t column_number = 0;
        const auto add_column = [&](const std::string& name, const LogicalType& type, const duckdb::Value& comment) {
            const ColumnType column_type = ChooseColumnType(type);
            rows.push_back({oid, relation.schema_name, relation.name, name, duckdb::Value::SMALLINT(++column_number),
                            duckdb::Value::BIGINT(column_type.GetOid()),
                            duckdb::Value::SMALLINT(column_type.GetLength()),
                            duckdb::Value::INTEGER(column_type.modifier), comment.DefaultCastAs(LogicalType::VARCHAR)});
        };
        if (const auto* table = dynamic_cast<const duckdb::TableCatalogEntry*>(relation.entry.get())) {
            for (const duckdb::ColumnDefinition& column : table->GetColumns().Logical()) {
                add_column(column.Name(), column.Type(), column.Comment());
            }
        } else if (const auto* view = dynamic_cast<const duckdb::ViewCatalogEntry*>(relation.entry.get())) {
            for (size_t index = 0; index < view->types.size(); ++index) {
                add_column((index < view->aliases.size() ? view->aliases : view->names)[index], view->types[index],
                           duckdb::Value());
            }
        } else {
            for (const auto& [name, type] : file_tables.DescribeFile(context, relation.path)) {
                add_column(name, type, duckdb::Value());
            }
        }
    }
    return rows;
}

std::vector<CatalogRow> ListTypeRows(duckdb::ClientContext& context, const RowFilter& passes_filters) {
    std::vector<CatalogRow> rows;
    for (const WireType& type : ListWireTypes()) {
        rows.push_back({duckdb::Value::BIGINT(type.oid), duckdb::Value::BIGINT(type.array_oid), std::string(type.name),
                        std::string(type.sql_name), duckdb::Value::SMALLINT(type.length), std::string{type.category}});
    }
    return rows;
}

std::vector<CatalogRow> ListKeywordRows(duckdb::ClientContext& context, const RowFilter& passes_filters) {
    std::vector<CatalogRow> rows;
    for (const duckdb::ParserKeyword& keyword : duckdb::Parser::KeywordList()) {
        rows.push_back({keyword.name});
    }
    return rows;
}

void RegisterParameterFunctions(duckdb::ExtensionLoader& loader, const SessionParameters& parameters) {
    RegisterRowSource(loader, "gateway_parameters", 50,
                      {{"name", LogicalType::VARCHAR}, {"setting", LogicalType::VARCHAR}},
                      [&](duckdb::ClientContext&, const RowFilter&) {
                          std::vector<CatalogRow> rows;
                          for (const auto& [name, value] : parameters.ListValues()) {
                              rows.push_back({name, value});
                          }
                          return rows;
                      });
    duckdb::ScalarFunction function("gateway_parameter", {LogicalType::VARCHAR}, LogicalType::VARCHAR,
                                    [&](duckdb::DataChunk& names, duckdb::ExpressionState&, duckdb::Vector& values) {
                                        for (size_t index = 0; index < names.size(); ++index) {
                                            const auto value =
                                                parameters.FindValue(names.GetValue(0, index).ToString());
                                            values.SetValue(index, value ? duckdb::Value(*value) : duckdb::Value());
                                        }
                                    });
    function.stability = duckdb::FunctionStability::CONSISTENT_WITHIN_QUERY;
    function.null_handling = duckdb::FunctionNullHandling::SPECIAL_HANDLING;
    loader.RegisterFunction(std::move(function));
}

}  // namespace

void RegisterCatalogFunctions(duckdb::DatabaseInstance& database, const SessionParameters& parameters,
                              FileTables& file_tables) {
    const LogicalType oid = LogicalType::BIGINT;
    const LogicalType text = LogicalType::VARCHAR;
    duckdb::ExtensionLoader loader(database, "splitplan_gateway");
    RegisterRowSource(loader, "gateway_schemas", 4, {{"schema_oid", oid}, {"schema_name", text}}, ListSchemaRows);
    RegisterRowSource(
        loader, "gateway_relations", 100,
        {{"relation_oid", oid},
         {"schema_name", text},
         {"relation_name", text},
         {"view_sql", text},
         {"relation_comment", text},
         {"row_count", LogicalType::BIGINT},
         {"is_visible", LogicalType::BOOLEAN}},
        [&](duckdb::ClientContext& context, const RowFilter&) { return ListRelationRows(context, file_tables); });
    // The high estimate makes it the probe side of its joins, which then pass it filters on relation_oid.
    RegisterRowSource(loader, "gateway_columns", 1'000'000,
                      {{"relation_oid", oid},
                       {"schema_name", text},
                       {"relation_name", text},
                       {"column_name", text},
                       {"column_number", LogicalType::SMALLINT},
                       {"type_oid", oid},
                       {"type_length", LogicalType::SMALLINT},
                       {"type_modifier", LogicalType::INTEGER},
                       {"column_comment", text}},
                      [&](duckdb::ClientContext& context, const RowFilter& filter) {
                          return ListColumnRows(context, file_tables, filter);
                      });
    RegisterRowSource(loader, "gateway_types", 25,
                      {{"element_oid", oid},
                       {"array_oid", oid},
                       {"type_name", text},
                       {"sql_name", text},
                       {"type_length", LogicalType::SMALLINT},
                       {"category", text}},
                      ListTypeRows);
    RegisterRowSource(loader, "pg_get_keywords", 500, {{"word", text}}, ListKeywordRows);
    RegisterParameterFunctions(loader, parameters);
}

}  // namespace splitplan
