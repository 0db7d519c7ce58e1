// Decides from which node each recipient of a stage fetches the stage's uploads.
#pragma once

#include <map>
#include <set>
#include <vector>

#include "proto/task.pb.h"

namespace splitplan {

/// The recipients of a small upload fetch it from its source, and those of a large one form a tree, so that no node
/// sends more than a few copies. All trees of an upload order the workers alike, so concurrent queries cannot make two
/// workers wait for each other. Immutable.
class UploadTree {
public:
    /// The upload_addresses of `request` are the sources, and must hold the uploads.
    UploadTree(const proto::RunTasksRequest& request, const std::set<std::string>& recipient_addresses);

    /// Sets the upload_addresses of `request` to the ancestors of `recipient_address`, nearest first.
    void SetUploadAddresses(const std::string& recipient_address, proto::RunTasksRequest& request) const;

private:
    struct Tree {
        google::protobuf::RepeatedPtrField<std::string> source_addresses;
        std::vector<std::string> recipient_addresses;  ///< In breadth-first order.
    };

    std::map<uint32_t, Tree> trees_;  ///< By the input_id of each large upload.
};

}  // namespace splitplan
