#include "worker/operators/row_group_constants.hpp"

#include <duckdb/planner/expression/bound_constant_expression.hpp>
#include <duckdb/planner/expression/bound_reference_expression.hpp>
#include <duckdb/planner/expression_iterator.hpp>

#include "base/fast_path_metrics.hpp"
#include "worker/operators/row_selector.hpp"
#include "worker/operators/time_bucket_frames.hpp"

namespace splitplan {
namespace {

duckdb::Value EvaluateAtTimestamp(duckdb::ClientContext& context, const duckdb::Expression& expression,
                                  int64_t timestamp) {
    auto copy = expression.Copy();
    duckdb::ExpressionIterator::VisitExpressionMutable<duckdb::BoundReferenceExpression>(
        copy, [&](duckdb::BoundReferenceExpression& /*reference*/, duckdb::unique_ptr<duckdb::Expression>& owner) {
            owner = duckdb::make_uniq<duckdb::BoundConstantExpression>(
                duckdb::Value::TIMESTAMP(duckdb::timestamp_t(timestamp)));
        });
    return duckdb::ExpressionExecutor::EvaluateScalar(context, *copy);
}

}  // namespace

bool RowGroupConstants::Constant::SharesBucket(std::optional<ColumnBounds> bounds) const {
    if (bounds) {
        bounds->range = {.minimum = std::min(bounds->range.minimum, timestamp),
                         .maximum = std::max(bounds->range.maximum, timestamp)};
    }
    return HasOneBucket(bounds, bucket_microseconds);
}

void RowGroupConstants::AddColumn(Slot slot) {
    const duckdb::Expression* expression = batch_.GetExpression(slot);
    if (expression == nullptr || ListReferencedSlots(*expression).size() != 1) {
        return;
    }
    duckdb::ExpressionIterator::EnumerateChildren(*expression, [&](const duckdb::Expression& child) {
        const auto* reference = dynamic_cast<const duckdb::BoundReferenceExpression*>(&child);
        if (reference == nullptr || child.return_type.id() != duckdb::LogicalTypeId::TIMESTAMP ||
            reference->index >= cursor_.GetColumnCount()) {
            return;
        }
        if (const int64_t bucket_microseconds = GetBucketMicroseconds(*expression); bucket_microseconds > 0) {
            cursor_.RequestBounds(reference->index);
            constants_[slot] = {.timestamp_slot = reference->index, .bucket_microseconds = bucket_microseconds};
        }
    });
}

void RowGroupConstants::StartRowGroup() {
    for (auto& [slot, constant] : constants_) {
        const auto& bounds = cursor_.GetBounds(constant.timestamp_slot);
        if (!bounds || !HasOneBucket(bounds, constant.bucket_microseconds)) {
            batch_.SetConstant(slot, nullptr);
            continue;
        }
        if (!constant.SharesBucket(bounds)) {
            constant.timestamp = bounds->range.minimum;
            constant.value.reset();
        }
        batch_.SetConstant(slot, [this, slot]() -> const duckdb::Value& { return GetValue(slot); });
        if (!std::exchange(has_counted_use_, true)) {
            CountFastPathUse("row_group_constants");
        }
    }
}

const duckdb::Value& RowGroupConstants::GetValue(Slot slot) {
    Constant& constant = constants_.at(slot);
    if (!constant.value) {
        constant.value = EvaluateAtTimestamp(context_, *batch_.GetExpression(slot), constant.timestamp);
    }
    return *constant.value;
}

bool RowGroupConstants::IsUnchangedInNextRowGroup(Slot slot) const {
    if (batch_.IsConstant(slot)) {
        const Constant& constant = constants_.at(slot);
        return constant.SharesBucket(cursor_.GetNextBounds(constant.timestamp_slot));
    }
    const duckdb::Expression* expression = batch_.GetExpression(slot);
    if (expression == nullptr) {
        return batch_.GetSourceIndex(slot) != RowSelector::kRowGroupSource;
    }
    return std::ranges::all_of(ListReferencedSlots(*expression),
                               std::bind_front(&RowGroupConstants::IsUnchangedInNextRowGroup, this));
}

}  // namespace splitplan
