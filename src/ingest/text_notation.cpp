#include "ingest/text_notation.hpp"

#include "ingest/ingest_session.hpp"

namespace splitplan {

std::string BuildNotationExampleSql(const std::string& column_sql, const AmbiguousNotation& notation) {
    return std::format(R"(CASE WHEN bool_and(regexp_full_match({0}, {1})) AND bool_or(regexp_matches({0}, '\d')) )"
                       "THEN min(CASE WHEN regexp_matches({0}, {2}) THEN {0} END) END",
                       column_sql, QuoteSqlString(std::string(notation.all_pattern)),
                       QuoteSqlString(std::string(notation.any_pattern)));
}

std::string BuildTextOutlierSql(const std::string& column_sql) {
    // Digits with a leading zero are an identifier, not a number.
    const std::string pattern = R"(\s*[-+]?(0|[1-9]\d*|\d*[-.,/:]\d[-+\d.,/: TZeE]*)\s*)";
    const std::string text_sql =
        std::format("CASE WHEN NOT regexp_full_match({0}, {1}) THEN {0} END", column_sql, QuoteSqlString(pattern));
    return std::format("CASE WHEN count({0}) > 2 AND count({1}) = 1 THEN min({1}) END", column_sql, text_sql);
}

}  // namespace splitplan
