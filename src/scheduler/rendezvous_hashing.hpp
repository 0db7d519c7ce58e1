// Ranks the workers for a row group, equally on every coordinator.
#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

namespace splitplan {

uint64_t ComputeRendezvousScore(uint64_t placement_hash, uint64_t worker_hash);

using WorkerChoices = std::array<size_t, 3>;

/// Returns, for each of `placement_hashes`, the indexes of the workers with the highest scores, in descending order.
/// Pads with index 0.
std::vector<WorkerChoices> RankWorkers(std::span<const uint64_t> placement_hashes,
                                       std::span<const uint64_t> worker_hashes);

}  // namespace splitplan
