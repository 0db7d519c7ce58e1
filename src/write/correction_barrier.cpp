#include "write/correction_barrier.hpp"

#include <format>
#include <thread>

namespace splitplan {
namespace {

constexpr std::chrono::seconds kLeaseTtl(10);
constexpr std::chrono::milliseconds kPollInterval(100);

std::string GetKeyPrefix(uint64_t table_id) { return std::format("leaders/merge-{}/", table_id); }

}  // namespace

CorrectionBarrier::CorrectionBarrier(EtcdClient& client, uint64_t table_id) : lease_(client, kLeaseTtl) {
    client.PutValue(GetKeyPrefix(table_id) + std::to_string(lease_.GetId()), "", lease_.GetId());
}

void WaitForCorrectionBarriers(EtcdClient& client, uint64_t table_id, const RewriteClient& rewrites,
                               std::chrono::milliseconds& remaining_time) {
    const auto deadline = std::chrono::steady_clock::now() + remaining_time;
    while (remaining_time.count() > 0 && client.CountKeys(MakePrefixRange(GetKeyPrefix(table_id))) > 0) {
        rewrites.CheckNotCancelled();
        std::this_thread::sleep_for(kPollInterval);
        remaining_time = std::chrono::floor<std::chrono::milliseconds>(deadline - std::chrono::steady_clock::now());
    }
}

}  // namespace splitplan
