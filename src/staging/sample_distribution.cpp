#include "staging/sample_distribution.hpp"

#include <duckdb/planner/operator/logical_top_n.hpp>

#include <cmath>

#include "base/fast_path_metrics.hpp"
#include "pruning/scan_constraints.hpp"
#include "staging/operator_distribution.hpp"

namespace splitplan::staging {
namespace {

/// Returns the scan that a worker samples itself, by the positions of its rows, or nullptr.
const LogicalRemoteScan* FindSampledScan(const StageBuilder& builder, const duckdb::LogicalSample& sample) {
    return PassRunner(builder.GetContext()).IsDisabled("scan_samples")
               ? nullptr
               : dynamic_cast<const LogicalRemoteScan*>(sample.children[0].get());
}

/// If the table's exact row count is known and far above `sample_row_count`, puts a Bernoulli sample below `sample`.
/// By Chernoff's bound, that yields too few rows with a probability below 10^-23.
void AddPreliminarySample(const StageBuilder& builder, duckdb::LogicalSample& sample, double sample_row_count) {
    constexpr double kMaxPercentage = 10;
    const LogicalRemoteScan* scan = FindSampledScan(builder, sample);
    if (scan == nullptr || !scan->ranges.empty() || !scan->key_filters.empty()) {
        return;
    }
    const double expected_row_count = sample_row_count + (12 * std::sqrt(sample_row_count)) + 100;
    const auto table_row_count =
        static_cast<double>(builder.GetOptions().count_scan_rows(pruning::DescribeScan(*scan)));
    if (100 * expected_row_count < kMaxPercentage * table_row_count) {
        auto options = duckdb::make_uniq<duckdb::SampleOptions>();
        options->sample_size = duckdb::Value::DOUBLE(100 * expected_row_count / table_row_count);
        options->is_percentage = true;
        options->method = duckdb::SampleMethod::BERNOULLI_SAMPLE;
        sample.children[0] =
            duckdb::make_uniq<duckdb::LogicalSample>(std::move(options), std::move(sample.children[0]));
    }
}

}  // namespace

bool SamplesRowsIndependently(const StageBuilder& builder, const duckdb::LogicalSample& sample) {
    const duckdb::SampleOptions& options = *sample.sample_options;
    return options.is_percentage && options.method != duckdb::SampleMethod::RESERVOIR_SAMPLE &&
           (!options.seed.IsValid() || FindSampledScan(builder, sample) != nullptr);
}

bool CanSampleByRandomKeys(const StageBuilder& builder, const duckdb::LogicalSample& sample) {
    const duckdb::SampleOptions& options = *sample.sample_options;
    return !options.is_percentage && options.method == duckdb::SampleMethod::RESERVOIR_SAMPLE &&
           !options.seed.IsValid() && !PassRunner(builder.GetContext()).IsDisabled("random_key_samples");
}

Fragment SampleByRandomKeys(StageBuilder& builder, OperatorPointer sample, const BindingList& required) {
    CountFastPathUse("random_key_samples");
    auto& context = builder.GetContext();
    const auto row_count = sample->Cast<duckdb::LogicalSample>().sample_options->sample_size.GetValue<uint64_t>();
    AddPreliminarySample(builder, sample->Cast<duckdb::LogicalSample>(), static_cast<double>(row_count));
    auto rows = DistributeChild(builder, *sample, 0, required);
    auto key = BindScalarCall(context, "random", {});
    rows = builder.MaterializeKeys(std::move(rows), {&key});
    const auto keep_lowest_keys = [&](Fragment candidates) {
        duckdb::vector<duckdb::BoundOrderByNode> orders;
        orders.emplace_back(duckdb::OrderType::ASCENDING, duckdb::OrderByNullType::NULLS_LAST, key->Copy());
        const auto columns = candidates.columns;
        candidates = ApplyOperator(context, duckdb::make_uniq<duckdb::LogicalTopN>(std::move(orders), row_count, 0),
                                   std::move(candidates), columns);
        candidates.row_count = static_cast<double>(row_count);
        return candidates;
    };
    if (!rows.IsComplete()) {
        rows = builder.GatherRows(keep_lowest_keys(std::move(rows)), std::nullopt, keep_lowest_keys);
    }
    return SelectColumns(keep_lowest_keys(std::move(rows)), required);
}

}  // namespace splitplan::staging
