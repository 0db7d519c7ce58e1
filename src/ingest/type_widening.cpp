#include "ingest/type_widening.hpp"

#include <set>

#include "ingest/table_definition.hpp"

namespace splitplan {
namespace {

using duckdb::LogicalType;
using duckdb::LogicalTypeId;

/// Other text among numbers, such as "NA" or "1,5", more likely needs an option than a VARCHAR column.
constexpr std::string_view kIdentifierPattern = R"([-+\w. ]*\d[-\w. ]*)";

/// Describes the values that a type does not hold exactly.
struct InexactValues {
    uint64_t count = 0;
    uint8_t max_scale = 0;
    bool has_identifier = false;
};

struct TypeSearch {
    int column_index = 0;
    std::set<std::string> tried_types;
    uint64_t min_inexact_count = UINT64_MAX;
};

/// Returns INVALID if there is no further type to try.
LogicalType ChooseNextType(const LogicalType& type, const InexactValues& values, const TypeSearch& search) {
    if (type.IsIntegral() || type.id() == LogicalTypeId::FLOAT) {
        return LogicalTypeId::DOUBLE;
    }
    if (type.IsNumeric()) {
        auto decimal_type = LogicalType::DECIMAL(duckdb::DecimalType::MaxWidth(), values.max_scale);
        if (!search.tried_types.contains(decimal_type.ToString())) {
            return decimal_type;
        }
        return values.has_identifier ? LogicalTypeId::VARCHAR : LogicalTypeId::INVALID;
    }
    switch (type.id()) {
        case LogicalTypeId::DATE:
            return LogicalTypeId::TIMESTAMP;
        case LogicalTypeId::TIMESTAMP:
            return LogicalTypeId::TIMESTAMP_NS;
        case LogicalTypeId::TIMESTAMP_NS:
            return LogicalTypeId::TIMESTAMP_TZ;
        default:
            return LogicalTypeId::INVALID;
    }
}

/// Returns one element for each of `searches`, from one pass over the files.
std::vector<InexactValues> FindInexactValues(IngestSession& session, const proto::TableSchema& table,
                                             const std::vector<InputFile>& files, const CsvOptions& options,
                                             const std::vector<TypeSearch>& searches) {
    std::vector<std::string> aggregates;
    aggregates.reserve(searches.size());
    for (const auto& search : searches) {
        aggregates.push_back(
            std::format("count(#{0}), least(greatest(max(count_decimal_places(#{0})), 0), {1}), "
                        "bool_or(regexp_full_match(#{0}, '{2}')) IS TRUE",
                        search.column_index + 1, duckdb::DecimalType::MaxWidth(), kIdentifierPattern));
    }
    const auto result = session.RunQuery(std::format("SELECT {} FROM ({})", JoinSqlList(aggregates),
                                                     BuildInexactValueQuery(session, table, files, options)));
    std::vector<InexactValues> values;
    for (size_t index = 0; index < result->ColumnCount(); index += 3) {
        values.push_back({.count = result->GetValue(index, 0).GetValue<uint64_t>(),
                          .max_scale = result->GetValue(index + 1, 0).GetValue<uint8_t>(),
                          .has_identifier = result->GetValue(index + 2, 0).GetValue<bool>()});
    }
    return values;
}

}  // namespace

bool WidenColumnTypes(IngestSession& session, const std::vector<InputFile>& files, const CsvOptions& options,
                      const DeclaredTypes& declared_types, proto::TableSchema& table) {
    std::vector<TypeSearch> searches;
    for (int index = 0; index < table.columns_size(); ++index) {
        if (!declared_types.contains(table.columns(index).name())) {
            searches.push_back({.column_index = index});
        }
    }
    bool has_changed = false;
    for (proto::TableSchema candidate = table; !searches.empty();) {
        const auto inexact_values = FindInexactValues(session, candidate, files, options, searches);
        for (size_t index = 0; auto& search : std::exchange(searches, {})) {
            const InexactValues& values = inexact_values[index++];
            auto& column = *candidate.mutable_columns(search.column_index);
            if (values.count < search.min_inexact_count) {
                search.min_inexact_count = values.count;
                table.mutable_columns(search.column_index)->set_type(column.type());
                has_changed |= !search.tried_types.empty();
            }
            search.tried_types.insert(column.type());
            const LogicalType next_type = ChooseNextType(ParseTypeName(session, column.type()), values, search);
            if (values.count > 0 && next_type.id() != LogicalTypeId::INVALID) {
                column.set_type(next_type.ToString());
                searches.push_back(std::move(search));
            }
        }
    }
    return has_changed;
}

}  // namespace splitplan
