// An in-memory ObjectStore for tests.
#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <utility>

#include "base/error.hpp"
#include "object_store/object_store.hpp"

namespace splitplan {

class MemoryObjectStore : public ObjectStore {
public:
    void PutObject(const std::string& key, std::string_view content) override {
        const std::scoped_lock lock(mutex_);
        if (const auto code = std::exchange(next_put_error_, std::nullopt)) {
            throw Error(*code, "injected");
        }
        objects_[key] = content;
    }

    std::string GetObject(const std::string& key) override { return GetObjectRange(key, 0, std::string::npos); }

    std::string GetObjectRange(const std::string& key, uint64_t offset, uint64_t byte_count) override {
        const std::scoped_lock lock(mutex_);
        ++read_count_;
        const auto object = objects_.find(key);
        if (object == objects_.end()) {
            throw Error(ErrorCode::kObjectNotFound, "object_key={}", key);
        }
        return object->second.substr(std::min(offset, object->second.size()), byte_count);
    }

    std::vector<std::string> ListObjects(const std::string& prefix, const std::string& start_after) override {
        const std::scoped_lock lock(mutex_);
        std::vector<std::string> keys;
        for (auto object = objects_.lower_bound(std::max(prefix, start_after + '\0'));
             object != objects_.end() && object->first.starts_with(prefix); ++object) {
            keys.push_back(object->first);
        }
        return keys;
    }

    std::vector<std::string> DeleteObjects(const std::vector<std::string>& keys) override {
        const std::scoped_lock lock(mutex_);
        std::vector<std::string> refused_keys;
        for (const auto& key : keys) {
            if (key == undeletable_key_) {
                refused_keys.push_back(key);
            } else {
                objects_.erase(key);
            }
        }
        return refused_keys;
    }

    void SetUndeletableKey(const std::string& key) {
        const std::scoped_lock lock(mutex_);
        undeletable_key_ = key;
    }

    [[nodiscard]] uint64_t GetReadCount() const { return read_count_; }

    void FailNextPut(ErrorCode code) {
        const std::scoped_lock lock(mutex_);
        next_put_error_ = code;
    }

private:
    std::optional<ErrorCode> next_put_error_;
    std::string undeletable_key_;
    std::mutex mutex_;
    std::map<std::string, std::string> objects_;
    std::atomic<uint64_t> read_count_ = 0;
};

}  // namespace splitplan
