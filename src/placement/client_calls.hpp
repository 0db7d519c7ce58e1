// Finds the calls of client-only functions that a table of their results can replace.
#pragma once

#include "placement/column_origins.hpp"

namespace splitplan {

/// A subexpression that calls a client-only function. The client evaluates it once for each distinct list of arguments.
struct ClientCall {
    ExpressionPointer* expression = nullptr;
    bool is_condition = false;
    ExpressionList guards;  ///< The conditions under which it is evaluated, the last one first.
};

/// Returns true if the cluster can group and join values of `type` by their ids, and never merges different ones.
bool IsComparedById(const duckdb::LogicalType& type);

class CallFinder {
public:
    /// Without `includes_remote_columns`, it finds only the calls whose arguments are all local.
    CallFinder(duckdb::ClientContext& context, const ColumnOrigins& origins, bool includes_remote_columns)
        : context_(context), origins_(origins), includes_remote_columns_(includes_remote_columns) {}

    /// A call is a largest expression with a client-only function that reads only local columns. Otherwise it is such a
    /// function, with the enclosing expressions that need no further argument: `f(a) = 1`, but not `f(a) * b`.
    [[nodiscard]] bool IsCall(duckdb::Expression& expression) const;
    /// Both return the first call in evaluation order, so its guards contain no other.
    std::optional<ClientCall> FindCall(ExpressionPointer& expression, bool is_condition) const;
    std::optional<ClientCall> FindCall(duckdb::LogicalOperator& node) const;
    /// Returns true if `expression` has no client-only function outside its calls.
    [[nodiscard]] bool CanRemoveFunctions(const duckdb::Expression& expression) const;

    /// Visits the columns of `call`, or in their place the largest subexpressions on remote columns that the cluster
    /// can compute and that each evaluation of `call` evaluates.
    void VisitArguments(ExpressionPointer& call, const std::function<void(ExpressionPointer&)>& visit) const;
    /// Returns the distinct arguments.
    [[nodiscard]] ExpressionList ListArguments(const duckdb::Expression& call) const;

private:
    [[nodiscard]] bool IsCallOnRemoteColumns(duckdb::Expression& expression) const;

    duckdb::ClientContext& context_;
    const ColumnOrigins& origins_;
    bool includes_remote_columns_;
};

/// Returns the number of innermost calls of client-only functions in `plan`.
size_t CountClientCalls(duckdb::ClientContext& context, duckdb::LogicalOperator& plan);

}  // namespace splitplan
