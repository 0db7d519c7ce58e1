#include "transport/upload_tree.hpp"

#include <gmock/gmock.h>

#include <format>

namespace splitplan {
namespace {

/// Returns the upload_addresses of every `stride`-th of 60 workers, by worker.
std::map<std::string, std::vector<std::string>> ListUploadAddresses(uint64_t byte_count, int stride) {
    proto::RunTasksRequest request;
    proto::TaskInput& input = *request.add_complete_inputs();
    input.mutable_upload()->set_byte_count(byte_count);
    input.add_upload_addresses("source");
    std::set<std::string> recipients;
    for (int index = 0; index < 60; index += stride) {
        recipients.insert(std::format("worker-{}", index));
    }
    const UploadTree tree(request, recipients);
    std::map<std::string, std::vector<std::string>> addresses;
    for (const std::string& recipient : recipients) {
        tree.SetUploadAddresses(recipient, request);
        addresses[recipient].assign(input.upload_addresses().begin(), input.upload_addresses().end());
    }
    return addresses;
}

TEST(UploadTreeTest, SendsASmallUploadDirectly) {
    EXPECT_THAT(ListUploadAddresses(100'000, 1),
                testing::Each(testing::Pair(testing::_, testing::ElementsAre("source"))));
}

TEST(UploadTreeTest, NoNodeSendsMoreThanThreeCopiesOfALargeUpload) {
    std::map<std::string, int> copy_counts;
    for (const auto& [recipient, addresses] : ListUploadAddresses(9'000'000, 1)) {
        EXPECT_LE(++copy_counts[addresses.front()], 3);
        EXPECT_LE(addresses.size(), 4);
        EXPECT_EQ(addresses.back(), "source");
    }
}

TEST(UploadTreeTest, TreesOfDifferentRecipientsNeverReverseAnEdge) {
    std::set<std::pair<std::string, std::string>> edges;
    for (int stride = 1; stride < 10; ++stride) {
        for (const auto& [recipient, addresses] : ListUploadAddresses(9'000'000, stride)) {
            for (const std::string& address : addresses) {
                edges.emplace(recipient, address);
                EXPECT_FALSE(edges.contains({address, recipient}));
            }
        }
    }
}

}  // namespace
}  // namespace splitplan
