#include "deploy/catalog_member/member_supervisor.hpp"

#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <algorithm>
#include <mutex>
#include <thread>

#include "base/digest.hpp"
#include "base/error.hpp"
#include "base/file.hpp"
#include "base/shutdown_signal.hpp"
#include "base/starvation_monitor.hpp"
#include "catalog/restart_ids.hpp"
#include "deploy/catalog_member/etcd_command.hpp"
#include "deploy/catalog_member/member_clients.hpp"
#include "deploy/catalog_member/raft_log.hpp"
#include "deploy/catalog_member/start_policy.hpp"
#include "proto/catalog_member.grpc.pb.h"
#include "rpc/authentication.hpp"
#include "rpc/server.hpp"
#include "rpc/status.hpp"

namespace splitplan {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;
using State = proto::CatalogMemberState;

constexpr auto kStepInterval = 30ms;
constexpr auto kJoinStagger = 50ms;
constexpr auto kVoterStepInterval = 100ms;
/// Time for a leader to transfer its leadership. etcd has synced every acknowledged write, so SIGKILL is safe.
constexpr auto kEtcdStopTimeout = 500ms;
/// The time that a running majority has to form a quorum. It doubles with each exchange of a member.
constexpr std::chrono::seconds kMinElectionTimeout{4};
constexpr std::chrono::seconds kMaxElectionTimeout{32};
/// The first member of a new catalog forms a quorum by itself within this time.
constexpr auto kLostDiskStartDelay = 2s;
constexpr auto kMaxLogSummaryAge = 1s;
constexpr size_t kRestartIdBytes = 8;

const proto::CatalogMember& FindOwnMember(const proto::CatalogMemberConfig& config) {
    const auto member = std::ranges::find(config.members(), config.name(), &proto::CatalogMember::name);
    if (member == config.members().end()) {
        throw Error(ErrorCode::kInvalidArgument, "name \"{}\" is not in `members`; list every member", config.name());
    }
    return *member;
}

class MemberSupervisor final : public proto::CatalogMemberService::Service {
public:
    explicit MemberSupervisor(const proto::CatalogMemberConfig& config)
        : config_(config),
          member_(FindOwnMember(config)),
          etcd_directory_(std::filesystem::path(config.data_directory()) / "etcd"),
          learner_marker_path_(etcd_directory_ / "learner"),
          channels_(config.security()) {
        SetPhase(State::WAITING);
    }

    grpc::Status GetMemberState(grpc::ServerContext* context, const proto::GetMemberStateRequest* request,
                                State* response) override {
        return HandleCall([&] {
            AuthenticateNode(*context, config_.security());
            const std::scoped_lock lock(mutex_);
            if (request->reads_log() && state_.phase() != State::WAITING &&
                Clock::now() - log_read_time_ > kMaxLogSummaryAge) {
                try {
                    ReadLog();
                } catch (const std::exception& exception) {  // etcd can delete a file meanwhile.
                    throw Error(ErrorCode::kUnavailable, "{}", exception.what());
                }
            }
            *response = state_;
            response->set_scheduling_delay_microseconds(starvation_monitor_.GetSchedulingDelay().count());
        });
    }

    grpc::Status StopMember(grpc::ServerContext* context, const proto::StopMemberRequest* request,
                            proto::StopMemberResponse* /*response*/) override {
        return HandleCall([&] {
            AuthenticateNode(*context, config_.security());
            requested_start_order_ = request->start_order();
        });
    }

    void RunUntilShutdown() {
        std::string previous_reason;
        do {
            try {
                RunStep();
            } catch (const Error& error) {
                if (!error.IsRetryable()) {
                    throw;
                }
                if (std::exchange(previous_reason, error.GetMessage()) != error.GetMessage()) {
                    spdlog::info("waiting: {}", error.GetMessage());
                }
            }
        } while (!WaitForShutdownSignal(state_.phase() == State::VOTER ? kVoterStepInterval : kStepInterval));
    }

private:
    void RunStep() {
        if (etcd_ && !etcd_->IsRunning()) {
            spdlog::warn("etcd exited");
            has_etcd_exited_ = true;
            StopEtcd(max_start_order_ + 1);
        }
        if (const uint64_t start_order = requested_start_order_.exchange(0); start_order > 0 && etcd_) {
            spdlog::warn("stopping etcd, which has formed no quorum, so that another member can start");
            StopEtcd(start_order);
        }
        if (state_.phase() == State::VOTER) {
            TransferLeadershipIfStarved();
            return;
        }
        const auto quorum = FindQuorum();
        if (quorum) {
            election_deadline_.reset();
            election_timeout_ = kMinElectionTimeout;
            const std::scoped_lock lock(mutex_);
            state_.set_start_order(0);
        }
        if (quorum && etcd_) {
            PromoteLearner(*quorum);
        } else if (quorum) {
            JoinAsLearner(*quorum);
        } else if (!etcd_) {
            StartWithoutQuorum();
        }
    }

