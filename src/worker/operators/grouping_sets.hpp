// Reduces an aggregate with grouping sets to a plain one, whose keys include the index of a set.
#pragma once

#include <duckdb/execution/operator/aggregate/physical_hash_aggregate.hpp>

#include <functional>

namespace splitplan {

/// Returns false if `aggregate` has one grouping set with all its groups, and no call of GROUPING.
bool HasGroupingSets(const duckdb::PhysicalHashAggregate& aggregate);

/// Returns the types of the chunks that ExpandGroupingSets yields.
duckdb::vector<duckdb::LogicalType> GetExpandedTypes(const duckdb::PhysicalHashAggregate& aggregate);
/// Returns the columns of those chunks that hold the groups, and then that of the set index, if there is one.
duckdb::vector<duckdb::idx_t> GetExpandedKeyColumns(const duckdb::PhysicalHashAggregate& aggregate);

/// Passes `input` to `visit` once per grouping set, with NULL in the other groups and the set's index as a further
/// column. Without grouping sets, it passes `input` unchanged.
void ExpandGroupingSets(const duckdb::PhysicalHashAggregate& aggregate, duckdb::DataChunk& input,
                        const std::function<void(const duckdb::GroupingSet& set, duckdb::DataChunk& rows)>& visit);

/// Writes the results of GROUPING for each row's set to the last columns of `output`.
void WriteGroupingValues(const duckdb::PhysicalHashAggregate& aggregate, const duckdb::Vector& set_indexes,
                         duckdb::DataChunk& output);

}  // namespace splitplan
