// Bounds the memory of a worker's decoded inputs and their indexes.
#pragma once

#include <condition_variable>
#include <list>

#include "scan/input_relation.hpp"

namespace splitplan {

/// Only running tasks hold a relation. The others are kept, in LRU order, in the memory that those leave, and are
/// decoded again after an eviction. Thread-safe.
class InputRelationPool {
public:
    using RelationDecoder = std::function<std::unique_ptr<InputRelation>()>;

    /// The relation of one input. It must outlive the results of AcquireRelation, and the pool must outlive it.
    class Entry {
    public:
        explicit Entry(InputRelationPool& pool) : pool_(pool) {}
        Entry(const Entry&) = delete;
        Entry& operator=(const Entry&) = delete;
        ~Entry();

        /// Waits while running tasks hold too much memory to add `estimated_bytes`. Returns nullptr if that exceeds
        /// the capacity or the wait times out.
        std::shared_ptr<const InputRelation> AcquireRelation(uint64_t estimated_bytes, const RelationDecoder& decode,
                                                             const BuildScheduler& scheduler);

    private:
        friend class InputRelationPool;

        bool TryAddUser(uint64_t estimated_bytes, std::chrono::milliseconds timeout);
        void RemoveUser();
        /// Returns true for a large relation that was decoded only once, which suggests that no other query needs it.
        [[nodiscard]] bool IsProbationary() const;

        InputRelationPool& pool_;
        /// Null unless the entry has a user or is in `idle_entries_`.
        std::unique_ptr<LazyValue<InputRelation>> relation_;
        uint64_t byte_count_ = 0;  ///< An estimate until the first user of a decoded relation releases it.
        uint32_t user_count_ = 0;
        uint32_t decode_count_ = 0;
        std::list<Entry*>::iterator idle_position_;
    };

    explicit InputRelationPool(uint64_t capacity_bytes) : capacity_bytes_(capacity_bytes) {}

private:
    using EvictedRelations = std::vector<std::unique_ptr<LazyValue<InputRelation>>>;

    // The caller of these methods holds `mutex_`.
    void RemoveIdleEntry(Entry& entry);
    /// The caller destroys `relations` after it releases `mutex_`.
    void EvictRelations(EvictedRelations& relations);
    /// Keeps the most recent ones. Reusing their memory costs far less than page faults; see journal/key-indexes.md.
    void EvictProbationaryRelations(EvictedRelations& relations);

    uint64_t capacity_bytes_;
    std::mutex mutex_;
    std::condition_variable memory_released_;
    uint64_t used_bytes_ = 0;
    uint64_t idle_bytes_ = 0;
    std::list<Entry*> idle_entries_;  ///< Least recently used first.
};

}  // namespace splitplan
