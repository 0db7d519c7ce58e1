#include "transport/upload_tree.hpp"

#include <algorithm>

#include "base/digest.hpp"
#include "rpc/upload_size.hpp"

namespace splitplan {
namespace {

constexpr size_t kTreeDegree = 3;

}  // namespace

UploadTree::UploadTree(const proto::RunTasksRequest& request, const std::set<std::string>& recipient_addresses) {
    for (const proto::TaskInput& input : request.complete_inputs()) {
        if (!IsLargeUpload(input.upload())) {
            continue;
        }
        Tree& tree = trees_[input.input_id()] = {.source_addresses = input.upload_addresses()};
        std::ranges::copy_if(
            recipient_addresses, std::back_inserter(tree.recipient_addresses),
            [&](const auto& address) { return std::ranges::count(tree.source_addresses, address) == 0; });
        const uint64_t seed = ComputeChecksum(input.upload().digest());
        std::ranges::sort(tree.recipient_addresses, {},
                          [&](const auto& address) { return ComputeChecksum(address, seed); });
    }
}

void UploadTree::SetUploadAddresses(const std::string& recipient_address, proto::RunTasksRequest& request) const {
    for (proto::TaskInput& input : *request.mutable_complete_inputs()) {
        const auto tree = trees_.find(input.input_id());
        if (tree == trees_.end()) {
            continue;
        }
        const auto& [sources, recipients] = tree->second;
        input.clear_upload_addresses();
        size_t index = std::ranges::find(recipients, recipient_address) - recipients.begin();
        while (index >= kTreeDegree && index < recipients.size()) {
            index = (index / kTreeDegree) - 1;
            input.add_upload_addresses(recipients[index]);
        }
        input.mutable_upload_addresses()->MergeFrom(sources);
    }
}

}  // namespace splitplan
