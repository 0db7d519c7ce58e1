// Reuses the encoded form of a local input, so that a repeated query neither scans nor encodes an unchanged file.
#pragma once

#include "extension/bridge/input_key.hpp"
#include "extension/bridge/local_input.hpp"

namespace splitplan {

/// Finds and stores the encoded output of one group of plans: in the memory of the DuckDB instance and, if it is large,
/// in the directory of the file cache. It must not outlive the physical plan.
class InputCacheSlot {
public:
    InputCacheSlot(InputKey key, std::filesystem::path directory)
        : key_(std::move(key)), directory_(std::move(directory)) {}

    /// Returns the slot of each of a fragment's `inputs`, or nullptr if it is not cacheable. The inputs that share id
    /// spaces share a slot.
    static std::vector<std::shared_ptr<InputCacheSlot>> CreateSlots(duckdb::ClientContext& context,
                                                                    std::span<const InputPlan> inputs);

    /// Returns nullptr on a miss. Must precede the scans.
    std::shared_ptr<const InputGroup> FindInputs(duckdb::ClientContext& context);
    /// Requires that the scans have ended.
    void StoreInputs(duckdb::ClientContext& context, const InputGroup& group) const;
    /// Returns true if both slots have the same plans on the same files.
    [[nodiscard]] bool IsEquivalent(const InputCacheSlot& other) const;

private:
    /// The name is a digest of everything that determines the encoding. Returns nullopt unless the scanned rows are
    /// known to come from one version of each CSV file.
    [[nodiscard]] std::optional<std::filesystem::path> ComputeEntryPath() const;

    InputKey key_;
    std::filesystem::path directory_;
};

}  // namespace splitplan