    /// Every query waits for the leader. One that is starved of CPU still sends heartbeats, so no election replaces it.
    void TransferLeadershipIfStarved() {
        if (!starvation_monitor_.IsStarved() || !IsLeader(channels_, member_.client_address())) {
            return;
        }
        candidate_index_ = (candidate_index_ + 1) % config_.members_size();
        if (config_.members(candidate_index_).name() == member_.name()) {
            candidate_index_ = (candidate_index_ + 1) % config_.members_size();
        }
        const proto::CatalogMember& candidate = config_.members(candidate_index_);
        const State state = FetchMemberState(channels_, candidate.supervisor_address());
        const std::chrono::microseconds delay(state.scheduling_delay_microseconds());
        if (state.phase() != State::VOTER || !state.has_scheduling_delay_microseconds() ||
            !starvation_monitor_.IsStarved(delay)) {
            return;
        }
        const QuorumClient quorum(channels_, member_.client_address());
        if (const auto member = quorum.FindMember(candidate.peer_url())) {
            spdlog::warn("transferring the leadership to {}: scheduling_delay={}us here and {}us there",
                         candidate.name(), starvation_monitor_.GetSchedulingDelay().count(), delay.count());
            quorum.TransferLeadership(member->id());
        }
    }

    std::optional<QuorumClient> FindQuorum() {
        for (const auto& member : config_.members()) {
            try {
                if (member.name() != member_.name()) {
                    return QuorumClient(channels_, member.client_address());
                }
            } catch (const Error& error) {
                spdlog::debug("member {} has no quorum: {}", member.name(), error.what());
            }
        }
        return std::nullopt;
    }

    void JoinAsLearner(const QuorumClient& quorum) {
        // Raft silently drops a membership change while another is pending, which costs the caller a timeout.
        const auto member_index = std::ranges::find(config_.members(), member_.name(), &proto::CatalogMember::name) -
                                  config_.members().begin();
        std::this_thread::sleep_for(member_index * kJoinStagger);
        if (const auto previous_member = quorum.FindMember(member_.peer_url())) {
            // No coordinator may have verified that restart yet.
            restart_id_ = ParseRestartId(previous_member->name());
            quorum.RemoveMember(previous_member->id());
        }
        const auto response = quorum.AddLearner(member_.peer_url());
        // A quorum without this member has committed that change, so it holds every earlier write too.
        std::vector<std::string> peers;
        for (const auto& peer : response.members()) {
            if (peer.id() != response.member().id()) {
                peers.push_back(std::format("{:x}={}", peer.id(), peer.peer_urls(0)));
            }
        }
        StartFromEmptyDirectory(peers);
    }

    void StartFromEmptyDirectory(const std::vector<std::string>& peers) {
        MoveDataAside();
        CreatePrivateDirectory(etcd_directory_);
        WriteFileAtomically(learner_marker_path_, "");
        StartEtcd(peers);
    }

    /// Takes this member's id from the member list of the running one, which can need its vote for a quorum. etcd
    /// exits unless its arguments match that list, from which a third member can have been removed.
    void StartWithoutLog(const std::vector<State>& states) {
        first_choice_time_ = first_choice_time_.value_or(Clock::now());
        if (Clock::now() - *first_choice_time_ < kLostDiskStartDelay) {
            return;
        }
        omits_waiting_members_ = !omits_waiting_members_;
        std::vector<std::string> peers;
        for (size_t index = 0; const auto& member : config_.members()) {
            const bool is_omitted = states[index++].phase() == State::WAITING && omits_waiting_members_;
            if (member.name() != member_.name() && !is_omitted) {
                peers.push_back(std::format("{}={}", member.name(), member.peer_url()));
            }
        }
        StartFromEmptyDirectory(peers);
    }

    void MoveDataAside() const {
        const std::filesystem::path previous_directory = etcd_directory_.string() + ".previous";
        if (state_.last_index() > 0) {
            std::filesystem::remove_all(previous_directory);
            std::filesystem::rename(etcd_directory_, previous_directory);
        }
        std::filesystem::remove_all(etcd_directory_);
    }

    void PromoteLearner(const QuorumClient& quorum) {
        const auto member = quorum.FindMember(member_.peer_url());
        if (!member) {
            return;  // etcd exits once it learns of its removal.
        }
        if (member->is_learner()) {
            quorum.PromoteLearner(member->id());
        }
        std::filesystem::remove(learner_marker_path_);
        File(etcd_directory_, O_RDONLY).Sync();
        SetPhase(State::VOTER);
    }

    void StartWithoutQuorum() {
        std::vector<State> states;
        for (const auto& member : config_.members()) {
            try {
                states.push_back(FetchMemberLog(channels_, member.supervisor_address()));
                max_start_order_ = std::max(max_start_order_, states.back().start_order());
            } catch (const Error& error) {
                election_deadline_.reset();
                throw Error(error.GetCode(), "there is no quorum, and the log of member {} cannot be compared: {}",
                            member.name(), error.GetMessage());
            }
        }
        ReplaceMemberAfterTimeout(states);
        if (ChooseMemberToStart(states) != member_.name()) {
            throw Error(ErrorCode::kUnavailable, "the members with more advanced logs have not formed a quorum");
        }
        restart_id_ = GenerateRandomId(kRestartIdBytes);
        // A removed member exits at each start, but a voter that has not learned of that commit can need its vote.
        const bool is_removed =
            has_etcd_exited_ && ReadLogSummary(etcd_directory_).role == LoggedRole::kRemoved &&
            std::ranges::any_of(states, [](const State& state) {
                return state.phase() == State::VOTER && state.last_index() > 0 && !state.is_non_voter();
            });
        if (is_removed || (state_.last_index() == 0 && std::ranges::any_of(states, &State::last_index))) {
            StartWithoutLog(states);
            return;
        }
        if (state_.last_index() == 0) {
            MoveDataAside();
        }
        StartEtcd({});
    }

