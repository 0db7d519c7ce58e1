#include "extension/catalog/statement_text.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <duckdb/catalog/catalog.hpp>
#include <duckdb/catalog/catalog_entry/schema_catalog_entry.hpp>
#include <duckdb/catalog/catalog_entry/view_catalog_entry.hpp>
#include <duckdb/main/attached_database.hpp>
#include <duckdb/main/client_data.hpp>
#include <duckdb/main/database.hpp>
#include <duckdb/main/database_manager.hpp>
#include <duckdb/main/prepared_statement_data.hpp>
#include <duckdb/parser/parser.hpp>

#include <algorithm>
#include <limits>
#include <map>
#include <set>

#include "extension/catalog/pivot_labels.hpp"

namespace splitplan {
namespace {

struct Token {
    std::string text;  ///< In lowercase, and without quotes.
    bool is_quoted = false;
};

/// Reads the token at the start of `sql`, which can continue with white space and comments.
Token ReadToken(std::string_view sql, duckdb::SimplifiedTokenType type) {
    Token token{.is_quoted = sql.starts_with('"') || sql.starts_with('\'')};
    if (token.is_quoted) {
        for (size_t index = 1; index < sql.size(); ++index) {
            if (sql[index] == sql[0]) {
                ++index;  // A doubled quote stands for one.
                if (index == sql.size() || sql[index] != sql[0]) {
                    break;
                }
            }
            token.text += sql[index];
        }
    } else if (type == duckdb::SimplifiedTokenType::SIMPLIFIED_TOKEN_OPERATOR) {
        token.text = sql.substr(0, std::min({sql.find_first_of(" \t\r\n\f"), sql.find("--", 1), sql.find("/*", 1)}));
    } else {
        const auto is_word_character = [](unsigned char character) {
            return absl::ascii_isalnum(character) || character == '_' || character == '$' || character >= 0x80;
        };
        token.text.assign(sql.begin(), std::ranges::find_if_not(sql, is_word_character));
    }
    absl::AsciiStrToLower(&token.text);
    return token;
}

/// The result starts and ends with an empty token.
std::vector<Token> ListTokens(const std::string& original_sql) {
    std::string stripped_sql;
    const std::string& sql =
        duckdb::Parser::StripUnicodeSpaces(original_sql, stripped_sql) ? stripped_sql : original_sql;
    const auto starts = duckdb::Parser::Tokenize(sql);
    std::vector<Token> tokens(1);
    for (size_t index = 0; index < starts.size(); ++index) {
        const size_t start = starts[index].start;
        const size_t end = index + 1 < starts.size() ? starts[index + 1].start : sql.size();
        tokens.push_back(ReadToken(std::string_view(sql).substr(start, end - start), starts[index].type));
    }
    tokens.emplace_back();
    return tokens;
}

/// Returns true if the `*` at `index` can select some columns only, as opposed to all, none or a multiplication.
bool IsFilteredStar(const std::vector<Token>& tokens, size_t index) {
    static const std::set<std::string> kModifiers = {"exclude", "except",  "replace", "like",    "ilike",
                                                     "glob",    "similar", "not",     "operator"};
    const std::string& previous = tokens[index - 1].text;
    const std::string& next = tokens[index + 1].text;
    if (next == "from" || (previous == "(" && next == ")" && tokens[index - 2].text == "count")) {
        return false;
    }
    // As an argument, it can be the operand of a pattern match.
    return kModifiers.contains(next) || next.starts_with('~') || next.starts_with('!') || previous == "(" ||
           previous == ".";
}

/// Visits the views and macros of the local databases, and the entries that share their catalog sets.
void ScanLocalDefinitions(duckdb::ClientContext& context, const std::function<void(duckdb::CatalogEntry&)>& visit) {
    for (const auto& database : duckdb::DatabaseManager::Get(context).GetDatabases(context)) {
        if (database->IsSystem() || !database->GetCatalog().IsDuckCatalog()) {
            continue;
        }
        for (duckdb::SchemaCatalogEntry& schema : database->GetCatalog().GetSchemas(context)) {
            for (const auto type : {duckdb::CatalogType::VIEW_ENTRY, duckdb::CatalogType::MACRO_ENTRY,
                                    duckdb::CatalogType::TABLE_MACRO_ENTRY}) {
                schema.Scan(context, type, visit);
            }
        }
    }
}

/// Returns the SQL of the connection's prepared statements and of the views and macros that users have created.
std::multimap<std::string, std::string> ListDefinitions(duckdb::ClientContext& context) {
    std::multimap<std::string, std::string> definitions;
    for (const auto& [name, prepared] : duckdb::ClientData::Get(context).prepared_statements) {
        definitions.emplace(name, prepared->unbound_statement->ToString());
    }
    const auto add_entry = [&](duckdb::CatalogEntry& entry) {
        if (!entry.internal &&
            (entry.type == duckdb::CatalogType::VIEW_ENTRY || entry.type == duckdb::CatalogType::MACRO_ENTRY ||
             entry.type == duckdb::CatalogType::TABLE_MACRO_ENTRY)) {
            // A view of a relation has no CREATE statement.
            const auto* view = dynamic_cast<duckdb::ViewCatalogEntry*>(&entry);
            definitions.emplace(entry.name, view != nullptr && view->query ? view->query->ToString() : entry.ToSQL());
        }
    };
    ScanLocalDefinitions(context, add_entry);
    return definitions;
}

constexpr const char* kHiddenSqlStateName = "splitplan_hidden_sql";

struct ObservedScan final : duckdb::ReplacementScanData {
    explicit ObservedScan(duckdb::ReplacementScan original_scan) : scan(std::move(original_scan)) {}

