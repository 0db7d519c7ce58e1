// A plan is serialized by the client and again by the coordinator. Checks that every allowed function survives both.
#include <format>

#include "plan/validation/allow_list.hpp"
#include "unit/staging/staging_fixture.hpp"

namespace splitplan::test {
namespace {

constexpr const char* kAggregateNamesSql =
    "SELECT DISTINCT function_name FROM duckdb_functions() WHERE function_type = 'aggregate'";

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

TEST_F(FunctionRoundTripTest, EveryScalarOverload) {
    is_optimizer_enabled = false;
    int compared_count = 0;
    for (const auto& row : FetchRows(*reference.Query(R"(
            SELECT DISTINCT function_name, array_to_string([
                CASE WHEN type LIKE 'TIMESTAMP%' OR type = 'DATE' THEN $$'2024-02-29 01:02:03'::$$ || type
                     WHEN type LIKE 'TIME%' OR type = 'INTERVAL' THEN $$'01:02:03'::$$ || type
                     WHEN type = 'VARCHAR' THEN text
                     WHEN type = 'VARCHAR[]' THEN '[' || text || ']'
                     WHEN type LIKE '%]' THEN '[' || generic || ']'
                     WHEN type IN ('ANY', 'T', 'K', 'V') THEN generic
                     ELSE $$'1'::$$ || type END FOR type IN parameter_types], ', ')
            FROM duckdb_functions(), (VALUES ($$'day'$$, '1.5'), ($$'UTC'$$, '{a: 1}'), ($$'%Y'$$, 'NULL')) samples(text, generic)
            WHERE function_type = 'scalar' AND stability = 'CONSISTENT' AND len(parameter_types) > 0
                -- These read the clock.
                AND function_name <> 'age' AND return_type <> 'TIME WITH TIME ZONE')"))) {
        if (IsAllowedFunction(row[0].ToString())) {
            compared_count += CompareIfValid(std::format("SELECT \"{}\"({})", row[0].ToString(), row[1].ToString()));
        }
    }
    EXPECT_GT(compared_count, 1000);
}

TEST_F(FunctionRoundTripTest, ScalarOverloadsWithBindData) {
    for (const char* call : {"date_part(['year', 'epoch'], day)", "datepart(['hour'], to_timestamp(k))",
                             "date_part(['day'], to_days(k::INTEGER))", "row(k, NULL)",
                             "struct_insert({'a': NULL, 'b': k}, c := [label])", "union_value(a := NULL), k",
                             "list_transform(array_value(k, 1), x -> NULL)", "list_filter(array_value(k, 1), x -> x)",
                             "list_reduce([k, 1], (x, y) -> x / y)", "list_reduce([k, 1], (x, y) -> x + y, 0.5)"}) {
        EXPECT_EQ(CompareIfValid(std::format("SELECT {} FROM dimensions", call)), 1) << call;
    }
}

TEST_F(FunctionRoundTripTest, ListAggregatesOfEveryElementType) {
    int compared_count = 0;
    for (const auto& row : FetchRows(*reference.Query(kAggregateNamesSql))) {
        for (const char* list :
             {"[g]", "[amount, 1]", "[label COLLATE nocase]", "array_value(day)", "[[v]]", "if(k > 1, [NULL], [])"}) {
            compared_count +=
                CompareIfValid(std::format("SELECT list_aggregate({}, '{}') FROM dimensions", list, row[0].ToString()));
        }
    }
    EXPECT_GT(compared_count, 150);
}

TEST_F(FunctionRoundTripTest, AggregatesOfEveryArgumentType) {
    int compared_count = 0;
    for (const auto& row : FetchRows(*reference.Query(kAggregateNamesSql))) {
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
