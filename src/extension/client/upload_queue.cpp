#include "extension/client/upload_queue.hpp"

#include "extension/client/remote_session.hpp"

namespace splitplan {

UploadQueue::Ticket::Ticket(UploadQueue& queue, Digests digests) : queue_(queue) {
    const std::scoped_lock lock(queue_.mutex_);
    position_ = queue_.unsent_digests_.insert(queue_.unsent_digests_.end(), std::move(digests));
}

UploadQueue::Ticket::~Ticket() {
    const std::scoped_lock lock(queue_.mutex_);
    queue_.unsent_digests_.erase(position_);
    queue_.condition_.notify_all();
}

bool UploadQueue::Ticket::IsFirst() const {
    const std::scoped_lock lock(queue_.mutex_);
    return position_ == queue_.unsent_digests_.begin();
}

UploadQueue::Digests UploadQueue::Ticket::WaitForTurn(const std::function<bool()>& is_interrupted) {
    std::unique_lock lock(queue_.mutex_);
    while (position_ != queue_.unsent_digests_.begin() && !position_->empty()) {
        CheckInterrupt(is_interrupted());
        queue_.condition_.wait_for(lock, kInterruptPollInterval);
    }
    return *position_;
}

void UploadQueue::Ticket::MarkSent() {
    const std::scoped_lock lock(queue_.mutex_);
    const Digests sent_digests = *position_;
    for (Digests& digests : queue_.unsent_digests_) {
        std::erase_if(digests, [&](const std::string& digest) { return sent_digests.contains(digest); });
    }
}

}  // namespace splitplan