    duckdb::ReplacementScan scan;
};

duckdb::unique_ptr<duckdb::TableRef> RunObservedScan(duckdb::ClientContext& context,
                                                     duckdb::ReplacementScanInput& input,
                                                     duckdb::optional_ptr<duckdb::ReplacementScanData> data) {
    const duckdb::ReplacementScan& scan = data->Cast<ObservedScan>().scan;
    const auto pivot_labels = PivotLabels::Get(context);
    auto table = pivot_labels->FindReplacement(input.table_name);
    if (!table) {
        table = scan.function(context, input, scan.data.get());
    }
    if (table) {
        pivot_labels->RecordReplacement(context, input.table_name, *table);
    }
    if (table && table->type == duckdb::TableReferenceType::SUBQUERY) {
        context.registered_state->GetOrCreate<duckdb::ClientContextState>(kHiddenSqlStateName);
    }
    return table;
}

}  // namespace

bool HasLocalView(duckdb::ClientContext& context) {
    bool has_view = false;
    ScanLocalDefinitions(context, [&](const duckdb::CatalogEntry& entry) {
        has_view = has_view || (!entry.internal && entry.type == duckdb::CatalogType::VIEW_ENTRY);
    });
    return has_view;
}

void ObserveReplacementScans(duckdb::DatabaseInstance& database) {
    // The list must not grow, because a replacement scan can be what loads this extension.
    for (duckdb::ReplacementScan& scan : database.config.replacement_scans) {
        auto observed = duckdb::make_uniq<ObservedScan>(std::move(scan));
        scan = duckdb::ReplacementScan(RunObservedScan, std::move(observed));
    }
}

bool HasBoundHiddenSql(duckdb::ClientContext& context) {
    return context.registered_state->Get<duckdb::ClientContextState>(kHiddenSqlStateName) != nullptr;
}

StatementText::StatementText(duckdb::ClientContext& context, const std::string& sql) {
    AddSql(sql);
    auto definitions = ListDefinitions(context);
    const auto find_named_definition = [&] {
        return std::ranges::find_if(
            definitions, [&](const auto& entry) { return has_dynamic_sql_ || words_.contains(entry.first); });
    };
    for (auto entry = find_named_definition(); entry != definitions.end(); entry = find_named_definition()) {
        AddSql(definitions.extract(entry).mapped());
    }
}

void StatementText::AddSql(const std::string& sql) {
    // These take SQL, or the name of a view, from an expression.
    static const std::set<std::string> kDynamicFunctions = {"query", "query_table", "json_execute_serialized_sql"};
    if (sql.empty()) {
        AddUnknownSql();
    }
    const auto tokens = ListTokens(sql);
    for (size_t index = 1; index + 1 < tokens.size(); ++index) {
        const auto& [text, is_quoted] = tokens[index];
        const std::string& next = tokens[index + 1].text;
        words_.insert(text);
        if (kDynamicFunctions.contains(text) && next == "(") {
            has_dynamic_sql_ = true;
            AddUnknownSql();
        }
        if (is_quoted) {
            continue;
        }
        if (text.ends_with('#')) {
            uint64_t position = 0;
            max_position_ = absl::SimpleAtoi(next, &position) ? std::max(max_position_, position)
                                                              : std::numeric_limits<uint64_t>::max();
        }
        has_column_pattern_ |=
            (text == "columns" && next == "(") || text == "natural" || (text == "*" && IsFilteredStar(tokens, index));
    }
}

void StatementText::AddUnknownSql() {
    has_column_pattern_ = true;
    max_position_ = std::numeric_limits<uint64_t>::max();
}

}  // namespace splitplan
