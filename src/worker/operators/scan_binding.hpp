// Replaces a stage plan's LogicalRemoteScan with the worker's selective scan.
#pragma once

#include <duckdb/planner/logical_operator.hpp>

#include "plan/pass_runner.hpp"
#include "worker/operators/scan_task.hpp"

namespace splitplan {

/// Clears each field `use_NAME` for which `runner` has NAME disabled.
ScanOptions GetScanOptions(const PassRunner& runner);

/// Returns an equivalent plan in which the scan, and the filters, joins and aggregates that can be fused into it, are
/// executable once, on one thread. The caller replaces the LogicalInput leaves that remain.
duckdb::unique_ptr<duckdb::LogicalOperator> BindScan(duckdb::ClientContext& context,
                                                     duckdb::unique_ptr<duckdb::LogicalOperator> plan, ScanTask& task);

}  // namespace splitplan
