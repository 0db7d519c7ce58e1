// Finds the ENUM labels on which the result of a remote plan can depend.
#pragma once

#include <span>

#include "placement/label_masking.hpp"

namespace splitplan {

/// An expression that computes on all labels of `type`, such as enum_range or the cast of a remote string.
struct LabelReader {
    std::string name;  ///< That of the function, or CAST.
    duckdb::LogicalType type;
};

std::vector<LabelReader> ListLabelReaders(duckdb::LogicalOperator& plan);

/// Joins their distinct descriptions, such as "all 3 labels of ENUM('low', ...) for CAST".
std::string DescribeLabelReaders(const std::vector<LabelReader>& readers, std::string_view separator);

bool ContainsEnum(const duckdb::LogicalType& type);

/// Returns true for the UNNEST that transposes the one aggregate row of SUMMARIZE, if its constant list of type names
/// holds the labels of an ENUM.
bool IsEnumSummary(const duckdb::LogicalOperator& node);

/// The result is valid as long as `enum_type`.
std::span<const duckdb::string_t> GetLabels(const duckdb::LogicalType& enum_type);

/// Returns the encoded batches of an input.
using BatchLookup = std::function<std::span<const std::string>(uint32_t input_id)>;

/// Returns the strings that `plan` can convert from or to an ENUM: those of its constants and uploaded rows, and all
/// labels that ListLabelReaders reports.
LabelSet CollectRequiredLabels(duckdb::LogicalOperator& plan, const BatchLookup& get_batches);

}  // namespace splitplan
