#include "worker/operators/group_coder.hpp"

#include <duckdb/common/enums/date_part_specifier.hpp>
#include <duckdb/planner/expression/list.hpp>
#include <duckdb/planner/expression_iterator.hpp>

#include <algorithm>
#include <numeric>
#include <optional>
#include <ranges>

namespace splitplan {
namespace {

using duckdb::ExpressionClass;

/// Stands for calendar months, whose lengths differ.
constexpr int64_t kMonthBuckets = duckdb::Interval::MICROS_PER_MONTH;

int64_t GetDatePartMicroseconds(const std::string& part_name) {
    using enum duckdb::DatePartSpecifier;
    auto part = INVALID;
    duckdb::TryGetDatePartSpecifier(part_name, part);
    switch (part) {
        case YEAR:
        case QUARTER:
        case MONTH:
            return kMonthBuckets;
        case ISOYEAR:
        case WEEK:
        case YEARWEEK:
        case DAY:
        case DOW:
        case ISODOW:
        case DOY:
            return duckdb::Interval::MICROS_PER_DAY;
        case HOUR:
            return duckdb::Interval::MICROS_PER_HOUR;
        case MINUTE:
            return duckdb::Interval::MICROS_PER_MINUTE;
        default:
            return 0;
    }
}

/// Returns true if the strftime `format` has no specifier that depends on the time of day.
bool IsDateFormat(std::string_view format) {
    for (size_t index = format.find('%'); index != std::string_view::npos; index = format.find('%', index + 2)) {
        if (format.find_first_of("aAbBdGhjmuUVwWyY%", index + 1) != index + 1) {
            return false;
        }
    }
    return true;
}

/// Returns the length of the aligned intervals of a TIMESTAMP argument within which `expression` is constant, or 0.
int64_t GetBucketMicroseconds(const duckdb::Expression& expression) {
    if (expression.GetExpressionClass() == ExpressionClass::BOUND_CAST) {
        return expression.return_type.id() == duckdb::LogicalTypeId::DATE ? duckdb::Interval::MICROS_PER_DAY : 0;
    }
    if (expression.GetExpressionClass() != ExpressionClass::BOUND_FUNCTION) {
        return 0;
    }
    const auto& call = expression.Cast<duckdb::BoundFunctionExpression>();
    const std::string& name = call.function.name;
    if (call.children.size() <= 1) {
        const bool is_date_function = name == "dayname" || name == "monthname" || name == "last_day";
        return is_date_function ? duckdb::Interval::MICROS_PER_DAY : GetDatePartMicroseconds(name);
    }
    if (name == "strftime" && call.children[1]->GetExpressionClass() == ExpressionClass::BOUND_CONSTANT) {
        const auto format = call.children[1]->Cast<duckdb::BoundConstantExpression>().value.ToString();
        return IsDateFormat(format) ? duckdb::Interval::MICROS_PER_DAY : 0;
    }
    if (const auto* width = dynamic_cast<const duckdb::BoundConstantExpression*>(call.children[0].get());
        name == "time_bucket" && call.children.size() == 2 && width != nullptr && !width->value.IsNull()) {
        // The origin of the buckets is at midnight.
        const int64_t microseconds = duckdb::IntervalValue::Get(width->value).micros;
        return microseconds % duckdb::Interval::MICROS_PER_MINUTE == 0
                   ? std::gcd(microseconds, duckdb::Interval::MICROS_PER_DAY)
                   : 0;
    }
    if ((name == "date_diff" || name == "datediff") &&
        call.children[0]->GetExpressionClass() == ExpressionClass::BOUND_CONSTANT) {
        const auto part = call.children[0]->Cast<duckdb::BoundConstantExpression>().value.ToString();
        return part == "day" || GetDatePartMicroseconds(part) == kMonthBuckets ? GetDatePartMicroseconds(part) : 0;
    }
    if ((call.function.name == "date_trunc" || call.function.name == "date_part") &&
        call.children[0]->GetExpressionClass() == ExpressionClass::BOUND_CONSTANT) {
        return GetDatePartMicroseconds(call.children[0]->Cast<duckdb::BoundConstantExpression>().value.ToString());
    }
    return 0;
}

std::pair<int32_t, int32_t> GetYearAndMonth(int64_t timestamp) {
    const duckdb::date_t date = duckdb::Timestamp::GetDate(duckdb::timestamp_t(timestamp));
    return {duckdb::Date::ExtractYear(date), duckdb::Date::ExtractMonth(date)};
}

/// Returns the frame whose codes are the buckets of `range`, or nullopt if AssignBuckets cannot compute them.
std::optional<FrameOfReference> MakeBucketFrame(ValueRange range, int64_t bucket_microseconds) {
    constexpr int64_t kMaxMagnitude = int64_t{1} << 61;  // Excludes the infinities.
    constexpr int64_t kMaxRange = int64_t{1} << 51;
    const auto [minimum, maximum] = range;
    if (minimum < -kMaxMagnitude || maximum > kMaxMagnitude || maximum - minimum > kMaxRange) {
        return std::nullopt;
    }
    if (bucket_microseconds == kMonthBuckets) {
        if (GetYearAndMonth(minimum) == GetYearAndMonth(maximum)) {
            return FrameOfReference{.base = minimum, .step = range.GetWidth() + 1, .null_code = 1};
        }
        bucket_microseconds = duckdb::Interval::MICROS_PER_DAY;
    }
    const int64_t base = minimum - (((minimum % bucket_microseconds) + bucket_microseconds) % bucket_microseconds);
    return FrameOfReference{.base = base,
                            .step = static_cast<uint64_t>(bucket_microseconds),
                            .null_code = static_cast<uint64_t>((maximum - base) / bucket_microseconds) + 1};
}

size_t CountReferences(const duckdb::Expression& expression) {
    size_t count = 0;
    duckdb::ExpressionIterator::VisitExpression<duckdb::BoundReferenceExpression>(
        expression, [&](const duckdb::BoundReferenceExpression& /*reference*/) { ++count; });
    return count;
}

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

GroupCoder::GroupCoder(ScanPipeline& pipeline, const std::vector<Slot>& group_slots)
    : pipeline_(pipeline), batch_(pipeline.GetBatch()) {
    for (const Slot slot : group_slots) {
        AddColumnDimensions(slot);
    }
}

void GroupCoder::AddColumnDimensions(Slot slot) {
    if (batch_.GetExpression(slot) == nullptr) {
        dimensions_.insert({.slot = slot});
    } else if (visited_slots_.insert(slot).second) {
        AddExpressionDimensions(*batch_.GetExpression(slot), slot);
    }
}

void GroupCoder::AddExpressionDimensions(const duckdb::Expression& expression, Slot computed_slot) {
    duckdb::ExpressionIterator::EnumerateChildren(expression, [&](const duckdb::Expression& child) {
        if (child.GetExpressionClass() != ExpressionClass::BOUND_REF) {
            AddExpressionDimensions(child, computed_slot);
            return;
        }
        const Slot slot = child.Cast<duckdb::BoundReferenceExpression>().index;
        if (child.return_type.id() == duckdb::LogicalTypeId::TIMESTAMP && batch_.GetExpression(slot) == nullptr) {
            const Dimension dimension{.slot = slot, .bucket_microseconds = GetBucketMicroseconds(expression)};
            dimensions_.insert(dimension);
            if (dimension.bucket_microseconds > 0 && pipeline_.IsScannedColumn(slot) &&
                &expression == batch_.GetExpression(computed_slot) && CountReferences(expression) == 1) {
                pipeline_.GetCursor().RequestBounds(slot);
                bucket_columns_[computed_slot] = dimension;
            }
        } else {
            AddColumnDimensions(slot);
        }
    });
}

void GroupCoder::ClearConstants() {
    for (const auto& [slot, dimension] : bucket_columns_) {
        batch_.SetConstant(slot, std::nullopt);
    }
}

std::optional<int64_t> GroupCoder::FindOnlyBucket(const Dimension& dimension) {
    if (dimension.bucket_microseconds == 0 || !pipeline_.IsScannedColumn(dimension.slot)) {
        return std::nullopt;
    }
    const auto& bounds = pipeline_.GetCursor().GetBounds(dimension.slot);
    if (!bounds || bounds->can_have_nulls) {
        return std::nullopt;
    }
    const auto frame = MakeBucketFrame(bounds->range, dimension.bucket_microseconds);
    return frame && frame->null_code == 1 ? std::optional(bounds->range.minimum) : std::nullopt;
}

uint64_t GroupCoder::BindRowGroup(uint64_t max_cell_count) {
    for (const auto& [slot, dimension] : bucket_columns_) {
        if (const auto timestamp = FindOnlyBucket(dimension)) {
            batch_.SetConstant(slot,
                               EvaluateAtTimestamp(pipeline_.GetContext(), *batch_.GetExpression(slot), *timestamp));
        }
    }
    frames_.clear();
    uint64_t cell_count = 1;
    for (const Dimension& dimension : dimensions_) {
        if (FindOnlyBucket(dimension)) {
            continue;
        }
        const EncodedColumn& column = batch_.GetStorage(dimension.slot);
        std::optional<FrameOfReference> frame;
        if (dimension.bucket_microseconds > 0) {
            if (column.GetEncoding() == ColumnEncoding::kFrameOfReference) {
                frame = MakeBucketFrame(column.GetFrame().GetRange(), dimension.bucket_microseconds);
            }
        } else if (column.HasNarrowCodes()) {
            frame = column.GetFrame();
        }
        if (!frame || cell_count * (frame->null_code + 1) > max_cell_count) {
            return 0;
        }
        cell_count *= frame->null_code + 1;
        frames_.emplace_back(dimension, *frame);
    }
    return cell_count;
}

bool GroupCoder::ListVaryingDigits(std::vector<Digit>& digits) {
    digits.clear();
    uint32_t stride = 1;
    for (const auto& [dimension, frame] : std::views::reverse(frames_)) {
        const auto value_count = static_cast<uint32_t>(frame.null_code);
        const uint32_t code_count = value_count + (batch_.GetStorage(dimension.slot).HasNulls() ? 1 : 0);
        if (code_count > 1 && !pipeline_.GetSelector().IsConstantInRuns(dimension.slot)) {
            if (dimension.bucket_microseconds > 0) {
                return false;
            }
            digits.push_back({.slot = dimension.slot, .code_count = code_count, .stride = stride});
        }
        stride *= value_count + 1;
    }
    return true;
}

void GroupCoder::ComputeCells(uint32_t* cells, std::span<const Digit> omitted_digits) {
    const size_t row_count = batch_.GetRowCount();
    alignas(64) VectorArray<uint32_t> codes;
    for (const auto& [dimension, frame] : frames_) {
        const EncodedColumn& column = batch_.GetStorage(dimension.slot);
        const RowSelection selection = batch_.GetSelection(dimension.slot);
        const bool is_omitted =
            dimension.bucket_microseconds == 0 && std::ranges::count(omitted_digits, dimension.slot, &Digit::slot) > 0;
        if (is_omitted || (frame.null_code == 1 && !column.HasNulls() && !selection.has_null_row)) {
            std::fill_n(codes.data(), row_count, 0);  // Typically the table's partition expression.
        } else if (dimension.bucket_microseconds > 0) {
            AssignBuckets(batch_.GetIntegers(dimension.slot), row_count, frame, codes.data());
        } else {
            UnpackCodes(column.GetCodes(selection), selection, codes.data());
        }
        AppendDigits({codes.data(), row_count}, frame.null_code + 1, cells);
    }
}

}  // namespace splitplan
