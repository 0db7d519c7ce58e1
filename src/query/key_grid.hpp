// Maps the join keys of an upload's rows to the recipients whose row groups can hold those keys.
#pragma once

#include <duckdb/common/types/data_chunk.hpp>

#include <array>
#include <span>

#include "proto/plan.pb.h"
#include "scheduler/split_placement.hpp"

namespace splitplan {

/// Divides the ranges of the two most selective keys into equal cells, each with the set of recipients that have a row
/// group in it. A set can have further members, but lacks none. Immutable.
class KeyGrid {
public:
    /// Bit i stands for recipient i.
    using RecipientSet = uint64_t;
    static constexpr size_t kMaxRecipientCount = 64;

    /// `row_groups` is by recipient. `input` has join_keys and the columns `types`, and `table` is the scanned one.
    KeyGrid(const proto::TableSchema& table, const proto::StageInput& input,
            const duckdb::vector<duckdb::LogicalType>& types,
            std::span<const std::vector<RowGroupReference>> row_groups);

    /// Returns the mean number of recipients of a key that is uniformly distributed over the row groups' ranges.
    [[nodiscard]] double EstimateCopyCount() const;
    /// Fills `recipients` for the flat `rows` of the upload. A row with a NULL key can have any set.
    void FindRecipients(duckdb::DataChunk& rows, std::span<RecipientSet> recipients) const;

private:
    /// Cell 0 has the keys below `minimum`, and the last cell those above the inner cells.
    struct Axis {
        [[nodiscard]] uint32_t FindCell(int64_t key) const {
            const uint64_t offset = static_cast<uint64_t>(key) - static_cast<uint64_t>(minimum);
            return key < minimum ? 0 : 1 + std::min<uint64_t>(offset >> shift, inner_cell_count);
        }
        [[nodiscard]] uint32_t CountCells() const { return inner_cell_count + 2; }

        uint32_t column_index = 0;
        int64_t minimum = 0;
        uint32_t shift = 0;
        uint32_t inner_cell_count = 1;
    };

    std::array<Axis, 2> axes_;
    std::vector<RecipientSet> cells_;  ///< The second axis varies fastest.
};

}  // namespace splitplan
