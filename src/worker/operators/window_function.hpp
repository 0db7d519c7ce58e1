// Evaluates one window function over sorted rows in memory.
#pragma once

#include <duckdb/planner/expression/bound_window_expression.hpp>

#include <optional>

#include "worker/operators/row_sorter.hpp"

namespace splitplan {

/// A call whose result follows from row numbers or from prefix sums.
struct WindowCall {
    enum class Kind : uint8_t {
        kRowNumber,
        kRank,
        kDenseRank,
        kNtile,
        kFirstValue,
        kLastValue,
        kCount,
        kSum,
        kAverage,
        kPercentRank,
        kCumulativeShare
    };
    struct Bound {
        bool includes_peers = false;
        int64_t row_offset = 0;
    };

    Kind kind = Kind::kRowNumber;
    Bound first_row;
    Bound last_row;
    int64_t tile_count = 0;
    const duckdb::Expression* argument = nullptr;
    size_t partition_key_count = 0;
    size_t key_count = 0;  ///< Of PARTITION BY and ORDER BY.
};

/// Returns nullopt if DuckDB must evaluate `expression`. `lag` and `lead` become the first value of a frame of one row.
std::optional<WindowCall> MatchWindowCall(duckdb::ClientContext& context,
                                          const duckdb::BoundWindowExpression& expression);

/// Not thread-safe.
class WindowFunction {
public:
    /// `order` must be sorted by at least the keys of `call`. `arguments` is nullptr if the call has no argument.
    WindowFunction(const WindowCall& call, const SortedRows& order, ColumnBuffer* arguments,
                   const BuildScheduler& scheduler);

    /// Writes the results of the next `row_count` sorted rows. `output` must be flat and have no NULLs.
    void EvaluateRows(size_t row_count, duckdb::Vector& output);

private:
    /// Indexes into the sorted rows, without `end`.
    struct Range {
        int64_t begin = 0;
        int64_t end = 0;
    };

    void ComputePrefixSums(const BuildScheduler& scheduler);
    /// Returns the rows from the current one that have its first `key_count` keys.
    [[nodiscard]] Range FindEqualRows(size_t key_count) const;
    /// Returns a range within the sorted rows, whose `end` is at least its `begin`.
    [[nodiscard]] Range GetFrame() const;
    [[nodiscard]] int64_t GetTile() const;
    /// Makes each of the next rows the current one, and stores the value of `compute()`.
    template <typename Result, typename Function>
    void VisitRows(size_t row_count, Result* results, const Function& compute);

    const WindowCall& call_;
    const SortedRows& order_;
    ColumnBuffer* arguments_;
    std::vector<uint32_t> prefix_counts_;
    std::vector<__int128_t> prefix_sums_;
    // The current row.
    int64_t index_ = 0;
    Range partition_;
    Range peers_;
    int64_t dense_rank_ = 0;
};

}  // namespace splitplan
