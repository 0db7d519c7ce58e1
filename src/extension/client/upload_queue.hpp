// Orders a session's large uploads. Sent concurrently, they would share the uplink and all complete late.
#pragma once

#include <condition_variable>
#include <functional>
#include <list>
#include <mutex>
#include <set>
#include <string>

namespace splitplan {

/// Thread-safe.
class UploadQueue {
public:
    using Digests = std::set<std::string>;

    /// One query's position in the queue, which it leaves on destruction.
    class Ticket {
    public:
        Ticket(UploadQueue& queue, Digests digests);
        Ticket(const Ticket&) = delete;
        Ticket& operator=(const Ticket&) = delete;
        ~Ticket();

        [[nodiscard]] bool IsFirst() const;
        /// Waits until the ticket is first or has nothing to send. Returns the digests that no other ticket has sent
        /// meanwhile. Throws duckdb::InterruptException.
        Digests WaitForTurn(const std::function<bool()>& is_interrupted);
        /// Removes this ticket's digests from every ticket.
        void MarkSent();

    private:
        UploadQueue& queue_;
        std::list<Digests>::iterator position_;
    };

private:
    std::mutex mutex_;
    std::condition_variable condition_;
    std::list<Digests> unsent_digests_;  ///< For each ticket, in order of arrival.
};

}  // namespace splitplan
