#include "ingest/csv/column_profile.hpp"

#include <absl/strings/match.h>
#include <absl/strings/strip.h>
#include <utf8proc_wrapper.hpp>

#include <bit>

namespace splitplan {
namespace {

bool IsSubsetOf(uint32_t kinds, uint32_t allowed_kinds) { return (kinds & ~allowed_kinds) == 0; }

/// The code NO and a mixture of spellings are text.
bool HasBooleanKinds(uint32_t kinds) {
    return kinds == kTrueOrFalse || kinds == kYesOrNo || kinds == (kYesOrNo | kUpperCaseNo) ||
           IsSubsetOf(kinds, kLetterT | kLetterF | kUpperCaseLetter) ||
           IsSubsetOf(kinds, kLetterT | kLetterF | kLowerCaseLetter);
}

}  // namespace

void ColumnProfile::AddValue(std::string_view text, uint64_t line_number, const CsvNotation& notation,
                             std::string_view name) {
    constexpr size_t kMaxExampleBytes = 100;
    const uint32_t old_formats = date_formats_;
    uint32_t kinds = ClassifyValue(text, notation, date_formats_);
    if (kinds == kOtherText && TrimSpaces(absl::StripPrefix(text, "\uFEFF")) == name) {
        kinds = kRepeatedName;
    } else if ((kinds & kFormattedDate) != 0 && old_formats != 0 && date_formats_ == 0) {
        kinds |= kInvalidDate;  // It becomes the example.
    }
    text_count_ += kinds == kOtherText ? 1 : 0;
    if (!IsSubsetOf(kinds, kinds_)) {
        std::string example(text.substr(0, kMaxExampleBytes));
        duckdb::Utf8Proc::MakeValid(example.data(), example.size());
        examples_.push_back({.kinds = kinds, .line_number = line_number, .text = std::move(example)});
        kinds_ |= kinds;
    }
}

void ColumnProfile::AddBatch(const CsvRowReader& rows, size_t column_index, const CsvNotation& notation,
                             std::string_view name) {
    constexpr uint32_t kMaxTextCount = 4;  // One decides the reading. The values after it only improve the example.
    const uint32_t shortcut_kinds = notation.HasDateFormat() ? 0 : kSmallInteger | kStandardDate;
    std::string_view previous_text;
    for (size_t row_index = 0; row_index < rows.GetRowCount() && text_count_ < kMaxTextCount; ++row_index) {
        const CsvField& field = rows.GetField(row_index, column_index);
        const std::string_view text = field.GetText();
        int64_t number = 0;
        duckdb::date_t date{};
        if (((kinds_ & shortcut_kinds & kSmallInteger) != 0 && TryParseDigits(text, number)) ||
            ((kinds_ & shortcut_kinds & kStandardDate) != 0 && TryParseIsoDate(text, date)) || notation.IsNull(field) ||
            (text_count_ == 0 && !text.empty() && text == previous_text)) {
            continue;
        }
        AddValue(text, rows.GetLineNumber(row_index), notation, name);
        previous_text = text;
    }
}

void ColumnProfile::AddProfile(const ColumnProfile& other, uint64_t line_offset, size_t file_index) {
    for (const ValueExample& example : other.examples_) {
        if (!IsSubsetOf(example.kinds, kinds_)) {
            examples_.push_back(example);
            examples_.back().line_number += line_offset;
            examples_.back().file_index = file_index;
            kinds_ |= example.kinds;
        }
    }
    date_formats_ &= other.date_formats_;
}

ColumnReading ColumnProfile::MakeReading(duckdb::LogicalType type, Ambiguity ambiguity, uint32_t example_kinds) const {
    const auto example =
        std::ranges::find_if(examples_, [&](const ValueExample& value) { return (value.kinds & example_kinds) != 0; });
    return {.type = std::move(type),
            .ambiguity = ambiguity,
            .example = example == examples_.end() ? ValueExample() : *example};
}

ColumnReading ColumnProfile::ChooseNumberReading(uint32_t kinds) const {
    using enum duckdb::LogicalTypeId;
    if ((kinds & kIdentifier) != 0 || ((kinds & kCodeOrNumber) != 0 && (kinds & kFraction) == 0) ||
        kinds == kGroupedDigits) {
        return MakeReading(VARCHAR, Ambiguity::kNone, kIdentifier | kCodeOrNumber);
    }
    if ((kinds & kDecoratedNumber) != 0) {
        return MakeReading(DOUBLE, Ambiguity::kSymbols, kDecoratedNumber);
    }
    if ((kinds & (kSeparatedNumber | kGroupedDigits)) != 0) {
        return MakeReading(DOUBLE, Ambiguity::kSeparators, kSeparatedNumber | kGroupedDigits);
    }
    if (IsSubsetOf(kinds, kIntegerKinds)) {
        return {.type = (kinds & kHugeInteger) != 0 ? duckdb::LogicalType::DECIMAL(duckdb::DecimalType::MaxWidth(), 0)
                                                    : BIGINT};
    }
    if ((kinds & (kLargeInteger | kHugeInteger)) != 0) {
        return MakeReading(DOUBLE, Ambiguity::kPrecision, kLargeInteger | kHugeInteger);
    }
    return {.type = DOUBLE};
}

ColumnReading ColumnProfile::ChooseDateReading(uint32_t kinds) const {
    using enum duckdb::LogicalTypeId;
    if (IsSubsetOf(kinds, kStandardDateKinds)) {
        if ((kinds & kZonedTimestamp) != 0) {
            return (kinds & kNanosecondTimestamp) != 0
                       ? MakeReading(TIMESTAMP_TZ, Ambiguity::kPrecision, kNanosecondTimestamp)
                       : ColumnReading{.type = TIMESTAMP_TZ};
        }
        if ((kinds & kNanosecondTimestamp) != 0) {
            return {.type = TIMESTAMP_NS};
        }
        return {.type = kinds == kStandardDate ? DATE : TIMESTAMP};
    }
    const auto type = (kinds & (kFormattedTime | (kStandardDateKinds & ~kStandardDate))) != 0 ? TIMESTAMP : DATE;
    if (kinds == kShortDate && date_formats_ == 0) {
        return {};  // Codes such as 10-20-30.
    }
    if ((kinds & (kInvalidDate | kStandardDateKinds)) != 0 || date_formats_ == 0) {
        return MakeReading(type, Ambiguity::kDateFormat,
                           (kinds & kInvalidDate) != 0 ? kInvalidDate : kFormattedDate | kShortDate);
    }
    // "May" fits both %b and %B.
    const bool is_ambiguous =
        std::popcount(date_formats_) > 1 && absl::StrContains(GetDateFormats()[std::countr_zero(date_formats_)], "%m");
    auto reading = MakeReading(type, is_ambiguous ? Ambiguity::kDateOrder : Ambiguity::kNone, kDateKinds);
    reading.date_formats = date_formats_;
    return reading;
}

ColumnReading ColumnProfile::ChooseReading() const {
    using enum duckdb::LogicalTypeId;
    if (kinds_ == 0) {
        return {.type = SQLNULL};
    }
    const uint32_t kinds = kinds_ & ~(kBlankValue | kMissingMarker | kRepeatedName);
    if (kinds == 0) {
        return {};
    }
    ColumnReading reading;
    if (IsSubsetOf(kinds, kNumberKinds)) {
        reading = ChooseNumberReading(kinds);
    } else if (IsSubsetOf(kinds, kDateKinds | kInfinity)) {
        reading = ChooseDateReading(kinds & ~kInfinity);
    } else if (kinds == kTimeOfDay) {
        reading.type = TIME;
    } else if (HasBooleanKinds(kinds) && (kinds_ & kMissingMarker) == 0) {
        reading.type = BOOLEAN;
    } else if ((kinds & (kNumberKinds | kDateKinds)) != 0) {
        return MakeReading(VARCHAR, Ambiguity::kNone,
                           kinds & ~((kinds & kNumberKinds) != 0 ? kNumberKinds : kDateKinds));
    }
    if (reading.type.id() != VARCHAR && (kinds_ & kRepeatedName) != 0) {
        return MakeReading(reading.type, Ambiguity::kRepeatedHeader, kRepeatedName);
    }
    if (reading.type.id() != VARCHAR && (kinds_ & kMissingMarker) != 0) {
        return MakeReading(reading.type, Ambiguity::kMissingValue, kMissingMarker);
    }
    return reading;
}

std::vector<ColumnReading> ChooseCommonReadings(const std::vector<const ColumnProfile*>& profiles) {
    using enum duckdb::LogicalTypeId;
    ColumnProfile merged_profile;
    std::vector<ColumnReading> readings;
    duckdb::LogicalType date_type = SQLNULL;
    for (const ColumnProfile* profile : profiles) {
        ColumnProfile file_profile;
        if (profile != nullptr) {
            file_profile.AddProfile(*profile, 0, readings.size());
            merged_profile.AddProfile(*profile, 0, readings.size());
        }
        const auto& type = readings.emplace_back(file_profile.ChooseReading()).type;
        const bool is_date = type.id() == SQLNULL || (type.IsTemporal() && type.id() != TIME);
        date_type = is_date ? duckdb::LogicalType::ForceMaxLogicalType(date_type, type) : VARCHAR;
        if (date_type.id() != VARCHAR && (merged_profile.GetKinds() & kZonedTimestamp) != 0) {
            date_type = TIMESTAMP_TZ;
        }
    }
    const ColumnReading merged_reading = merged_profile.ChooseReading();
    for (ColumnReading& reading : readings) {
        if (date_type.id() == VARCHAR || merged_reading.ambiguity == Ambiguity::kPrecision) {
            reading = merged_reading;
        } else {
            reading.type = date_type;
        }
    }
    return readings;
}

}  // namespace splitplan
