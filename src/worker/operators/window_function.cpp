#include "worker/operators/window_function.hpp"

#include <duckdb/execution/expression_executor.hpp>
#include <duckdb/function/aggregate_function.hpp>

#include <algorithm>

#include "plan/aggregate_finalizers.hpp"
#include "plan/determinism.hpp"
#include "scan/kernels.hpp"

namespace splitplan {
namespace {

using duckdb::ExpressionType;
using duckdb::WindowBoundary;
using Kind = WindowCall::Kind;

/// Exceeds every row count.
constexpr int64_t kUnboundedOffset = int64_t{1} << 40;

/// Returns the value of `expression` if it is an integer constant from 0 to kUnboundedOffset.
std::optional<int64_t> FindCount(duckdb::ClientContext& context, const duckdb::Expression* expression) {
    duckdb::Value value;
    if (expression == nullptr || !expression->return_type.IsIntegral() || !expression->IsFoldable() ||
        !duckdb::ExpressionExecutor::TryEvaluateScalar(context, *expression, value) || value.IsNull() ||
        !value.DefaultTryCastAs(duckdb::LogicalTypeId::BIGINT)) {
        return std::nullopt;
    }
    const auto count = value.GetValue<int64_t>();
    return count >= 0 && count <= kUnboundedOffset ? std::optional(count) : std::nullopt;
}

bool TryMatchBound(WindowBoundary boundary, std::optional<int64_t> count, WindowCall::Bound& bound) {
    switch (boundary) {
        case WindowBoundary::UNBOUNDED_PRECEDING:
        case WindowBoundary::UNBOUNDED_FOLLOWING:
            bound.row_offset = boundary == WindowBoundary::UNBOUNDED_PRECEDING ? -kUnboundedOffset : kUnboundedOffset;
            return true;
        case WindowBoundary::EXPR_PRECEDING_ROWS:
        case WindowBoundary::EXPR_FOLLOWING_ROWS:
            bound.row_offset = count.value_or(0) * (boundary == WindowBoundary::EXPR_PRECEDING_ROWS ? -1 : 1);
            return count.has_value();
        default:
            bound.includes_peers = boundary == WindowBoundary::CURRENT_ROW_RANGE;
            return bound.includes_peers || boundary == WindowBoundary::CURRENT_ROW_ROWS;
    }
}

std::optional<Kind> FindKind(const duckdb::BoundWindowExpression& expression) {
    switch (expression.type) {
        case ExpressionType::WINDOW_ROW_NUMBER:
            return Kind::kRowNumber;
        case ExpressionType::WINDOW_RANK:
            return Kind::kRank;
        case ExpressionType::WINDOW_RANK_DENSE:
            return Kind::kDenseRank;
        case ExpressionType::WINDOW_PERCENT_RANK:
            return Kind::kPercentRank;
        case ExpressionType::WINDOW_CUME_DIST:
            return Kind::kCumulativeShare;
        case ExpressionType::WINDOW_NTILE:
            return Kind::kNtile;
        case ExpressionType::WINDOW_LAG:
        case ExpressionType::WINDOW_LEAD:
        case ExpressionType::WINDOW_FIRST_VALUE:
            return Kind::kFirstValue;
        case ExpressionType::WINDOW_LAST_VALUE:
            return Kind::kLastValue;
        default:
            break;
    }
    const std::string name = expression.aggregate ? expression.aggregate->name : "";
    if (name == "count" || name == "count_star") {
        return Kind::kCount;
    }
    if (name == "avg") {
        return Kind::kAverage;
    }
    return name == "sum" ? std::optional(Kind::kSum) : std::nullopt;
}

bool HasSupportedTypes(const WindowCall& call, const duckdb::LogicalType& result_type) {
    if (call.kind == Kind::kFirstValue || call.kind == Kind::kLastValue) {
        return call.argument != nullptr && call.argument->return_type == result_type;
    }
    if (call.kind == Kind::kSum) {
        return call.argument != nullptr && IsIntegerOrdered(call.argument->return_type) && IsWideInteger(result_type);
    }
    if (call.kind == Kind::kAverage) {
        return call.argument != nullptr && IsIntegerOrdered(call.argument->return_type) &&
               result_type == duckdb::LogicalTypeId::DOUBLE;
    }
    const bool is_fraction = call.kind == Kind::kPercentRank || call.kind == Kind::kCumulativeShare;
    return result_type == (is_fraction ? duckdb::LogicalTypeId::DOUBLE : duckdb::LogicalTypeId::BIGINT);
}

}  // namespace

std::optional<WindowCall> MatchWindowCall(duckdb::ClientContext& context,
                                          const duckdb::BoundWindowExpression& expression) {
    const auto kind = FindKind(expression);
    if (!kind || expression.filter_expr || expression.default_expr || expression.ignore_nulls || expression.distinct ||
        expression.exclude_clause != duckdb::WindowExcludeMode::NO_OTHER || !expression.arg_orders.empty() ||
        expression.children.size() > 1 || IsVolatile(expression)) {
        return std::nullopt;
    }
    WindowCall call{.kind = *kind,
                    .argument = expression.children.empty() ? nullptr : expression.children[0].get(),
                    .partition_key_count = expression.partitions.size(),
                    .key_count = expression.partitions.size() + expression.orders.size()};
    bool is_supported =
        TryMatchBound(expression.start, FindCount(context, expression.start_expr.get()), call.first_row) &&
        TryMatchBound(expression.end, FindCount(context, expression.end_expr.get()), call.last_row);
    if (expression.type == ExpressionType::WINDOW_LAG || expression.type == ExpressionType::WINDOW_LEAD) {
        const auto count = expression.offset_expr ? FindCount(context, expression.offset_expr.get()) : 1;
        is_supported &= count.has_value();
        const int64_t direction = expression.type == ExpressionType::WINDOW_LAG ? -1 : 1;
        call.first_row = call.last_row = {.row_offset = count.value_or(0) * direction};
    } else if (call.kind == Kind::kNtile) {
        call.tile_count = FindCount(context, std::exchange(call.argument, nullptr)).value_or(0);
        is_supported &= call.tile_count > 0;
    }
    return is_supported && HasSupportedTypes(call, expression.return_type) ? std::optional(call) : std::nullopt;
}

WindowFunction::WindowFunction(const WindowCall& call, const SortedRows& order, ColumnBuffer* arguments,
                               const BuildScheduler& scheduler)
    : call_(call), order_(order), arguments_(arguments) {
    if (arguments != nullptr && (call.kind == Kind::kCount || call.kind == Kind::kSum || call.kind == Kind::kAverage)) {
        ComputePrefixSums(scheduler);
    }
}

void WindowFunction::ComputePrefixSums(const BuildScheduler& scheduler) {
    const size_t row_count = order_.rows.size();
    prefix_counts_.resize(row_count + 1);
    prefix_sums_.resize(call_.kind != Kind::kCount ? row_count + 1 : 0);
    for (size_t begin = 0; begin < row_count; begin += kVectorSize) {
        scheduler.yield_cpu();
        const size_t count = std::min(kVectorSize, row_count - begin);
        duckdb::Vector values(arguments_->GetType());
        arguments_->GatherRows(std::span(order_.rows).subspan(begin, count), values);
        const auto& validity = duckdb::FlatVector::Validity(values);
        for (size_t index = 0; index < count; ++index) {
            prefix_counts_[begin + index + 1] = prefix_counts_[begin + index] + (validity.RowIsValid(index) ? 1 : 0);
        }
        if (IntegerVector integers; call_.kind != Kind::kCount && TryWidenVector(values, count, integers)) {
            for (size_t index = 0; index < count; ++index) {
                prefix_sums_[begin + index + 1] = prefix_sums_[begin + index] + integers.values[index];
            }
        }
    }
}

WindowFunction::Range WindowFunction::FindEqualRows(size_t key_count) const {
    const auto& counts = order_.equal_key_counts;
    int64_t end = index_ + 1;
    while (end < std::ssize(counts) && counts[end] >= key_count) {
        ++end;
    }
    return {.begin = index_, .end = end};
}

WindowFunction::Range WindowFunction::GetFrame() const {
    const int64_t begin =
        std::clamp(call_.first_row.includes_peers ? peers_.begin : index_ + call_.first_row.row_offset,
                   partition_.begin, partition_.end);
    const int64_t end = call_.last_row.includes_peers ? peers_.end : index_ + call_.last_row.row_offset + 1;
    return {.begin = begin, .end = std::clamp(end, begin, partition_.end)};
}

int64_t WindowFunction::GetTile() const {
    const int64_t row_count = partition_.end - partition_.begin;
    const int64_t small_size = row_count / call_.tile_count;
    const int64_t large_count = row_count % call_.tile_count;  // These tiles have one more row, and come first.
    const int64_t offset = index_ - partition_.begin;
    const int64_t small_offset = offset - (large_count * (small_size + 1));
    return 1 + (small_offset < 0 ? offset / (small_size + 1) : large_count + (small_offset / small_size));
}

template <typename Result, typename Function>
void WindowFunction::VisitRows(size_t row_count, Result* results, const Function& compute) {
    for (size_t position = 0; position < row_count; ++position, ++index_) {
        if (index_ == partition_.end) {
            partition_ = FindEqualRows(call_.partition_key_count);
            dense_rank_ = 0;
        }
        if (index_ == peers_.end) {
            peers_ = FindEqualRows(call_.key_count);
            ++dense_rank_;
        }
        results[position] = compute();
    }
}

void WindowFunction::EvaluateRows(size_t row_count, duckdb::Vector& output) {
    auto* integers = duckdb::FlatVector::GetDataUnsafe<int64_t>(output);
    auto* doubles = duckdb::FlatVector::GetDataUnsafe<double>(output);
    const auto divide_counts = [](int64_t count, int64_t total) {
        return static_cast<double>(count) / static_cast<double>(std::max<int64_t>(1, total));
    };
    const auto write_sums = [&, first = index_](auto* results, const auto& finalize) {
        VisitRows(row_count, results, [&] {
            const auto [begin, end] = GetFrame();
            if (prefix_counts_[end] == prefix_counts_[begin]) {
                duckdb::FlatVector::Validity(output).SetInvalid(index_ - first);
            }
            return finalize(std::bit_cast<duckdb::hugeint_t>(prefix_sums_[end] - prefix_sums_[begin]),
                            prefix_counts_[end] - prefix_counts_[begin]);
        });
    };
    switch (call_.kind) {
        case Kind::kPercentRank:
            return VisitRows(row_count, doubles, [&] {
                return divide_counts(peers_.begin - partition_.begin, partition_.end - partition_.begin - 1);
            });
        case Kind::kCumulativeShare:
            return VisitRows(row_count, doubles, [&] {
                return divide_counts(peers_.end - partition_.begin, partition_.end - partition_.begin);
            });
        case Kind::kRowNumber:
            return VisitRows(row_count, integers, [&] { return index_ - partition_.begin + 1; });
        case Kind::kRank:
            return VisitRows(row_count, integers, [&] { return peers_.begin - partition_.begin + 1; });
        case Kind::kDenseRank:
            return VisitRows(row_count, integers, [&] { return dense_rank_; });
        case Kind::kNtile:
            return VisitRows(row_count, integers, [&] { return GetTile(); });
        case Kind::kCount:
            return VisitRows(row_count, integers, [&] {
                const auto [begin, end] = GetFrame();
                return arguments_ == nullptr ? end - begin : int64_t{prefix_counts_[end] - prefix_counts_[begin]};
            });
        case Kind::kSum:
            return write_sums(duckdb::FlatVector::GetData<duckdb::hugeint_t>(output),
                              [](duckdb::hugeint_t sum, int64_t /*count*/) { return sum; });
        case Kind::kAverage:
            return write_sums(doubles,
                              [factor = GetScaleFactor(arguments_->GetType()),
                               uses_long_double = arguments_->GetType().InternalType() != duckdb::PhysicalType::INT16](
                                  duckdb::hugeint_t sum, int64_t count) {
                                  return ComputeAverage(sum, count, factor, uses_long_double);
                              });
        case Kind::kFirstValue:
        case Kind::kLastValue:
            VectorArray<uint32_t> rows;
            VisitRows(row_count, rows.data(), [&] {
                const auto [begin, end] = GetFrame();
                return begin == end ? kNoMatch : order_.rows[call_.kind == Kind::kFirstValue ? begin : end - 1];
            });
            return arguments_->GatherRows({rows.data(), row_count}, output);
    }
}

}  // namespace splitplan
