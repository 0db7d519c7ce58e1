#include "worker/operators/row_ids.hpp"

#include <numeric>

#include "base/error.hpp"
#include "plan/row_changes.hpp"
#include "scan/column_encoder.hpp"

namespace splitplan {

std::shared_ptr<const EncodedColumn> EncodeRowIds(const RequestedRowGroup& row_group) {
    const proto::Segment& segment = *row_group.segment;
    if (segment.segment_id() > INT32_MAX || segment.row_count() > UINT32_MAX) {
        throw Error(ErrorCode::kLimitExceeded,
                    "segment_id={} or its row_count={} is too large for a row id; copy the table with CREATE TABLE AS",
                    segment.segment_id(), segment.row_count());
    }
    const auto row_counts = segment.row_group_row_counts().begin();
    auto row_id = std::accumulate(row_counts, row_counts + row_group.row_group_index,
                                  static_cast<int64_t>(segment.segment_id() << kRowIndexBitCount));
    const int64_t end_id = row_id + row_counts[row_group.row_group_index];
    const duckdb::LogicalType type(duckdb::LogicalTypeId::BIGINT);
    ColumnEncoder encoder(type);
    duckdb::Vector ids(type);
    for (; row_id < end_id; row_id += STANDARD_VECTOR_SIZE) {
        const int64_t row_count = std::min<int64_t>(end_id - row_id, STANDARD_VECTOR_SIZE);
        auto* values = duckdb::FlatVector::GetData<int64_t>(ids);
        std::iota(values, values + row_count, row_id);
        encoder.AppendVector(ids, row_count);
    }
    return std::make_shared<const EncodedColumn>(type, encoder.BuildImage());
}

}  // namespace splitplan
