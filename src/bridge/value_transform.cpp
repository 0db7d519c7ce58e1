#include "bridge/value_transform.hpp"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <cstring>
#include <utility>

namespace splitplan {
namespace {

constexpr std::array<double, ValueTransform::kMaxDecimalCount + 1> kPowersOfTen = {1,   1e1, 1e2, 1e3, 1e4, 1e5,
                                                                                   1e6, 1e7, 1e8, 1e9, 1e10};

template <typename Value>
Value LoadValue(std::span<const char> values, size_t index) {
    Value value{};
    std::memcpy(&value, values.data() + (index * sizeof(value)), sizeof(value));
    return value;
}

/// Replaces each `Value` of `values`, in order, with the equally large result of `convert`.
template <typename Value, typename Function>
void ConvertValues(std::span<char> values, Function convert) {
    for (size_t index = 0; index < values.size() / sizeof(Value); ++index) {
        const auto result = convert(LoadValue<Value>(values, index));
        static_assert(sizeof(result) == sizeof(Value));
        std::memcpy(values.data() + (index * sizeof(Value)), &result, sizeof(Value));
    }
}

/// Returns 0 if the product is NaN or too large to be exact.
int64_t ScaleToInteger(double value, double factor) {
    constexpr double kMaxExactInteger = 0x1p52;
    const double product = value * factor;
    return std::abs(product) < kMaxExactInteger ? static_cast<int64_t>(product + std::copysign(0.5, product)) : 0;
}

double ScaleToDouble(int64_t integer, double factor) { return static_cast<double>(integer) / factor; }

/// Returns the smallest number of decimals with which every double keeps its bits.
std::optional<uint8_t> FindDecimalCount(std::span<const char> values) {
    const auto keeps_all_values = [&](double factor) {
        for (size_t index = 0; index < values.size() / sizeof(double); ++index) {
            const double result = ScaleToDouble(ScaleToInteger(LoadValue<double>(values, index), factor), factor);
            if (std::bit_cast<uint64_t>(result) != LoadValue<uint64_t>(values, index)) {
                return false;
            }
        }
        return true;
    };
    const auto* factor = std::ranges::find_if(kPowersOfTen, keeps_all_values);
    return factor == kPowersOfTen.end() ? std::nullopt : std::optional<uint8_t>(factor - kPowersOfTen.begin());
}

size_t CountSignificantBytes(uint64_t value) { return (std::bit_width(value) + 7) / 8; }

template <typename Word>
std::optional<ValueTransform> TransformIntegers(std::span<char> values) {
    using Integer = std::make_signed_t<Word>;
    auto minimum = LoadValue<Integer>(values, 0);
    auto maximum = minimum;
    size_t descent_count = 0;
    for (size_t index = 1; index < values.size() / sizeof(Word); ++index) {
        const auto value = LoadValue<Integer>(values, index);
        descent_count += value < LoadValue<Integer>(values, index - 1) ? 1 : 0;
        minimum = std::min(minimum, value);
        maximum = std::max(maximum, value);
    }
    const auto base = static_cast<Word>(minimum);
    const auto limit = static_cast<Word>(maximum);
    if (descent_count == 0 && minimum < maximum) {
        ConvertValues<Word>(values,
                            [previous = base](Word value) mutable { return value - std::exchange(previous, value); });
        return ValueTransform{.base = base, .is_delta = true};
    }
    if (CountSignificantBytes(limit - base) < CountSignificantBytes(limit ^ base)) {
        ConvertValues<Word>(values, [base](Word value) { return value - base; });
        return ValueTransform{.base = base};
    }
    return std::nullopt;
}

template <typename Word>
void RestoreIntegers(ValueTransform& transform, std::span<char> values) {
    const auto base = static_cast<Word>(transform.base);
    if (!transform.is_delta) {
        ConvertValues<Word>(values, [base](Word offset) { return base + offset; });
    } else if (!values.empty()) {
        ConvertValues<Word>(values, [sum = base](Word difference) mutable { return sum += difference; });
        transform.base = LoadValue<Word>(values.last(sizeof(Word)), 0);
    }
}

}  // namespace

std::optional<ValueTransform> TransformValues(std::span<char> values, size_t width, bool is_double) {
    if (!is_double) {
        return width == sizeof(uint32_t) ? TransformIntegers<uint32_t>(values) : TransformIntegers<uint64_t>(values);
    }
    const auto decimal_count = FindDecimalCount(values);
    if (!decimal_count) {
        return std::nullopt;
    }
    ConvertValues<double>(
        values, [factor = kPowersOfTen[*decimal_count]](double value) { return ScaleToInteger(value, factor); });
    auto transform = TransformIntegers<uint64_t>(values).value_or(ValueTransform());
    transform.decimal_count = decimal_count;
    return transform;
}

void RestoreValues(ValueTransform& transform, std::span<char> values, size_t width) {
    if (width == sizeof(uint32_t)) {
        RestoreIntegers<uint32_t>(transform, values);
        return;
    }
    RestoreIntegers<uint64_t>(transform, values);
    if (transform.decimal_count) {
        const double factor = kPowersOfTen[*transform.decimal_count];
        ConvertValues<int64_t>(values, [factor](int64_t integer) { return ScaleToDouble(integer, factor); });
    }
}

}  // namespace splitplan
