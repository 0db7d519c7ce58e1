// The column by which a DELETE, UPDATE or MERGE identifies the rows that it changes.
#pragma once

#include "worker/operators/row_group_cursor.hpp"

namespace splitplan {

/// Returns the row ids of `row_group`; see kRowIdColumnId. They depend on the snapshot, so no cache holds them.
std::shared_ptr<const EncodedColumn> EncodeRowIds(const RequestedRowGroup& row_group);

}  // namespace splitplan
