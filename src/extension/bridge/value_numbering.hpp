// Replaces the values of opaque columns with numbers while the rows are produced, so that no row holds a copy.
#pragma once

#include "extension/bridge/value_store.hpp"
#include "placement/remote_fragment.hpp"
#include "scan/string_table.hpp"

namespace splitplan {

/// Numbers the values of one id space consecutively, in the order in which threads supply them. Identical values share
/// a number, except nested ones without binary equality, and those of a column that is only carried and has very many.
/// Thread-safe.
class ValueNumbering {
public:
    /// The numbers that one thread can assign without a lock.
    struct ThreadCache {
        StringTable keys;
        std::vector<int32_t> numbers;
        bool is_bypassed = false;  ///< Nearly all values of the last chunk were new, so lookups would only miss.
    };

    /// `column` is any column of the id space.
    explicit ValueNumbering(const UploadColumn& column);

    /// Flattens `values` and writes their numbers to the flat vector `numbers`. The number of NULL is NULL.
    void AssignNumbers(duckdb::Vector& values, uint64_t row_count, ThreadCache& cache, duckdb::Vector& numbers);

    // These require that no call of AssignNumbers is running.
    [[nodiscard]] uint64_t GetNumberCount() const { return number_count_; }
    [[nodiscard]] const std::vector<int32_t>& GetConstantNumbers() const { return constant_numbers_; }
    [[nodiscard]] const std::shared_ptr<ValueStore>& GetValues() const { return values_; }
    [[nodiscard]] bool IsRanked() const { return exposure_ == ColumnExposure::kRanked; }

private:
    struct UncachedValue {
        std::string_view key;
        uint32_t hash = 0;
        uint32_t row = 0;
    };

    /// Returns the number of values that were new.
    uint64_t NumberUncachedValues(duckdb::Vector& values, std::span<const UncachedValue> uncached_values,
                                  int32_t* numbers);

    ColumnExposure exposure_;
    std::shared_ptr<ValueStore> values_;
    std::vector<int32_t> constant_numbers_;
    std::atomic<bool> is_deduplicating_;  ///< Once false, it stays false.
    std::mutex mutex_;
    StringTable keys_;  ///< The number of an entry is that of its value.
    int32_t number_count_ = 0;
};

}  // namespace splitplan
