// Describes a client's plan without any of the client's values or names.
#pragma once

#include <duckdb/planner/logical_operator.hpp>

#include <functional>

#include "proto/history.pb.h"
#include "proto/table.pb.h"

namespace splitplan {

/// A constant that the plan compares with a table's column for equality.
struct ColumnLiteral {
    std::string table_name;
    uint32_t column_id = 0;
    duckdb::Value value;
};

/// A shape whose filters lack their literals.
struct RedactedShape {
    proto::ScanShape shape;
    std::vector<ColumnLiteral> literals;  ///< One for each filter.
};

/// The description is assembled from a fixed vocabulary, the names of functions, and the names of remote tables and
/// columns, so that a construct unknown to it cannot leak. Expressions are written in terms of the leaves' columns, as
/// in `sum((t0.price * t1.c2))`, unless that is too long. The aliases of the operators are `t0`, `t1` and so on.
class RedactedPlan {
public:
    RedactedPlan() = default;
    /// `plan` is a result of DeserializeClientPlan. A large plan is cut off.
    explicit RedactedPlan(duckdb::LogicalOperator& plan);

    /// Writes each constant as `?`, except NULL, date parts, and the literals that `is_public` accepts.
    [[nodiscard]] google::protobuf::RepeatedPtrField<proto::RecordedOperator> BuildOperators(
        const std::function<bool(const ColumnLiteral&)>& is_public) const;

    std::vector<RedactedShape> scan_shapes;

private:
    class Writer;

    google::protobuf::RepeatedPtrField<proto::RecordedOperator> operators_;  ///< With a marker for each literal.
    std::vector<ColumnLiteral> literals_;
};

}  // namespace splitplan
