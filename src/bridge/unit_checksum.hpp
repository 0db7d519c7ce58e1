// The size and checksum that identify the content of an output unit.
#pragma once

#include <string_view>

#include "base/digest.hpp"
#include "proto/task.pb.h"

namespace splitplan {

/// Extends `unit.byte_count` and `unit.checksum` with the unit's next batch.
inline void AddBatchToChecksum(proto::Unit& unit, std::string_view batch) {
    unit.set_byte_count(unit.byte_count() + batch.size());
    unit.set_checksum(ComputeChecksum(batch, unit.checksum()));
}

}  // namespace splitplan
