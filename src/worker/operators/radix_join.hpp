// The worker's operator for equi-joins that are not fused into a scan. See journal/radix-join.md.
#pragma once

#include <atomic>
#include <filesystem>
#include <map>

#include "plan/plan_builder.hpp"

namespace splitplan {

/// The totals of the radix joins of one task.
struct JoinUsage {
    uint64_t memory_bytes = 0;
    std::atomic<uint64_t> disk_bytes = 0;  ///< A signal handler reads it.
};

struct JoinResources {
    std::function<void()> yield_cpu;
    uint64_t memory_limit_bytes = 0;  ///< For all joins of the task.
    const std::filesystem::path& spill_directory;
    JoinUsage& usage;
};

/// Replaces the equi-joins of `plan` whose keys are equal exactly if their bytes are, and whose right child supplies no
/// nested column. The replacement holds only the right child's rows. If those of all joins exceed the memory limit,
/// it writes both children to disk and joins one partition at a time. It runs on one thread.
/// `row_counts` is by input_id, and can omit inputs.
void AddRadixJoins(OperatorPointer& plan, const std::map<uint32_t, uint64_t>& row_counts,
                   const JoinResources& resources);

}  // namespace splitplan
