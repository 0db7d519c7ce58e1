#include "storage/manifest_store.hpp"

#include "base/digest.hpp"
#include "storage/segment_tree.hpp"
#include "unit/byte_mutation.hpp"
#include "unit/error_matchers.hpp"
#include "unit/object_store/memory_object_store.hpp"

namespace splitplan {
namespace {

/// Holds the manifest of one table whose tree has two levels.
struct ManifestStoreTest : testing::Test {
    ManifestStoreTest() {
        std::vector<proto::Segment> segments(40);
        std::vector<TreeEdit> edits;
        for (proto::Segment& segment : segments) {
            segment.set_segment_id(edits.size() + 1);
            segment.set_object_key(std::to_string(segment.segment_id()));
            expected_keys.push_back(segment.object_key());
            edits.push_back({.segment = &segment, .is_removal = false});
        }
        ManifestStore manifests(store);
        ManifestBuilder builder(1);
        proto::Manifest manifest;
        *manifest.add_tables()->mutable_root() = UpdateTree(manifests, {}, edits, builder);
        snapshot.set_snapshot_id(1);
        snapshot.set_manifest_key(builder.GetKey());
        original = builder.FinishManifest(manifest);
    }

    std::vector<std::string> ReadSegmentKeys(const std::string& content, const std::string& digest) {
        store.PutObject(snapshot.manifest_key(), content);
        snapshot.set_manifest_digest(digest);
        ManifestStore manifests(store);
        const auto manifest = manifests.ReadManifest(snapshot);
        std::vector<std::string> keys;
        for (const proto::TableState& table : manifest->tables()) {
            for (const proto::Segment& segment : SearchTree(manifests, table.root(), {})) {
                keys.push_back(segment.object_key());
            }
        }
        return keys;
    }

    MemoryObjectStore store;
    proto::SnapshotReference snapshot;
    std::string original;
    std::vector<std::string> expected_keys;
    std::mt19937 random{static_cast<uint32_t>(GTEST_FLAG_GET(random_seed))};
};

TEST_F(ManifestStoreTest, DetectsEveryMutation) {
    const std::string digest = ComputeDigest(original);
    EXPECT_EQ(ReadSegmentKeys(original, digest), expected_keys);
    for (int iteration = 0; iteration < 1000; ++iteration) {
        if (const std::string content = MutateBytes(original, random); content != original) {
            EXPECT_THAT([&] { ReadSegmentKeys(content, digest); }, ThrowsErrorCode(ErrorCode::kCorruptObject));
        }
    }
}

TEST_F(ManifestStoreTest, MutationWithMatchingDigestDecodesOrIsRejected) {
    int rejection_count = 0;
    for (int iteration = 0; iteration < 5000; ++iteration) {
        const std::string content = MutateBytes(original, random);
        try {
            // Nodes have their own digests, so a mutation can remove the table or its root but not change a segment.
            EXPECT_THAT(ReadSegmentKeys(content, ComputeDigest(content)),
                        testing::AnyOf(testing::Eq(expected_keys), testing::IsEmpty()));
        } catch (const Error& error) {
            EXPECT_THAT(error.GetCode(), testing::AnyOf(ErrorCode::kCorruptObject, ErrorCode::kVersionMismatch,
                                                        ErrorCode::kObjectNotFound));
            ++rejection_count;
        }
    }
    EXPECT_GT(rejection_count, 2500);
}

TEST_F(ManifestStoreTest, RefusesLaterFormatVersion) {
    proto::Manifest suffix;
    suffix.set_format_version(kStorageFormatVersion + 1);
    const std::string content = original + suffix.SerializeAsString();
    EXPECT_THAT([&] { ReadSegmentKeys(content, ComputeDigest(content)); },
                ThrowsErrorCode(ErrorCode::kVersionMismatch));
}

}  // namespace
}  // namespace splitplan
