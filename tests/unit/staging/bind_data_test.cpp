// Combines the arguments, the bind data and the result type of different calls of one function.
#include <duckdb/planner/expression/bound_function_expression.hpp>

#include "base/error.hpp"
#include "duckdb_compat/plan_preparation.hpp"
#include "plan/plan_builder.hpp"
#include "plan/plan_codec.hpp"
#include "unit/staging/staging_fixture.hpp"

namespace splitplan::test {
namespace {

class BindDataTest : public StagingFixture {
protected:
    BindDataTest() { connection_.BeginTransaction(); }

    /// Runs every combination of `calls`. It must be refused, fail with an exception or succeed.
    template <typename Call>
    void RunCombinations(const std::vector<std::string>& calls) {
        std::vector<OperatorPointer> plans;
        for (const auto& call : calls) {
            plans.push_back(PlanCall<Call>(call));
            EXPECT_NO_THROW(ExecutePlan(DividePlan(SerializePlan(*plans.back())))) << call;
        }
        for (const auto& arguments : plans) {
            for (const auto& bind_data : plans) {
                for (const auto& result : plans) {
                    const auto plan = CopyPlan(*connection_.context, *arguments);
                    auto& call = plan->expressions[0]->template Cast<Call>();
                    const auto& data = bind_data->expressions[0]->template Cast<Call>().bind_info;
                    call.bind_info = data ? data->Copy() : nullptr;
                    call.return_type = result->expressions[0]->return_type;
                    RunPlan(SerializePlan(*plan));
                }
            }
        }
        ExpectCorrectResult("SELECT count(*) FROM dimensions");
    }

private:
    /// Returns a plan whose root has `call` as its only expression.
    template <typename Call>
    OperatorPointer PlanCall(const std::string& call) {
        auto plan = DeserializeExecutablePlan(*connection_.context, PlanQuery("SELECT " + call + " FROM dimensions"));
        return std::is_same_v<Call, duckdb::BoundAggregateExpression> ? std::move(plan->children[0]) : std::move(plan);
    }

    void RunPlan(const std::string& plan_bytes) {
        try {
            ExecutePlan(DividePlan(plan_bytes));
        } catch (const Error& error) {
            EXPECT_EQ(error.GetCode(), ErrorCode::kInvalidPlan) << error.what();
        } catch (const std::exception& exception) {
            SUCCEED() << "a valid plan can fail at run time: " << exception.what();
        }
    }

    std::unique_ptr<duckdb::DuckDB> database_ = CreatePlanDatabase(1 << 28, "");
    duckdb::Connection connection_{*database_};
};

TEST_F(BindDataTest, MismatchedScalarCallsDoNotCrash) {
    for (const auto& calls : std::vector<std::vector<std::string>>{
             {"{'a': k}", "{'a': label}", "{'a': label, 'b': [v]}"},
             {"struct_insert({'a': k}, b := v)", "struct_insert({'a': label, 'c': k}, b := [label])"},
             {"union_value(a := k)", "union_value(a := label)", "union_value(a := [label])"},
             {"date_part(['year'], day)", "date_part(['year', 'epoch', 'day'], day)", "date_part(['epoch'], day)"},
             {"date_part(['year'], to_timestamp(k))", "date_part(['year', 'epoch', 'day'], to_timestamp(k))"},
             {"list_aggregate([k], 'sum')", "list_aggregate([label], 'max')", "list_aggregate([k::TINYINT], 'min')",
              "list_aggregate([{'a': label}], 'max')", "list_aggregate([{'a': label, 'b': [v]}], 'max')",
              "list_aggregate([v], 'median')", "list_aggregate([label], 'string_agg', '-')"},
             {"list_transform([k], x -> x + 1)", "list_transform([label], x -> x || 'a')",
              "list_transform([k], (x, i) -> [label || i, day::VARCHAR])"},
             {"list_filter([k], x -> x > 1)", "list_filter([label], (x, i) -> x > label OR i > v)"},
             {"list_reduce([k, v], (x, y) -> x + y)",
              "list_reduce([label, 'a'], (x, y, i) -> x || y || i || k, label)"},
             {"amount + amount", "amount::DECIMAL(38, 2) + amount", "(k % 5)::DECIMAL(3, 1) + 0.5"},
         }) {
        RunCombinations<duckdb::BoundFunctionExpression>(calls);
    }
}

TEST_F(BindDataTest, MismatchedAggregateCallsDoNotCrash) {
    for (const std::string name : {"quantile_disc", "quantile_cont", "approx_quantile", "reservoir_quantile"}) {
        RunCombinations<duckdb::BoundAggregateExpression>({name + "(v, 0.5)", name + "(v, [0.1, 0.9])",
                                                           name + "(amount, 0.5)", name + "(amount, [0.1, 0.9])",
                                                           name + "(amount::DECIMAL(38, 2), 0.5)"});
    }
    for (const auto& calls : std::vector<std::vector<std::string>>{
             {"median(v)", "median(label)", "median(amount)", "median([k])", "median(day)"},
             {"mad(v)", "mad(amount)", "mad(day)"},
             {"bitstring_agg(k % 5, -5, 5)", "bitstring_agg(k::HUGEINT, 0, 10000)"},
             {"string_agg(label, '-')", "string_agg(label)"},
         }) {
        RunCombinations<duckdb::BoundAggregateExpression>(calls);
    }
}

}  // namespace
}  // namespace splitplan::test
