// Finds the uploads of which a scan task needs only the rows with the keys of its own row groups.
#pragma once

#include "plan/plan_builder.hpp"
#include "proto/plan.pb.h"

namespace splitplan::staging {

/// Sets StageInput.join_keys for the uploads of `stage`, whose plan is `plan`. An upload has them if the stage reads it
/// once, in a join that discards its unmatched rows and compares its integer, date or timestamp columns with the
/// scan's.
void DeriveUploadJoinKeys(duckdb::LogicalOperator& plan, proto::Stage& stage);

}  // namespace splitplan::staging
