#include "worker/operators/row_sorter.hpp"

#include <duckdb/common/radix.hpp>
#include <duckdb/common/types/data_chunk.hpp>
#include <duckdb/main/client_context.hpp>

#include <algorithm>
#include <bit>
#include <numeric>

#include "scan/kernels.hpp"
#include "scan/string_table.hpp"

namespace splitplan {
namespace {

using duckdb::PhysicalType;

constexpr uint64_t kSignBit = uint64_t{1} << 63;

/// One unsigned number per row. Rows are ordered by the digits of their keys, lexicographically.
struct Digit {
    std::vector<uint64_t> codes;
    int bit_count = 0;
    uint8_t key_index = 0;
};

/// Replaces the numbers of entries of `strings` by their ranks.
void RankStrings(const StringTable& strings, std::span<uint64_t> codes, const BuildScheduler& scheduler) {
    if (strings.GetEntryCount() == 0) {
        return;
    }
    std::vector<uint32_t> entries(strings.GetEntryCount());
    std::iota(entries.begin(), entries.end(), 0);
    size_t comparison_count = 0;
    std::ranges::sort(entries, [&](uint32_t first, uint32_t second) {
        if (++comparison_count % (8 * kVectorSize) == 0) {
            scheduler.yield_cpu();
        }
        return strings.GetEntry(first) < strings.GetEntry(second);
    });
    std::vector<uint32_t> ranks(entries.size());
    for (uint32_t rank = 0; rank < entries.size(); ++rank) {
        ranks[entries[rank]] = rank;
    }
    std::ranges::transform(codes, codes.begin(), [&](uint64_t entry) { return ranks[entry]; });
}

/// Writes the codes of the rows that are not NULL. Only a 16-byte number has `lower_codes`.
void EncodeValues(duckdb::Vector& values, size_t count, StringTable& strings, uint64_t* codes, uint64_t* lower_codes) {
    const auto& validity = duckdb::FlatVector::Validity(values);
    const auto encode_rows = [&]<typename Value>(const Value* data, const auto& encode, uint64_t* output) {
        for (size_t index = 0; index < count; ++index) {
            output[index] = validity.RowIsValid(index) ? encode(data[index]) : 0;
        }
    };
    const auto encode_integer = [](int64_t value) { return static_cast<uint64_t>(value) ^ kSignBit; };
    const PhysicalType type = values.GetType().InternalType();
    if (type == PhysicalType::VARCHAR) {
        const auto number_string = [&](const duckdb::string_t& string) -> uint64_t {
            const std::string_view bytes(string.GetData(), string.GetSize());
            return strings.InsertEntry(bytes, StringTable::HashBytes(bytes));
        };
        encode_rows(duckdb::FlatVector::GetData<duckdb::string_t>(values), number_string, codes);
    } else if (type == PhysicalType::DOUBLE) {
        encode_rows(duckdb::FlatVector::GetData<double>(values), duckdb::Radix::EncodeDouble, codes);
    } else if (type == PhysicalType::INT128) {
        const auto* numbers = duckdb::FlatVector::GetData<duckdb::hugeint_t>(values);
        encode_rows(numbers, [&](duckdb::hugeint_t number) { return encode_integer(number.upper); }, codes);
        encode_rows(numbers, [](duckdb::hugeint_t number) { return number.lower; }, lower_codes);
    } else {
        IntegerVector integers;
        TryWidenVector(values, count, integers);
        encode_rows(integers.values.data(), encode_integer, codes);
    }
}

/// Subtracts the minimum from the codes, and clears those of NULLs. Returns their maximum.
uint64_t NormalizeCodes(std::span<uint64_t> codes, std::span<const uint8_t> null_flags) {
    uint64_t minimum = UINT64_MAX;
    for (size_t row = 0; row < codes.size(); ++row) {
        minimum = std::min(minimum, codes[row] | -uint64_t{null_flags[row]});
    }
    uint64_t maximum = 0;
    for (size_t row = 0; row < codes.size(); ++row) {
        codes[row] = (codes[row] - minimum) & (uint64_t{null_flags[row]} - 1);
        maximum = std::max(maximum, codes[row]);
    }
    return maximum;
}

/// Appends the digits of `key` that are not constant.
void AppendKeyDigits(const SortKey& key, uint8_t key_index, const BuildScheduler& scheduler,
                     std::vector<Digit>& digits) {
    const size_t row_count = key.values->GetRowCount();
    const bool is_wide = key.values->GetType().InternalType() == PhysicalType::INT128;
    std::vector<uint64_t> codes(row_count);
    std::vector<uint64_t> lower_codes(is_wide ? row_count : 0);
    std::vector<uint8_t> null_flags(row_count);
    StringTable strings;
    duckdb::DataChunk chunk;
    chunk.Initialize(duckdb::Allocator::DefaultAllocator(), {key.values->GetType()});
    VectorArray<uint32_t> rows;
    for (size_t begin = 0; begin < row_count; begin += kVectorSize) {
        scheduler.yield_cpu();
        const size_t count = std::min(kVectorSize, row_count - begin);
        FillSequence(begin, count, rows.data());
        chunk.Reset();
        key.values->GatherRows({rows.data(), count}, chunk.data[0]);
        EncodeValues(chunk.data[0], count, strings, &codes[begin], is_wide ? &lower_codes[begin] : nullptr);
        const auto& validity = duckdb::FlatVector::Validity(chunk.data[0]);
        for (size_t index = 0; !validity.AllValid() && index < count; ++index) {
            null_flags[begin + index] = static_cast<uint8_t>(!validity.RowIsValidUnsafe(index));
        }
    }
    if (std::ranges::count(null_flags, 1) > 0) {
        digits.push_back({.codes = std::vector<uint64_t>(row_count), .bit_count = 1, .key_index = key_index});
        std::ranges::transform(null_flags, digits.back().codes.begin(),
                               [&](uint8_t is_null) { return is_null ^ static_cast<uint8_t>(key.has_nulls_first); });
    }
    if (key.needs_order) {
        RankStrings(strings, codes, scheduler);
    }
    for (std::vector<uint64_t>* part : {&codes, &lower_codes}) {
        if (key.is_descending) {
            std::ranges::transform(*part, part->begin(), std::bit_not());
        }
        if (const int bit_count = std::bit_width(NormalizeCodes(*part, null_flags)); bit_count > 0) {
            digits.push_back({.codes = std::move(*part), .bit_count = bit_count, .key_index = key_index});
        }
    }
}

/// Sorts 64-bit entries that hold a row number below as many leading key bits as fit. Rows that tie are then sorted by
/// the next bits.
class PrefixSorter {
public:
    PrefixSorter(const std::vector<Digit>& digits, uint8_t key_count, size_t row_count, const BuildScheduler& scheduler)
        : scheduler_(scheduler),
          row_bit_count_(std::bit_width(row_count)),
          row_mask_((uint64_t{1} << row_bit_count_) - 1),
          entries_(row_count),
          equal_key_counts_(row_count, key_count) {
        int free_bit_count = 0;
        for (const Digit& digit : digits) {
            for (int remaining_count = digit.bit_count; remaining_count > 0;) {
                if (free_bit_count == 0) {
                    levels_.emplace_back();
                    free_bit_count = 64 - row_bit_count_;
                }
                const int bit_count = std::min(remaining_count, free_bit_count);
                remaining_count -= bit_count;
                free_bit_count -= bit_count;
                const int shift = row_bit_count_ + free_bit_count;
                levels_.back().fields.push_back({.codes = digit.codes.data(),
                                                 .code_shift = remaining_count,
                                                 .mask = (uint64_t{1} << bit_count) - 1,
                                                 .entry_shift = shift});
                std::fill_n(levels_.back().bit_keys.begin() + shift, bit_count, digit.key_index);
            }
        }
    }

