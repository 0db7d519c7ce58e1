#include "deploy/catalog_member/start_policy.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <set>

namespace splitplan {
namespace {

using State = proto::CatalogMemberState;

State CreateWaitingState(const std::string& name, uint64_t last_term, uint64_t last_index) {
    State state;
    state.set_name(name);
    state.set_last_term(last_term);
    state.set_last_index(last_index);
    return state;
}

State CreateRunningState(const std::string& name, uint64_t last_term, uint64_t last_index) {
    State state = CreateWaitingState(name, last_term, last_index);
    state.set_phase(State::VOTER);
    return state;
}

TEST(StartPolicyTest, HigherTermPrecedesLongerLog) {
    EXPECT_EQ(ChooseMemberToStart(
                  {CreateWaitingState("a", 3, 10), CreateWaitingState("b", 2, 50), CreateWaitingState("c", 3, 9)}),
              "a");
}

TEST(StartPolicyTest, LastMemberWaitsWhileMajorityElects) {
    std::vector states{CreateRunningState("a", 3, 10), CreateRunningState("b", 3, 9), CreateWaitingState("c", 3, 9)};
    EXPECT_EQ(ChooseMemberToStart(states), std::nullopt);
    states[1].set_phase(State::LEARNER);  // It can have been promoted.
    EXPECT_EQ(ChooseMemberToStart(states), std::nullopt);
}

TEST(StartPolicyTest, WaitingMemberReplacesLearner) {
    std::vector states{CreateRunningState("a", 3, 9), CreateRunningState("b", 3, 10), CreateWaitingState("c", 3, 9)};
    states[1].set_is_non_voter(true);
    EXPECT_EQ(ChooseMemberToStop(states), "b");
    states[1].set_phase(State::WAITING);
    EXPECT_EQ(ChooseMemberToStop(states), std::nullopt);
    EXPECT_EQ(ChooseMemberToStart(states), "c");
}

TEST(StartPolicyTest, MostAdvancedLogStartsWhateverItsStartOrder) {
    std::vector states{CreateRunningState("a", 3, 8), CreateWaitingState("b", 3, 10), CreateWaitingState("c", 3, 9)};
    states[1].set_start_order(5);
    EXPECT_EQ(ChooseMemberToStart(states), "b");
}

TEST(StartPolicyTest, ExchangesTryEveryPairThatHasTheMostAdvancedLog) {
    for (const uint64_t first_index : {9, 10}) {
        std::vector states{CreateWaitingState("a", 3, first_index), CreateWaitingState("b", 3, 9),
                           CreateWaitingState("c", 3, 9)};
        std::set<std::string> waiting_names;
        for (uint64_t start_order = 1; start_order < 8; ++start_order) {
            while (const auto name = ChooseMemberToStart(states)) {
                std::ranges::find(states, *name, &State::name)->set_phase(State::VOTER);
            }
            ASSERT_EQ(std::ranges::count(states, State::WAITING, &State::phase), 1);
            waiting_names.insert(std::ranges::find(states, State::WAITING, &State::phase)->name());
            State& stopped = *std::ranges::find(states, ChooseMemberToStop(states).value_or(""), &State::name);
            stopped.set_phase(State::WAITING);
            stopped.set_start_order(start_order);
        }
        EXPECT_EQ(waiting_names.size(), first_index == 9 ? 3 : 2);
        EXPECT_EQ(waiting_names.contains("a"), first_index == 9);
    }
}

TEST(StartPolicyTest, EmptyDiskVotesOnlyForTheMostAdvancedLog) {
    std::vector states{CreateWaitingState("a", 3, 10), CreateWaitingState("b", 0, 0), CreateRunningState("c", 3, 9)};
    states[0].set_start_order(1);
    EXPECT_EQ(ChooseMemberToStart(states), "a");
    states[0].set_phase(State::VOTER);
    EXPECT_EQ(ChooseMemberToStart(states), std::nullopt);
    EXPECT_EQ(ChooseMemberToStop(states), "c");
    states[2].set_phase(State::WAITING);
    states[2].set_start_order(2);
    EXPECT_EQ(ChooseMemberToStart(states), "b");
}

TEST(StartPolicyTest, EmptyDiskStartsOnlyNewCatalog) {
    std::vector states{CreateWaitingState("a", 0, 0), CreateWaitingState("b", 0, 0), CreateWaitingState("c", 0, 0)};
    EXPECT_EQ(ChooseMemberToStart(states), "c");
    states.back() = CreateRunningState("c", 0, 0);
    EXPECT_EQ(ChooseMemberToStart(states), std::nullopt);
}

}  // namespace
}  // namespace splitplan
