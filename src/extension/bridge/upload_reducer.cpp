#include "extension/bridge/upload_reducer.hpp"

#include <duckdb/planner/operator/logical_aggregate.hpp>
#include <duckdb/planner/operator/logical_limit.hpp>

#include <algorithm>
#include <numeric>
#include <utility>

#include "extension/catalog/remote_catalog.hpp"
#include "extension/settings.hpp"
#include "placement/eager_aggregation.hpp"
#include "placement/input_join.hpp"
#include "placement/input_reduction.hpp"

namespace splitplan {
namespace {

/// An intermediate result is downloaded only if it is this many times smaller than the upload that it saves, or than
/// the rows that it aggregates.
constexpr uint64_t kRequiredReduction = 10;

struct ResultSize {
    uint64_t row_count = 0;
    uint64_t byte_count = 0;  ///< Uncompressed.
    uint64_t aggregated_row_count = 0;
};

/// Returns the bytes of a row apart from its strings' contents, or nullopt if a column is neither fixed-width nor text.
std::optional<uint64_t> GetRowWidth(duckdb::LogicalOperator& plan) {
    plan.ResolveOperatorTypes();
    uint64_t width = 0;
    for (const auto& type : plan.types) {
        const bool is_text = type.id() == duckdb::LogicalTypeId::VARCHAR;
        if (!is_text && !duckdb::TypeIsConstantSize(type.InternalType())) {
            return std::nullopt;
        }
        width += is_text ? sizeof(uint32_t) : duckdb::GetTypeIdSize(type.InternalType());
    }
    return width;
}

/// Reduces one input.
class UploadReducer {
public:
    UploadReducer(duckdb::ClientContext& context, const RemoteFragment& fragment, FragmentRunner& runner,
                  std::vector<SharedUpload>& uploads, uint32_t input_id)
        : context_(context), fragment_(fragment), runner_(runner), uploads_(uploads), input_id_(input_id) {}

    SharedRows ReduceUpload() {
        if (IsLarge()) {
            RemoveDuplicates();
        }
        auto result = IsLarge() ? ExecuteLocally() : nullptr;
        if (!result && IsLarge()) {
            RemoveUnmatchedRows();
        }
        return !result && IsLarge() ? AggregateEagerly() : result;
    }

private:
    [[nodiscard]] uint64_t GetUploadBytes() const { return uploads_[input_id_]->description.byte_count(); }

    /// An upload that the cluster already has costs nothing.
    [[nodiscard]] bool IsLarge() const {
        const auto& description = uploads_[input_id_]->description;
        return description.byte_count() > GetLargeUploadBytes(context_) &&
               !RemoteCatalog::Get(context_, fragment_.catalog_name).GetSession()->WasUploaded(description.digest());
    }

    SharedRows RunLocalPlan(OperatorPointer plan, const SharedRows& downloaded_rows = nullptr) {
        return runner_.RunLocalPlan(std::move(plan), uploads_, downloaded_rows);
    }

    /// `plan` sorts the distinct keys of the input. Returns true if they are estimated at under half of its rows;
    /// otherwise its hash table would cost far more time and memory than the upload.
    bool RemovesMostRows(duckdb::LogicalOperator& plan) {
        auto estimate = CopyPlan(context_, *plan.children[0]);
        auto& aggregate = estimate->Cast<duckdb::LogicalAggregate>();
        aggregate.grouping_sets.clear();
        auto hash = BindScalarCall(context_, "hash", std::exchange(aggregate.groups, {}));
        aggregate.expressions.push_back(
            BindAggregateCall(context_, "approx_count_distinct", MakeExpressionList(std::move(hash))));
        const auto key_count = RunLocalPlan(std::move(estimate))->GetRows().GetValue(0, 0).GetValue<uint64_t>();
        return key_count <= uploads_[input_id_]->description.row_count() / 2;
    }

    void ReplaceUploadIfSmaller(const duckdb::ColumnDataCollection& rows, const std::string& rewrite_name) {
        auto upload = EncodeUpload(context_, rows);
        if (upload->description.byte_count() < GetUploadBytes()) {
            uploads_[input_id_] = std::move(upload);
            runner_.RecordUploadRewrite(rewrite_name);
        }
    }

    /// Measures the result of `plan` in the cluster. `row_weight` is the number of rows that a result row stands for.
    ResultSize MeasureResult(OperatorPointer plan, uint64_t row_width, ExpressionPointer row_weight,
                             const std::vector<SharedUpload>& uploads) {
        auto totals = MakeExpressionList(BindAggregateCall(context_, "count_star", {}),
                                         BindAggregateCall(context_, "sum", MakeExpressionList(std::move(row_weight))));
        for (auto& column : MakeOutputReferences(*plan)) {
            if (column->return_type.id() == duckdb::LogicalTypeId::VARCHAR) {
                auto length = BindScalarCall(context_, "strlen", MakeExpressionList(std::move(column)));
                totals.push_back(BindAggregateCall(context_, "sum", MakeExpressionList(std::move(length))));
            }
        }
        TableIndexAllocator indexes(*plan);
        const auto measurement = MakeDistinct(indexes, {}, std::move(plan));
        measurement->expressions = std::move(totals);

        const auto result = runner_.RunRemotePlan(*measurement, uploads);
        const auto rows = result->GetRows();
        const auto get_total = [&](size_t column_index) {
            const auto value = rows.GetValue(column_index, 0);
            return value.IsNull() ? 0 : value.GetValue<uint64_t>();
        };
        ResultSize size{
            .row_count = get_total(0), .byte_count = get_total(0) * row_width, .aggregated_row_count = get_total(1)};
        for (size_t column_index = 2; column_index < result->ColumnCount(); ++column_index) {
            size.byte_count += get_total(column_index);
        }
        return size;
    }

