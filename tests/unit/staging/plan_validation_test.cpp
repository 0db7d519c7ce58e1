#include <duckdb/planner/expression/bound_columnref_expression.hpp>
#include <duckdb/planner/operator/logical_cteref.hpp>
#include <duckdb/planner/operator/logical_dummy_scan.hpp>
#include <duckdb/planner/operator/logical_filter.hpp>

#include <format>
#include <random>

#include "plan/plan_builder.hpp"
#include "plan/plan_codec.hpp"
#include "plan/validation/allow_list.hpp"
#include "unit/byte_mutation.hpp"
#include "unit/error_matchers.hpp"
#include "unit/staging/staging_fixture.hpp"

namespace splitplan::test {
namespace {

using duckdb::LogicalTypeId;
using duckdb::Value;

class PlanValidationTest : public StagingFixture {
protected:
    void ExpectRefusal(const std::string& plan_bytes, ErrorCode code = ErrorCode::kInvalidPlan) {
        EXPECT_THAT([&] { DividePlan(plan_bytes); }, ThrowsErrorCode(code));
    }

    /// Projects `expression` from one row whose only column is the INTEGER #[0.0].
    static std::string SerializeProjection(ExpressionPointer expression) {
        return SerializePlan(*MakeProjection(1, MakeExpressionList(std::move(expression)),
                                             duckdb::make_uniq<duckdb::LogicalDummyScan>(0)));
    }
};

TEST_F(PlanValidationTest, RefusesTableFunctionsAndSessionState) {
    is_optimizer_enabled = false;
    for (const char* sql :
         {"FROM range(3)", "FROM duckdb_settings()", "SET threads = 2", "SELECT current_setting('temp_directory')",
          "SELECT list_transform([1], x -> current_database())", "SELECT setseed(0.5)"}) {
        SCOPED_TRACE(sql);
        ExpectRefusal(PlanQuery(sql));
    }
}

TEST_F(PlanValidationTest, ClassifiesEveryBuiltInFunction) {
    std::string refused_names;
    for (const auto& row : FetchRows(*reference.Query("SELECT DISTINCT function_name FROM duckdb_functions() WHERE "
                                                      "function_type IN ('scalar', 'aggregate') ORDER BY ALL"))) {
        refused_names += IsAllowedFunction(row[0].ToString()) ? "" : row[0].ToString() + " ";
    }
    EXPECT_EQ(refused_names,
              "alias "
              "combine current_connection_id current_database current_date current_localtime current_localtimestamp "
              "current_query current_query_id current_schema current_schemas current_setting current_transaction_id "
              "currval finalize get_current_time get_current_timestamp getvariable in_search_path json_deserialize_sql "
              "json_serialize_plan json_serialize_sql nextval now parse_duckdb_log_message setseed stats "
              "struct_update today transaction_timestamp txid_current vector_type write_log ");
}

TEST_F(PlanValidationTest, RefusesWrongBindingsAndTypes) {
    EXPECT_EQ(DividePlan(SerializeProjection(MakeColumnReference(LogicalTypeId::INTEGER, {0, 0}))).stages_size(), 1);
    ExpectRefusal(SerializeProjection(MakeColumnReference(LogicalTypeId::INTEGER, {0, 1})));
    ExpectRefusal(SerializeProjection(MakeColumnReference(LogicalTypeId::VARCHAR, {0, 0})));
    ExpectRefusal(SerializeProjection(MakeComparison(duckdb::ExpressionType::COMPARE_EQUAL, MakeConstant(Value("text")),
                                                     MakeConstant(Value::HUGEINT(1)))));
    duckdb::LogicalFilter childless_filter(MakeConstant(Value::BOOLEAN(true)));
    ExpectRefusal(SerializePlan(childless_filter));
    duckdb::LogicalCTERef undefined_cte(0, 1, {LogicalTypeId::INTEGER}, {"x"},
                                        duckdb::CTEMaterialize::CTE_MATERIALIZE_ALWAYS);
    ExpectRefusal(SerializePlan(undefined_cte));
}

TEST_F(PlanValidationTest, RefusesAnInputWithoutUpload) {
    const auto plan_bytes = PlanQuery("FROM facts JOIN local_keys USING (k)");
    options.uploads.clear();
    ExpectRefusal(plan_bytes);
}

TEST_F(PlanValidationTest, RefusesPlansBeyondTheLimits) {
    ExpectRefusal(SerializeProjection(MakeConstant(Value(std::string(kMaxPlanBytes, 'x')))), ErrorCode::kLimitExceeded);
    auto expression = MakeConstant(Value::BOOLEAN(true));
    for (size_t depth = 0; depth < kMaxPlanNestingDepth; ++depth) {
        expression = MakeIsNotNull(std::move(expression));
    }
    ExpectRefusal(SerializeProjection(std::move(expression)), ErrorCode::kLimitExceeded);
}

TEST_F(PlanValidationTest, AppliesOnlyResultAffectingSettings) {
    const auto database = CreatePlanDatabase(1 << 28, "");
    duckdb::Connection worker(*database);
    FetchRows(*reference.Query("SET TimeZone = 'Asia/Tokyo'"));
    auto settings = CapturePlanSettings(*reference.context);
    ApplyPlanSettings(*worker.context, settings);
    EXPECT_EQ(FetchRows(*worker.Query("SELECT hour(to_timestamp(0))"))[0][0], Value::BIGINT(9));
    EXPECT_TRUE(worker.Query("SET enable_external_access = true")->HasError());
    EXPECT_EQ(worker.Query("FROM read_text('missing.txt')")->GetErrorType(), duckdb::ExceptionType::PERMISSION);
    settings["home_directory"] = "elsewhere";
    EXPECT_THAT([&] { ApplyPlanSettings(*worker.context, settings); }, ThrowsErrorCode(ErrorCode::kInvalidPlan));
}

/// --gtest_random_seed selects other mutations.
TEST_F(PlanValidationTest, MutatedPlansAreRefusedOrRunWithoutCrashing) {
    std::mt19937 random(GTEST_FLAG_GET(random_seed));
    options.count_scan_rows = [](const proto::StageScan&) { return 30; };
    int accepted_count = 0;
    for (const char* sql : {
             "SELECT list_aggregate([k, v], 'sum'), date_part(['year', 'day'], day), strftime(day, '%Y'), label "
             "COLLATE de < 'b', map([1], [k])[1], union_value(a := k) FROM dimensions USING SAMPLE 5",
             "SELECT approx_quantile(v, 0.5), reservoir_quantile(v, 0.5), quantile_disc(amount, [0.1, 0.2]), "
             "string_agg(label ORDER BY id), arg_max(label, v) FROM dimensions",
             "PIVOT (SELECT k, g, v FROM dimensions) ON k IN (0,1,2,3,4,5,6,7,8,9,10,11,12,13,14,15,16,17,18,19,20) "
             "USING sum(v)",
             "SELECT b.label, avg(a.amount * b.amount), count(DISTINCT a.v) FILTER (a.g IN (1, 2)), median(a.v) FROM "
             "dimensions a FULL JOIN local_keys b USING (k) GROUP BY ROLLUP (b.label) ORDER BY 2 LIMIT 3",
             "SELECT CASE WHEN v BETWEEN 1 AND 9 THEN upper(label) END, g IN (SELECT g FROM dimensions b WHERE a.k = "
             "b.k) FROM local_keys a",
             "SELECT lag(label) OVER w, sum(v) OVER w, unnest([k, v]), {'a': day}.a FROM dimensions WINDOW w AS "
             "(PARTITION BY g ORDER BY id RANGE 2 PRECEDING)",
             "WITH t AS MATERIALIZED (SELECT DISTINCT k FROM dimensions WHERE k NOT IN (1, 2, 4, 6, 8, 9)) FROM t "
             "EXCEPT (FROM t UNION ALL VALUES (1), (2)) LIMIT 5",
             "SELECT list_transform([a.k], x -> x + b.v), try_cast(a.label AS ENUM('ant', 'bee')) FROM dimensions a "
             "ASOF JOIN local_keys b ON a.id > b.id",
         }) {
        const auto plan_bytes = PlanQuery(sql);
        for (int iteration = 0; iteration < 2000; ++iteration) {
            proto::StagePlan plan;
            try {
                plan = DividePlan(MutateBytes(plan_bytes, random));
            } catch (const Error& error) {
                EXPECT_THAT(error.GetCode(), testing::AnyOf(ErrorCode::kInvalidPlan, ErrorCode::kLimitExceeded))
                    << error.what();
                continue;
            }
            ++accepted_count;
            try {
                ExecutePlan(plan);
            } catch (const std::exception& exception) {
                SUCCEED() << "a valid plan can fail at run time: " << exception.what();
            }
        }
        ExpectCorrectResult("SELECT count(*) FROM facts");
    }
    EXPECT_GT(accepted_count, 300);
}

}  // namespace
}  // namespace splitplan::test
