// Compares staged execution with plain DuckDB on random operator trees. --gtest_random_seed selects other queries.
#include <format>
#include <random>

#include "unit/staging/staging_fixture.hpp"

namespace splitplan::test {
namespace {

/// Generates deterministic queries with the INTEGER columns x, y and z.
class QueryGenerator {
public:
    explicit QueryGenerator(uint32_t seed) : random_(seed) {}

    std::string GenerateQuery(int depth) {
        if (depth == 0 || random_() % 8 == 0) {
            return "SELECT k x, g::INTEGER y, v z FROM " + ChooseText({"events", "events", "dimensions", "dimensions",
                                                                       "local_keys", "local_keys", "local_wide"});
        }
        const auto pattern = random_() % 2 == 0 ? ChooseUnaryPattern() : ChooseBinaryPattern();
        const auto left = GenerateQuery(depth - 1);
        const auto right = GenerateQuery(depth - 1);
        return std::vformat(pattern, std::make_format_args(left, right));
    }

private:
    std::string ChooseText(const std::vector<std::string>& choices) { return choices[random_() % choices.size()]; }

    std::string ChooseUnaryPattern() {
        return ChooseText({
            "FROM ({0}) WHERE " +
                ChooseText({"x > 20", "x IS NULL OR y = 1", "z BETWEEN 0 AND 40", "y IS NOT NULL", "y IN (1, 2)"}),
            "SELECT " + ChooseText({"z x, y, x z", "coalesce(x, 3) x, y, z", "x, x % 3 y, x z", "x, 1 y, z"}) +
                " FROM ({0})",
            "SELECT x, y, " + ChooseText({"count(*)", "sum(z) % 50", "count(DISTINCT z)", "median(z)"}) +
                "::INTEGER z FROM ({0}) GROUP BY x, y",
            "SELECT x, y, min(z) z FROM ({0}) GROUP BY " + ChooseText({"ROLLUP (x, y)", "x, ROLLUP (y)"}),
            "SELECT x, max(y) y, count(z)::INTEGER z FROM ({0}) GROUP BY x",
            "SELECT DISTINCT * FROM ({0})",
            "FROM ({0}) ORDER BY z, y, x LIMIT 25",
            "SELECT x, y, (rank() OVER (PARTITION BY " + ChooseText({"x", "y", "y, x"}) +
                " ORDER BY z))::INTEGER z FROM ({0})",
            "WITH t AS MATERIALIZED ({0}) SELECT a.x, b.y, a.z FROM t a LEFT JOIN t b ON a.x = b.z AND a.y = b.y",
        });
    }

    std::string ChooseBinaryPattern() {
        const auto condition =
            ChooseText({"a.x = b.z", "a.x = b.x AND a.y = b.y", "a.x IS NOT DISTINCT FROM b.x AND a.z = b.z",
                        "a.x = b.x AND a.z < b.z - 30", "a.x + 1 = b.x AND a.y IS NOT DISTINCT FROM b.y"});
        const auto columns = ChooseText({"a.x, a.y, b.z", "b.x, a.y, b.z", "a.x, b.y, b.x z"});
        const auto join = "SELECT " + columns + " FROM ({0}) a " + ChooseText({"", "LEFT", "RIGHT", "FULL"}) +
                          " JOIN ({1}) b ON " + condition;
        return ChooseText({
            join,
            join,
            join,
            "FROM ({0}) a " + ChooseText({"SEMI", "ANTI"}) + " JOIN ({1}) b ON " + condition,
            "FROM ({0}) a WHERE " + ChooseText({"", "NOT", "y = 1 OR"}) + " EXISTS (FROM ({1}) b WHERE " + condition +
                ")",
            "FROM ({0}) WHERE (x IN (SELECT z FROM ({1}))) " + ChooseText({"", "IS NULL", "IS NOT TRUE"}),
            "SELECT x, y, (SELECT max(b.z) FROM ({1}) b WHERE " + condition + ") z FROM ({0}) a",
            "({0}) " + ChooseText({"UNION", "UNION ALL", "UNION ALL", "EXCEPT", "EXCEPT ALL", "INTERSECT"}) + " ({1})",
        });
    }

    std::mt19937 random_;
};

using RandomQueriesTest = StagingFixture;

TEST_F(RandomQueriesTest, MatchPlainDuckDb) {
    QueryGenerator generator(GTEST_FLAG_GET(random_seed));
    for (int index = 0; index < 150; ++index) {
        ExpectCorrectResults({generator.GenerateQuery(2 + (index % 2))});
    }
}

}  // namespace
}  // namespace splitplan::test
