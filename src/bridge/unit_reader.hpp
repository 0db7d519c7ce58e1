// Reads and verifies the content of output units, whether inline or retained by workers.
#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "bridge/batch_stream.hpp"

namespace splitplan {

/// Yields the batches of a list of units in order, with one call per run of units on the same worker.
/// The calls for small runs overlap.
/// A unit's last batch is returned only after the unit's size and checksum are verified. Not thread-safe.
class UnitReader {
public:
    /// Returns batch `batch_index` of a unit that this process retains.
    using LocalBatchReader = std::function<std::string(const proto::Unit& unit, uint64_t batch_index)>;

    /// `request` names the query, the user and the units.
    UnitReader(ChannelPool& channels, proto::FetchBatchesRequest request, std::stop_token stop_token);

    /// Reads the units of `local_address` through `read_local_batch` instead of the network.
    void SetLocalReader(std::string local_address, LocalBatchReader read_local_batch);

    /// Returns nullopt at the end. Throws CANCELLED or UNIT_LOST; the reader cannot continue afterwards.
    std::optional<std::string> ReadBatch();

    /// Returns true if the next ReadBatch can wait for the network.
    [[nodiscard]] bool IsNextBatchRemote() const;

    /// After UNIT_LOST, returns the unit that failed and the unread units of the same worker.
    [[nodiscard]] std::vector<proto::Unit> ListLostUnits() const;

private:
    struct Stream {
        std::unique_ptr<BatchStreamReader> reader;
        int end_unit_index = 0;
        uint64_t byte_count = 0;
    };

    [[nodiscard]] bool IsRemote(const proto::Unit& unit) const;
    std::string ReadVerifiedBatch(const proto::Unit& unit);
    std::string ReadUnverifiedBatch(const proto::Unit& unit);
    /// Opens the stream of the current unit if necessary, and those of the following units up to a limit.
    void OpenStreams();
    /// Opens the stream for the run of units that starts at `unrequested_unit_index_`, and advances that index.
    void OpenNextStream();

    ChannelPool& channels_;
    proto::FetchBatchesRequest request_;
    std::stop_token stop_token_;
    std::string local_address_;
    LocalBatchReader read_local_batch_;

    int unit_index_ = 0;
    int batch_index_ = 0;
    proto::Unit received_;  ///< Size and checksum of the current unit's batches so far.
    std::deque<Stream> streams_;
    int unrequested_unit_index_ = 0;
};

}  // namespace splitplan
