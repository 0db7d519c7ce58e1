#include "scan/range_index.hpp"

#include <duckdb/common/radix.hpp>
#include <duckdb/function/create_sort_key.hpp>

#include <algorithm>
#include <set>

#include "scan/preemptible_sort.hpp"

namespace splitplan {
namespace {

using enum duckdb::ExpressionType;

/// Converts between the orders of signed and unsigned integers.
constexpr uint64_t kSignBit = uint64_t{1} << 63;

duckdb::Vector MakeSortKeys(duckdb::Vector& values, size_t count) {
    values.Flatten(count);
    if (values.GetType().InternalType() == duckdb::PhysicalType::VARCHAR) {
        return duckdb::Vector(values);
    }
    duckdb::Vector keys(duckdb::LogicalTypeId::BLOB);
    duckdb::CreateSortKeyHelpers::CreateSortKey(
        values, count, {duckdb::OrderType::ASCENDING, duckdb::OrderByNullType::NULLS_LAST}, keys);
    keys.Flatten(count);
    return keys;
}

std::string_view GetSortKey(duckdb::Vector& keys, size_t index) {
    if (duckdb::FlatVector::IsNull(keys, index)) {
        return {};
    }
    const duckdb::string_t& key = duckdb::FlatVector::GetData<duckdb::string_t>(keys)[index];
    return {key.GetData(), key.GetSize()};
}

template <typename Function>
void VisitVectors(const EncodedColumn& column, const BuildScheduler& scheduler, const Function& visit) {
    const ColumnList columns{column.shared_from_this()};
    duckdb::DataChunk chunk;
    chunk.Initialize(duckdb::Allocator::DefaultAllocator(), {column.GetType()});
    for (size_t first_row = 0; first_row < column.GetRowCount(); first_row += kVectorSize) {
        scheduler.yield_cpu();
        ReadColumns(columns, first_row, std::min(kVectorSize, column.GetRowCount() - first_row), chunk);
        visit(chunk.data[0], chunk.size());
    }
}

/// Returns the number of `codes` that are at most `limit`, without a branch on their values.
size_t CountCodesUpTo(std::span<const int64_t> codes, int64_t limit) {
    size_t first = 0;
    for (size_t count = codes.size(); count > 1; count -= count / 2) {
        first += codes[first + (count / 2)] <= limit ? count / 2 : 0;
    }
    return first + (!codes.empty() && codes[first] <= limit ? 1 : 0);
}

}  // namespace

void RangeIndex::Coder::EncodeValues(duckdb::Vector& values, size_t count, IntegerVector& codes) const {
    const duckdb::LogicalType& type = values.GetType();
    if (IsWordType(type)) {
        TryWidenVector(values, count, codes);
    } else {
        duckdb::Vector keys = MakeSortKeys(values, count);
        codes.has_null_flags = true;
        for (size_t index = 0; index < count; ++index) {
            const auto position = std::ranges::lower_bound(sort_keys, GetSortKey(keys, index), std::less<>());
            const bool is_found = position != sort_keys.end() && *position == GetSortKey(keys, index);
            codes.values[index] = (2 * (position - sort_keys.begin())) + (is_found ? 1 : 0);
            codes.null_flags[index] = duckdb::FlatVector::IsNull(values, index) ? 1 : 0;
        }
    }
    const std::span integers(codes.values.data(), count);
    const auto convert = [&](const auto& to_unsigned) {
        std::ranges::transform(integers, integers.begin(),
                               [&](int64_t bits) { return static_cast<int64_t>(to_unsigned(bits) ^ kSignBit); });
    };
    if (type.InternalType() == duckdb::PhysicalType::DOUBLE) {
        convert([](int64_t bits) { return duckdb::Radix::EncodeDouble(std::bit_cast<double>(bits)); });
    } else if (type.InternalType() == duckdb::PhysicalType::FLOAT) {
        convert(
            [](int64_t bits) { return duckdb::Radix::EncodeDouble(std::bit_cast<float>(static_cast<int32_t>(bits))); });
    } else if (type.InternalType() == duckdb::PhysicalType::UINT64) {
        convert([](int64_t bits) { return static_cast<uint64_t>(bits); });
    }
    if (is_reversed) {
        std::ranges::transform(integers, integers.begin(), std::bit_not());
    }
}

RangeIndex::RangeIndex(const ColumnList& columns, const std::vector<RangeBound>& bounds, const KeyRows& groups,
                       const BuildScheduler& scheduler) {
    std::vector<bool> is_matchable(columns[0]->GetRowCount(), true);
    std::vector<std::vector<int64_t>> codes;
    codes.reserve(bounds.size());
    for (const RangeBound& bound : bounds) {
        codes.push_back(EncodeColumn(*columns[bound.column_index], bound.comparison, is_matchable, scheduler));
    }
    offsets_.reserve(groups.offsets.size());
    rows_.reserve(groups.rows.size());
    first_codes_.reserve(codes.empty() ? 0 : groups.rows.size());
    second_codes_.reserve(codes.size() < 2 ? 0 : groups.rows.size());
    offsets_.push_back(0);
    std::vector<hwy::uint128_t> entries;
    const auto append_key = [&](uint32_t key_id) {
        constexpr size_t kMaxScalarSortCount = 64;
        entries.clear();
        for (const uint32_t row : groups.GetRows(key_id)) {
            if (is_matchable[row]) {
                entries.push_back({.lo = row, .hi = codes.empty() ? 0 : codes[0][row] ^ kSignBit});
            }
        }
        if (entries.size() <= kMaxScalarSortCount) {
            std::ranges::sort(entries, std::less<>());
        } else {
            SortDistinctValues(std::span(entries), scheduler);
        }
        for (const hwy::uint128_t& entry : entries) {
            rows_.push_back(entry.lo);
            if (!codes.empty()) {
                first_codes_.push_back(static_cast<int64_t>(entry.hi ^ kSignBit));
            }
            if (codes.size() > 1) {
                AppendSecondCode(codes[1][entry.lo], offsets_.back());
            }
        }
        offsets_.push_back(rows_.size());
    };
    VisitBlocks(groups.offsets.size() - 1, scheduler, [&](size_t first_key_id, size_t count) {
        for (size_t key_id = first_key_id; key_id < first_key_id + count; ++key_id) {
            append_key(key_id);
        }
    });
}

std::vector<int64_t> RangeIndex::EncodeColumn(const EncodedColumn& column, duckdb::ExpressionType comparison,
                                              std::vector<bool>& is_matchable, const BuildScheduler& scheduler) {
    Coder& coder = coders_.emplace_back();
    coder.is_reversed = comparison == COMPARE_LESSTHAN || comparison == COMPARE_LESSTHANOREQUALTO;
    if (!IsWordType(column.GetType())) {
        std::set<std::string> distinct_keys;  // Unlike one sort of all keys, insertions can be preempted.
        VisitVectors(column, scheduler, [&](duckdb::Vector& values, size_t count) {
            duckdb::Vector keys = MakeSortKeys(values, count);
            for (size_t index = 0; index < count; ++index) {
                distinct_keys.emplace(GetSortKey(keys, index));
            }
        });
        while (!distinct_keys.empty()) {
            coder.sort_keys.push_back(std::move(distinct_keys.extract(distinct_keys.begin()).value()));
            sort_key_bytes_ += sizeof(std::string) + coder.sort_keys.back().size();
        }
    }
    const bool is_strict = comparison == COMPARE_LESSTHAN || comparison == COMPARE_GREATERTHAN;
    std::vector<int64_t> codes;
    codes.reserve(column.GetRowCount());
    VisitVectors(column, scheduler, [&](duckdb::Vector& values, size_t count) {
        IntegerVector buffer;
        coder.EncodeValues(values, count, buffer);
        for (size_t index = 0; index < count; ++index) {
            int64_t code = 0;
            if (__builtin_add_overflow(buffer.values[index], is_strict ? 1 : 0, &code) || buffer.IsNull(index)) {
                is_matchable[codes.size()] = false;
            }
            codes.push_back(code);
        }
    });
    return codes;
}

void RangeIndex::AppendSecondCode(int64_t code, size_t begin) {
    const size_t index = second_codes_.size();
    const size_t count = index + 1 - begin;
    SecondCode entry{.value = code,
                     .prefix_minimum = count > 1 ? std::min(code, second_codes_.back().prefix_minimum) : code,
                     .node_minimum = code};
    for (size_t distance = 1; distance < (count & -count); distance *= 2) {
        entry.node_minimum = std::min(entry.node_minimum, second_codes_[index - distance].node_minimum);
    }
    second_codes_.push_back(entry);
}

void RangeIndex::OpenCursors(std::span<const uint32_t> key_ids, std::span<duckdb::Vector* const> values,
                             Cursor* cursors) const {
    for (size_t index = 0; index < key_ids.size(); ++index) {
        const uint32_t key_id = key_ids[index];
        cursors[index] = key_id == kNoMatch ? Cursor() : Cursor{.begin = offsets_[key_id], .end = offsets_[key_id + 1]};
    }
    IntegerVector codes;
    for (size_t bound_index = 0; bound_index < coders_.size(); ++bound_index) {
        coders_[bound_index].EncodeValues(*values[bound_index], key_ids.size(), codes);
        for (size_t index = 0; index < key_ids.size(); ++index) {
            Cursor& cursor = cursors[index];
            if (codes.IsNull(index)) {
                cursor.end = cursor.begin;
            } else if (bound_index == 0) {
                cursor.end =
                    cursor.begin + CountCodesUpTo({first_codes_.data() + cursor.begin, cursor.end - cursor.begin},
                                                  codes.values[index]);
            } else {
                cursor.second_code = codes.values[index];
                SkipMismatches(cursor);
            }
        }
    }
}

uint64_t RangeIndex::GetMemoryBytes() const {
    return std::span(offsets_).size_bytes() + std::span(rows_).size_bytes() + std::span(first_codes_).size_bytes() +
           std::span(second_codes_).size_bytes() + sort_key_bytes_;
}

}  // namespace splitplan