    void RemoveDuplicates() {
        if (auto plan = PlanDeduplication(context_, *fragment_.plan, input_id_); plan && RemovesMostRows(*plan)) {
            ReplaceUploadIfSmaller(*RunLocalPlan(std::move(plan)), "distinct_keys");
        }
    }

    /// Returns nullptr unless the result of `plan` is measured to be a small fraction of the upload.
    SharedRows DownloadIfSmall(duckdb::LogicalOperator& plan) {
        const auto row_width = GetRowWidth(plan);
        if (!row_width) {
            return nullptr;
        }
        // The limit ends the measurement early if the result is too large.
        const uint64_t max_bytes = GetUploadBytes() / kRequiredReduction;
        auto limit = duckdb::make_uniq<duckdb::LogicalLimit>(
            duckdb::BoundLimitNode::ConstantValue(static_cast<int64_t>(max_bytes / *row_width) + 1),
            duckdb::BoundLimitNode());
        limit->AddChild(CopyPlan(context_, plan));
        const auto size = MeasureResult(std::move(limit), *row_width, MakeConstant(1), uploads_);
        return size.byte_count < max_bytes ? runner_.RunRemotePlan(plan, uploads_) : nullptr;
    }

    SharedRows ExecuteLocally() {
        auto plans = PlanLocalExecution(context_, *fragment_.plan, input_id_);
        const auto remote_rows = plans ? DownloadIfSmall(*plans->remote_rows) : nullptr;
        if (!plans || !remote_rows) {
            return nullptr;
        }
        runner_.RecordUploadRewrite("local_join");
        ProbeWithInput(*plans->result, input_id_);
        return RunLocalPlan(std::move(plans->result), remote_rows);
    }

    void RemoveUnmatchedRows() {
        auto plans = PlanReverseReduction(context_, *fragment_.plan, input_id_);
        const auto keys = plans ? DownloadIfSmall(*plans->remote_keys) : nullptr;
        if (plans && keys) {
            ReplaceUploadIfSmaller(*RunLocalPlan(std::move(plans->matching_rows), keys), "reverse_reduction");
        }
    }

    SharedRows AggregateEagerly() {
        auto plans = PlanEagerAggregation(context_, *fragment_.plan, input_id_);
        const auto row_width = plans ? GetRowWidth(*plans->partial_aggregates) : std::nullopt;
        if (!plans || !row_width || !RemovesMostRows(*plans->distinct_keys)) {
            return nullptr;
        }

        auto uploads = uploads_;
        uploads[input_id_] = EncodeUpload(context_, *RunLocalPlan(std::move(plans->distinct_keys)));
        // If the measurement rejects the rewrite, the keys were uploaded in vain.
        const uint64_t key_bytes = uploads[input_id_]->description.byte_count();
        if (key_bytes + std::max(key_bytes, GetLargeUploadBytes(context_)) >= GetUploadBytes()) {
            return nullptr;
        }

        auto& partial = *plans->partial_aggregates;
        const auto size = MeasureResult(CopyPlan(context_, partial), *row_width,
                                        std::move(MakeOutputReferences(partial).back()), uploads);
        const uint64_t saved_bytes = GetUploadBytes() - key_bytes;
        const bool is_condensed = size.row_count * kRequiredReduction < size.aggregated_row_count;
        if (size.byte_count * (is_condensed ? 1 : kRequiredReduction) >= saved_bytes) {
            return nullptr;
        }
        runner_.RecordUploadRewrite("eager_aggregation");
        return RunLocalPlan(std::move(plans->result), runner_.RunRemotePlan(partial, uploads));
    }

    duckdb::ClientContext& context_;
    const RemoteFragment& fragment_;
    FragmentRunner& runner_;
    std::vector<SharedUpload>& uploads_;
    uint32_t input_id_;
};

}  // namespace

SharedRows ReduceLargeUploads(duckdb::ClientContext& context, const RemoteFragment& fragment, FragmentRunner& runner,
                              std::vector<SharedUpload>& uploads) {
    // The strategies copy the plan, which binds its functions again under the current settings.
    if (!std::ranges::is_permutation(fragment.settings, CapturePlanSettings(context))) {
        return nullptr;
    }
    // Measuring for one input can upload the others, so the largest goes first.
    std::vector<uint32_t> input_ids(uploads.size());
    std::iota(input_ids.begin(), input_ids.end(), 0);
    std::ranges::sort(input_ids, std::greater(),
                      [&](uint32_t input_id) { return uploads[input_id]->description.byte_count(); });
    for (const uint32_t input_id : input_ids) {
        if (auto result = UploadReducer(context, fragment, runner, uploads, input_id).ReduceUpload()) {
            return result;
        }
    }
    return nullptr;
}

}  // namespace splitplan
