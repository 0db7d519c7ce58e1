// Bounds the memory of a worker's decoded inputs and their indexes.
#pragma once

#include <condition_variable>
#include <list>
#include <span>

#include "scan/input_relation.hpp"

namespace splitplan {

/// Only running tasks hold a relation. The others are kept, in LRU order, in the memory that those leave, and are
/// decoded again after an eviction. Thread-safe.
class InputRelationPool {
public:
    /// The relation of one input. It must outlive the results of AcquireRelations, and the pool must outlive it.
    class Entry {
    public:
        explicit Entry(InputRelationPool& pool) : pool_(pool) {}
        Entry(const Entry&) = delete;
        Entry& operator=(const Entry&) = delete;
        ~Entry();

    private:
        friend class InputRelationPool;

        void AddUser(uint64_t estimated_bytes);  ///< The caller holds the pool's `mutex_`.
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

    struct Request {
        Entry* entry = nullptr;
        uint64_t estimated_bytes = 0;
        std::function<std::unique_ptr<InputRelation>(const BuildScheduler& scheduler)> decode;
    };

    /// A task's use of the pool. It must not outlive `scheduler`.
    class Holder {
    public:
        explicit Holder(const BuildScheduler& scheduler) : scheduler_(scheduler) {}
        Holder(const Holder&) = delete;
        Holder& operator=(const Holder&) = delete;
        ~Holder();

        /// Returns the relations of `requests`, whose entries share a pool. Waits until the memory for all of them is
        /// free and holds none meanwhile, so no deadlock can occur. A relation is nullptr if it exceeds the capacity
        /// that the preceding ones leave, or if the wait times out. Only the first call waits: a task that runs again
        /// can hold operator memory, for which the holders of other relations can be waiting.
        std::vector<std::shared_ptr<const InputRelation>> AcquireRelations(std::span<const Request> requests);

    private:
        /// Returns the requests that it has added a user for.
        std::vector<bool> WaitForMemory(InputRelationPool& pool, std::span<const Request> requests);

        const BuildScheduler& scheduler_;
        bool has_waited_ = false;
        InputRelationPool* pool_ = nullptr;  ///< Set while `scheduler_` is in its `large_holders_`.
    };

    explicit InputRelationPool(uint64_t capacity_bytes) : capacity_bytes_(capacity_bytes) {}

    [[nodiscard]] uint64_t GetCapacityBytes() const { return capacity_bytes_; }

private:
    using EvictedRelations = std::vector<std::unique_ptr<LazyValue<InputRelation>>>;

    /// Returns the requests that it has added a user for, or nullopt if `must_fit` and other tasks still hold too much
    /// memory after `timeout`.
    std::optional<std::vector<bool>> TryAddUsers(std::span<const Request> requests, bool must_fit,
                                                 std::chrono::nanoseconds timeout);
    /// Gives one time slice to each task that holds a large relation in turn.
    void PromoteNextHolder();
    [[nodiscard]] bool IsLarge(uint64_t byte_count) const;

    // The caller of these methods holds `mutex_`.
    /// Returns whether each request fits beside the preceding ones, and beside other tasks if `counts_other_tasks`.
    [[nodiscard]] std::vector<bool> SelectRequests(std::span<const Request> requests, bool counts_other_tasks) const;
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
    std::list<const BuildScheduler*> large_holders_;
};

}  // namespace splitplan
