// Describes the aggregate and window calls whose result is the first argument of one row, or depends only on its NULLs.
#pragma once

#include "plan/plan_builder.hpp"

namespace splitplan {

enum class ValueSelection : uint8_t {
    kNone,        ///< It computes on the argument, or is no such call.
    kCount,       ///< It counts the arguments that are not NULL.
    kExtreme,     ///< It selects the smallest or the largest.
    kNonNullRow,  ///< It selects among the rows in which the argument is not NULL.
    kAnyRow,      ///< It selects a row whatever its argument is.
};

ValueSelection ClassifySelection(const duckdb::Expression& call);

/// `call` is an aggregate or a window expression.
ExpressionList& GetArguments(duckdb::Expression& call);
bool IsDistinctCall(const duckdb::Expression& call);

/// Binds `call`, which ClassifySelection accepts, to the overload for the new types of its arguments.
void RebindCall(duckdb::ClientContext& context, duckdb::Expression& call);

}  // namespace splitplan
