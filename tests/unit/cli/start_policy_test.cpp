#include "cli/catalog_member/start_policy.hpp"

#include <gtest/gtest.h>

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

State CreateRunningState(State::Phase phase) {
    State state;
    state.set_phase(phase);
    return state;
}

TEST(StartPolicyTest, HigherTermPrecedesLongerLog) {
    EXPECT_EQ(ChooseMemberToStart(
                  {CreateWaitingState("a", 3, 10), CreateWaitingState("b", 2, 50), CreateWaitingState("c", 3, 9)}),
              "a");
}

TEST(StartPolicyTest, LastMemberWaitsWhileMajorityElects) {
    EXPECT_EQ(ChooseMemberToStart(
                  {CreateRunningState(State::VOTER), CreateRunningState(State::VOTER), CreateWaitingState("c", 3, 9)}),
              std::nullopt);
}

TEST(StartPolicyTest, LearnerDoesNotCountTowardMajority) {
    EXPECT_EQ(ChooseMemberToStart({CreateRunningState(State::VOTER), CreateRunningState(State::LEARNER),
                                   CreateWaitingState("c", 3, 9)}),
              "c");
}

TEST(StartPolicyTest, EmptyDiskStartsOnlyNewCatalog) {
    std::vector states{CreateWaitingState("a", 0, 0), CreateWaitingState("b", 0, 0), CreateWaitingState("c", 0, 0)};
    EXPECT_EQ(ChooseMemberToStart(states), "c");
    states.back() = CreateRunningState(State::VOTER);
    EXPECT_EQ(ChooseMemberToStart(states), std::nullopt);
}

}  // namespace
}  // namespace splitplan