    void ReplaceMemberAfterTimeout(const std::vector<State>& states) {
        const auto name = ChooseMemberToStop(states);
        if (!name) {
            election_deadline_.reset();
        } else if (!election_deadline_) {
            election_deadline_ = Clock::now() + election_timeout_;
        } else if (Clock::now() > *election_deadline_ && !FindQuorum()) {
            const auto member = std::ranges::find(config_.members(), *name, &proto::CatalogMember::name);
            election_deadline_.reset();
            election_timeout_ = std::min(2 * election_timeout_, kMaxElectionTimeout);
            splitplan::StopMember(channels_, member->supervisor_address(), max_start_order_ + 1);
        }
    }

    void StartEtcd(const std::vector<std::string>& joined_peers) {
        proto::CatalogMember member = member_;
        member.set_name(FormatEtcdMemberName(member_.name(), restart_id_));
        requested_start_order_ = 0;
        has_etcd_exited_ = false;
        if (const auto socket_path = FindClientSocketPath(member)) {
            std::filesystem::remove(*socket_path);  // A killed etcd leaves it.
        }
        etcd_.emplace(CreateEtcdCommand(member, config_.security(), etcd_directory_, joined_peers), kEtcdStopTimeout);
        SetPhase(std::filesystem::exists(learner_marker_path_) ? State::LEARNER : State::VOTER);
    }

    void StopEtcd(uint64_t start_order) {
        etcd_.reset();
        max_start_order_ = std::max(max_start_order_, start_order);
        {
            const std::scoped_lock lock(mutex_);
            state_.set_start_order(start_order);
        }
        SetPhase(State::WAITING);
    }

    void SetPhase(State::Phase phase) {
        const std::scoped_lock lock(mutex_);
        state_.set_name(member_.name());
        state_.set_phase(phase);
        if (phase == State::WAITING) {
            ReadLog();
            spdlog::info("phase=WAITING last_term={} last_index={} is_non_voter={}", state_.last_term(),
                         state_.last_index(), state_.is_non_voter());
        } else {
            log_read_time_ = {};
            spdlog::info("phase={}", State::Phase_Name(phase));
        }
    }

    /// The caller holds `mutex_`.
    void ReadLog() {
        const LogSummary log = ReadLogSummary(etcd_directory_);
        state_.set_last_term(log.last_position.term);
        state_.set_last_index(log.last_position.index);
        // A crash can leave the marker after the promotion, or lose the promotion's commit after the marker's removal.
        state_.set_is_non_voter(log.role == LoggedRole::kUnknown ? std::filesystem::exists(learner_marker_path_)
                                                                 : log.role != LoggedRole::kVoter);
        log_read_time_ = Clock::now();
    }

    const proto::CatalogMemberConfig& config_;
    const proto::CatalogMember& member_;
    std::filesystem::path etcd_directory_;
    /// Exists from the start of a join until the promotion.
    std::filesystem::path learner_marker_path_;
    ChannelPool channels_;
    std::optional<ChildProcess> etcd_;
    StarvationMonitor starvation_monitor_;
    int candidate_index_ = 0;  ///< Of the member that was last considered as the next leader.
    std::string restart_id_;
    uint64_t max_start_order_ = 0;                     ///< Of any member.
    std::atomic<uint64_t> requested_start_order_ = 0;  ///< Of a StopMember call that the main thread has not handled.
    std::optional<Clock::time_point> election_deadline_;
    std::chrono::seconds election_timeout_ = kMinElectionTimeout;
    std::optional<Clock::time_point> first_choice_time_;  ///< Of this member for a start with an empty disk.
    bool has_etcd_exited_ = false;                        ///< By itself, since its last start.
    bool omits_waiting_members_ = true;
    std::mutex mutex_;
    /// The main thread reads it without `mutex_`. Other threads write only the log's fields, and only while etcd runs.
    State state_;
    Clock::time_point log_read_time_;
};

}  // namespace

void RunCatalogMember(const proto::CatalogMemberConfig& config) {
    umask(S_IRWXG | S_IRWXO);  // Only the owner can connect to etcd's Unix sockets.
    CreatePrivateDirectory(config.data_directory());
    MemberSupervisor supervisor(config);
    // Binding the address also excludes a second supervisor of the same member.
    const auto server =
        StartInternalServer(FindOwnMember(config).supervisor_address(), config.security(), {&supervisor});
    supervisor.RunUntilShutdown();
    server->Shutdown(std::chrono::system_clock::now());
}

}  // namespace splitplan
