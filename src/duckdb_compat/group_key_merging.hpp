// Rewrites a parsed statement whose GROUP BY names one select item by both its position and its alias.
#pragma once

#include <duckdb/main/client_context.hpp>
#include <duckdb/parser/sql_statement.hpp>

namespace splitplan {

/// Returns true if the exception that is being handled is a RepeatedGroupKeyError.
bool IsHandlingRepeatedGroupKey();

/// Replaces each such position by the alias, and returns true if `statement` has changed. Must precede a rebind.
///
/// Only the binder knows whether a name is an alias or a column. So the keys come from the RepeatedGroupKeyError that
/// is being handled, or else from binding a copy of `statement`, if its text has such a pair. The SQL of a local view
/// or a macro is out of reach, so the rebind fails for it with the same error.
bool MergeRepeatedGroupKeys(duckdb::ClientContext& context, duckdb::SQLStatement& statement);

}  // namespace splitplan