    SortedRows SortAllRows() {
        std::iota(entries_.begin(), entries_.end(), 0);
        SortRange(0, entries_.size(), 0);
        equal_key_counts_[0] = 0;
        SortedRows result{.rows = std::vector<uint32_t>(entries_.size()),
                          .equal_key_counts = std::move(equal_key_counts_)};
        std::ranges::transform(entries_, result.rows.begin(), [&](uint64_t entry) { return entry & row_mask_; });
        return result;
    }

private:
    struct Field {
        const uint64_t* codes;
        int code_shift;
        uint64_t mask;
        int entry_shift;
    };
    struct Level {
        std::vector<Field> fields;
        std::array<uint8_t, 64> bit_keys{};  ///< The key index of each bit of an entry.
    };

    void SortRange(size_t begin, size_t end, size_t level_index) {
        if (end - begin <= 1 || level_index == levels_.size()) {
            return;
        }
        const Level& level = levels_[level_index];
        const auto entries = std::span(entries_).subspan(begin, end - begin);
        for (uint64_t& entry : entries) {
            const uint64_t row = entry &= row_mask_;
            for (const Field& field : level.fields) {
                entry |= ((field.codes[row] >> field.code_shift) & field.mask) << field.entry_shift;
            }
        }
        constexpr size_t kMinVectorizedCount = 16;
        if (entries.size() < kMinVectorizedCount) {
            std::ranges::sort(entries);
        } else {
            SortDistinctValues(entries, scheduler_);
        }
        size_t run_begin = begin;
        for (size_t index = begin + 1; index < end; ++index) {
            if (index % kVectorSize == 0) {
                scheduler_.yield_cpu();
            }
            if (const uint64_t different_bits = entries_[index] ^ entries_[index - 1]; different_bits > row_mask_) {
                equal_key_counts_[index] = level.bit_keys[std::bit_width(different_bits) - 1];
                SortRange(std::exchange(run_begin, index), index, level_index + 1);
            }
        }
        SortRange(run_begin, end, level_index + 1);
    }

    const BuildScheduler& scheduler_;
    int row_bit_count_;
    uint64_t row_mask_;
    std::vector<Level> levels_;
    std::vector<uint64_t> entries_;
    std::vector<uint8_t> equal_key_counts_;
};

}  // namespace

bool IsSortableType(duckdb::ClientContext& context, const duckdb::LogicalType& type) {
    if (type.id() != duckdb::LogicalTypeId::VARCHAR) {
        return IsIntegerOrdered(type) || type.InternalType() == PhysicalType::INT128 ||
               type.id() == duckdb::LogicalTypeId::DOUBLE;
    }
    duckdb::Value collation;
    context.TryGetCurrentSetting("default_collation", collation);
    return duckdb::StringType::GetCollation(type).empty() && (collation.IsNull() || collation.ToString().empty());
}

SortedRows SortRows(std::span<const SortKey> keys, const BuildScheduler& scheduler) {
    const size_t row_count = keys[0].values->GetRowCount();
    if (row_count == 0) {
        return {};
    }
    std::vector<Digit> digits;
    for (size_t index = 0; index < keys.size(); ++index) {
        AppendKeyDigits(keys[index], index, scheduler, digits);
    }
    return PrefixSorter(digits, keys.size(), row_count, scheduler).SortAllRows();
}

}  // namespace splitplan
