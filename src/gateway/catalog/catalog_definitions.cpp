#include "gateway/catalog/catalog_definitions.hpp"

#include <duckdb/catalog/catalog_entry/duck_schema_entry.hpp>
#include <duckdb/catalog/catalog_entry/scalar_macro_catalog_entry.hpp>
#include <duckdb/catalog/catalog_entry/view_catalog_entry.hpp>
#include <duckdb/catalog/default/default_functions.hpp>
#include <duckdb/catalog/default/default_views.hpp>
#include <duckdb/parser/parsed_data/create_table_info.hpp>
#include <duckdb/parser/parser.hpp>
#include <duckdb/parser/statement/create_statement.hpp>
#include <duckdb/planner/binder.hpp>

#include <format>

namespace splitplan {
namespace {

using DefinitionMap = duckdb::case_insensitive_map_t<duckdb::unique_ptr<duckdb::CreateInfo>>;

struct SchemaDefinitions {
    explicit SchemaDefinitions(const std::string& sql) { AddDefinitions(sql); }

    void AddDefinitions(const std::string& sql) {
        duckdb::Parser parser;
        parser.ParseQuery(sql);
        for (const auto& statement : parser.statements) {
            auto& info = statement->Cast<duckdb::CreateStatement>().info;
            if (const auto* table = dynamic_cast<duckdb::CreateTableInfo*>(info.get())) {
                std::string columns;
                for (const auto& column : table->columns.Logical()) {
                    columns += std::format("NULL::{} AS {},", column.Type().ToString(), column.Name());
                }
                AddDefinitions(std::format("CREATE VIEW {} AS SELECT {} WHERE false", table->table, columns));
            } else if (const auto* view = dynamic_cast<duckdb::CreateViewInfo*>(info.get())) {
                views[view->view_name] = std::move(info);
            } else {
                const std::string name = info->Cast<duckdb::CreateMacroInfo>().name;
                macros[name] = std::move(info);
            }
        }
    }

    DefinitionMap views;
    DefinitionMap macros;
};

const SchemaDefinitions& GetPgCatalog() {
    static const SchemaDefinitions kDefinitions(
#include "pg_catalog.inc"
    );
    return kDefinitions;
}

const SchemaDefinitions& GetInformationSchema() {
    static const SchemaDefinitions kDefinitions(
#include "information_schema.inc"
    );
    return kDefinitions;
}

template <typename DuckDbGenerator>
class DefinitionGenerator final : public DuckDbGenerator {
public:
    DefinitionGenerator(duckdb::SchemaCatalogEntry& schema_entry, const DefinitionMap& definitions)
        : DuckDbGenerator(schema_entry.ParentCatalog(), schema_entry), definitions_(definitions) {}

    duckdb::unique_ptr<duckdb::CatalogEntry> CreateDefaultEntry(duckdb::ClientContext& context,
                                                                const std::string& name) override {
        if (!definitions_.contains(name)) {
            return DuckDbGenerator::CreateDefaultEntry(context, name);
        }
        const auto info = definitions_.at(name)->Copy();
        info->schema = this->schema.name;
        info->temporary = info->internal = true;
        if (auto* view = dynamic_cast<duckdb::CreateViewInfo*>(info.get())) {
            duckdb::Binder::CreateBinder(context)->BindCreateViewInfo(*view);
            return duckdb::make_uniq<duckdb::ViewCatalogEntry>(this->catalog, this->schema, *view);
        }
        return duckdb::make_uniq<duckdb::ScalarMacroCatalogEntry>(this->catalog, this->schema,
                                                                  info->template Cast<duckdb::CreateMacroInfo>());
    }

    duckdb::vector<std::string> GetDefaultEntries() override {
        auto names = DuckDbGenerator::GetDefaultEntries();
        for (const auto& [name, info] : definitions_) {
            names.push_back(name);
        }
        return names;
    }

private:
    const DefinitionMap& definitions_;
};

}  // namespace

void RegisterCatalogDefinitions(duckdb::DatabaseInstance& database) {
    const auto transaction = duckdb::CatalogTransaction::GetSystemTransaction(database);
    for (const auto& [name, definitions] :
         {std::pair{"pg_catalog", &GetPgCatalog()}, {"information_schema", &GetInformationSchema()}}) {
        auto& schema =
            duckdb::Catalog::GetSystemCatalog(database).GetSchema(transaction, name).Cast<duckdb::DuckSchemaEntry>();
        schema.GetCatalogSet(duckdb::CatalogType::VIEW_ENTRY)
            .SetDefaultGenerator(
                duckdb::make_uniq<DefinitionGenerator<duckdb::DefaultViewGenerator>>(schema, definitions->views));
        schema.GetCatalogSet(duckdb::CatalogType::MACRO_ENTRY)
            .SetDefaultGenerator(
                duckdb::make_uniq<DefinitionGenerator<duckdb::DefaultFunctionGenerator>>(schema, definitions->macros));
    }
}

bool IsCatalogRelation(std::string_view name) {
    return name.size() > 3 && name[2] == '_' && GetPgCatalog().views.contains(std::string(name));
}

bool IsCatalogMacro(const std::string& name) { return GetPgCatalog().macros.contains(name); }

}  // namespace splitplan
