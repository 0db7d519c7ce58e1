// A plan is serialized by the client and again by the coordinator. Checks that every allowed function survives both.
#include <format>

#include "planner/validation/allow_list.hpp"
#include "unit/planner/staging_fixture.hpp"

namespace splitplan::test {
namespace {

class FunctionRoundTripTest : public StagingFixture {
protected:
    /// Returns 1 if plain DuckDB accepts `sql` and the results were compared, otherwise 0.
    int CompareIfValid(const std::string& sql) {
        if (reference.Query(sql)->HasError()) {
            return 0;
        }
        ExpectCorrectResult(sql);
        return 1;
    }
};

TEST_F(FunctionRoundTripTest, DocumentedScalarExamples) {
    is_optimizer_enabled = false;  // It would fold the examples to constants.
    int compared_count = 0;
    for (const auto& row :
         FetchRows(*reference.Query("SELECT DISTINCT function_name, unnest(examples) FROM duckdb_functions() WHERE "
                                    "function_type = 'scalar' AND stability = 'CONSISTENT' "
                                    "AND NOT regexp_matches(examples::VARCHAR, 'uuidv|current_')"))) {
        if (IsAllowedFunction(row[0].ToString())) {
            compared_count += CompareIfValid("SELECT " + row[1].ToString());
        }
    }
    EXPECT_GT(compared_count, 350);
}

TEST_F(FunctionRoundTripTest, AggregatesOfEveryArgumentType) {
    int compared_count = 0;
    for (const auto& row : FetchRows(*reference.Query(
             "SELECT DISTINCT function_name FROM duckdb_functions() WHERE function_type = 'aggregate'"))) {
        for (const char* first_argument : {"g", "amount", "ratio", "label", "label COLLATE nocase", "day", "[v]"}) {
            for (const char* further_arguments :
                 {"", ", id", ", 2", ", 0.3", ", [0.3]", ", [0.2, 0.9]", ", id, 2", ", 0::SMALLINT, 5::SMALLINT"}) {
                // The sorted input makes one task see the rows in the same order as the reference. The casts of g
                // remove its statistics, which a remote table does not have.
                compared_count += CompareIfValid(std::format(
                    "SELECT {}({}{}) FROM (SELECT * REPLACE (g::VARCHAR::SMALLINT AS g) FROM dimensions ORDER BY id)",
                    row[0].ToString(), first_argument, further_arguments));
            }
        }
    }
    EXPECT_GT(compared_count, 700);
}

}  // namespace
}  // namespace splitplan::test
