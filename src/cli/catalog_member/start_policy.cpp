#include "cli/catalog_member/start_policy.hpp"

#include <algorithm>
#include <tuple>

namespace splitplan {

std::optional<std::string> ChooseMemberToStart(const std::vector<proto::CatalogMemberState>& states) {
    using State = proto::CatalogMemberState;
    if (std::ranges::count(states, State::VOTER, &State::phase) > std::ssize(states) / 2) {
        return std::nullopt;
    }
    const State& candidate = *std::ranges::max_element(states, {}, [](const State& state) {
        return std::tuple(state.phase() == State::WAITING, state.last_term(), state.last_index(), state.name());
    });
    const bool are_all_waiting = std::ranges::count(states, State::WAITING, &State::phase) == std::ssize(states);
    if (candidate.phase() != State::WAITING || (candidate.last_index() == 0 && !are_all_waiting)) {
        return std::nullopt;
    }
    return candidate.name();
}

}  // namespace splitplan
