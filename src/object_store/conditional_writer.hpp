// Changes that must not reach a bucket that has replaced the caller's under the same name.
#pragma once

#include <functional>
#include <string>
#include <string_view>
#include <vector>

namespace splitplan {

/// Throws unless the bucket is the caller's.
using BucketCheck = std::function<void()>;

/// Implemented by an ObjectStore that repeats requests, where one check before a call would not cover every attempt.
class ConditionalWriter {
public:
    virtual ~ConditionalWriter() = default;

    /// Copies `source_key`, which holds `content`, to `key`. The store applies the copy only in a bucket that has the
    /// source. Returns false if the source is missing, the store refuses the copy, or the copy is not readable.
    virtual bool TryCopyObject(const std::string& source_key, const std::string& key, std::string_view content) = 0;
    /// Makes one attempt and ignores its result.
    virtual void TryDeleteObject(const std::string& key) = 0;
    /// Both are like the methods of ObjectStore, and call `check` immediately before each attempt.
    virtual void PutObjectAfterCheck(const std::string& key, std::string_view content, const BucketCheck& check) = 0;
    virtual std::vector<std::string> DeleteObjectsAfterCheck(const std::vector<std::string>& keys,
                                                             const BucketCheck& check) = 0;
};

}  // namespace splitplan
