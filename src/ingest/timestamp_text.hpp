// Rewrites dates and timestamps as ISO 8601 text, so that one set of exactness tests covers every format.
#pragma once

#include <optional>

#include "ingest/ingest_session.hpp"

namespace splitplan {

/// Returns a regular expression that gives each number of `format` its full width if no separator divides it from
/// another, or nullopt if there is no such number. With %m%d%y, strptime reads "10126" as 2006-10-12.
std::optional<std::string> BuildFieldWidthPattern(std::string_view format);

/// Registers format_iso_timestamp(text, format). Its result keeps every nanosecond, the UTC offset and the zone name
/// that the strptime `format` finds in `text`. It is empty if `text` does not fit, or has a year of under four digits.
void RegisterTimestampTextFunction(IngestSession& session);

}  // namespace splitplan
