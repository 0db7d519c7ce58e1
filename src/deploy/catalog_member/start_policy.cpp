#include "deploy/catalog_member/start_policy.hpp"

#include <algorithm>
#include <ranges>
#include <tuple>

namespace splitplan {
namespace {

using State = proto::CatalogMemberState;

bool IsRunning(const State& state) { return state.phase() != State::WAITING; }

bool IsMajorityRunning(const std::vector<State>& states) {
    return std::ranges::count_if(states, IsRunning) > std::ssize(states) / 2;
}

bool HasAnyLog(const std::vector<State>& states) { return std::ranges::any_of(states, &State::last_index); }

/// A member that is no voter cannot be elected, and its log has counted toward no acknowledgement.
auto GetLogRank(const State& state) {
    return std::tuple(state.last_index() > 0 && !state.is_non_voter(), state.last_term(), state.last_index());
}

}  // namespace

std::optional<std::string> ChooseMemberToStart(const std::vector<State>& states) {
    if (IsMajorityRunning(states)) {
        return std::nullopt;
    }
    const auto best_rank = std::ranges::max(states | std::views::transform(GetLogRank));
    const auto has_best_log = [&](const State& state) { return GetLogRank(state) == best_rank; };
    const bool is_best_log_running =
        std::ranges::any_of(states, [&](const State& state) { return IsRunning(state) && has_best_log(state); });
    auto candidates = states | std::views::filter([&](const State& state) {
                          return !IsRunning(state) && (is_best_log_running ? HasAnyLog(states) : has_best_log(state));
                      });
    const auto candidate = std::ranges::max_element(candidates, {}, [](const State& state) {
        return std::tuple(UINT64_MAX - state.start_order(), GetLogRank(state), state.name());
    });
    return candidate == candidates.end() ? std::nullopt : std::optional(candidate->name());
}

std::optional<std::string> ChooseMemberToStop(const std::vector<State>& states) {
    if (!IsMajorityRunning(states) || std::ranges::all_of(states, IsRunning) || !HasAnyLog(states)) {
        return std::nullopt;
    }
    // Of two equal logs, that of the member that was stopped less recently goes, so every pair is tried.
    auto running_states = states | std::views::filter(IsRunning);
    return std::ranges::min_element(
               running_states, {},
               [](const State& state) { return std::tuple(GetLogRank(state), state.start_order(), state.name()); })
        ->name();
}

}  // namespace splitplan
