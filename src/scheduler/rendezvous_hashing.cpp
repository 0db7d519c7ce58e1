#include "scheduler/rendezvous_hashing.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "scheduler/rendezvous_hashing.cpp"
#include <hwy/foreach_target.h>  // Must precede highway.h.
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace splitplan::HWY_NAMESPACE {
namespace {

namespace simd = hwy::HWY_NAMESPACE;

constexpr simd::CappedTag<uint64_t, 8> kLanes;
using Lanes = simd::Vec<decltype(kLanes)>;

// The SplitMix64 finalizer. Every coordinator must compute the same score, which rules out a per-process seed.
HWY_INLINE Lanes ComputeScores(Lanes placement_hashes, uint64_t worker_hash) {
    Lanes scores = simd::Xor(placement_hashes, simd::Set(kLanes, worker_hash));
    scores = simd::Mul(simd::Xor(scores, simd::ShiftRight<30>(scores)), simd::Set(kLanes, 0xbf58476d1ce4e5b9ULL));
    scores = simd::Mul(simd::Xor(scores, simd::ShiftRight<27>(scores)), simd::Set(kLanes, 0x94d049bb133111ebULL));
    return simd::Xor(scores, simd::ShiftRight<31>(scores));
}

uint64_t ComputeRendezvousScore(uint64_t placement_hash, uint64_t worker_hash) {
    return simd::GetLane(ComputeScores(simd::Set(kLanes, placement_hash), worker_hash));
}

/// Each lane ranks the workers for one placement hash, without branches.
std::vector<WorkerChoices> RankWorkers(std::span<const uint64_t> placement_hashes,
                                       std::span<const uint64_t> worker_hashes) {
    const size_t lane_count = simd::Lanes(kLanes);
    std::vector<WorkerChoices> choices(placement_hashes.size() + lane_count);
    for (size_t first = 0; first < placement_hashes.size(); first += lane_count) {
        const Lanes hashes = simd::LoadN(kLanes, &placement_hashes[first], placement_hashes.size() - first);
        Lanes first_scores = simd::Zero(kLanes);
        Lanes second_scores = first_scores;
        Lanes third_scores = first_scores;
        Lanes first_indexes = first_scores;
        Lanes second_indexes = first_scores;
        Lanes third_indexes = first_scores;
        for (size_t worker_index = 0; worker_index < worker_hashes.size(); ++worker_index) {
            const Lanes scores = ComputeScores(hashes, worker_hashes[worker_index]);
            const Lanes indexes = simd::Set(kLanes, worker_index);
            const auto beats_first = simd::Gt(scores, first_scores);
            const auto beats_second = simd::Gt(scores, second_scores);
            const auto beats_third = simd::Gt(scores, third_scores);
            using simd::IfThenElse;
            third_scores = IfThenElse(beats_second, second_scores, IfThenElse(beats_third, scores, third_scores));
            third_indexes = IfThenElse(beats_second, second_indexes, IfThenElse(beats_third, indexes, third_indexes));
            second_scores = IfThenElse(beats_first, first_scores, IfThenElse(beats_second, scores, second_scores));
            second_indexes = IfThenElse(beats_first, first_indexes, IfThenElse(beats_second, indexes, second_indexes));
            first_scores = IfThenElse(beats_first, scores, first_scores);
            first_indexes = IfThenElse(beats_first, indexes, first_indexes);
        }
        simd::StoreInterleaved3(first_indexes, second_indexes, third_indexes, kLanes, choices[first].data());
    }
    choices.resize(placement_hashes.size());
    return choices;
}

}  // namespace
}  // namespace splitplan::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace splitplan {

HWY_EXPORT(ComputeRendezvousScore);
uint64_t ComputeRendezvousScore(uint64_t placement_hash, uint64_t worker_hash) {
    return HWY_DYNAMIC_DISPATCH(ComputeRendezvousScore)(placement_hash, worker_hash);
}

HWY_EXPORT(RankWorkers);
std::vector<WorkerChoices> RankWorkers(std::span<const uint64_t> placement_hashes,
                                       std::span<const uint64_t> worker_hashes) {
    return HWY_DYNAMIC_DISPATCH(RankWorkers)(placement_hashes, worker_hashes);
}

}  // namespace splitplan
#endif
