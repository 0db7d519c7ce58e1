#include "query/scan_cache.hpp"

#include <format>

#include "base/digest.hpp"
#include "base/fast_path_metrics.hpp"

namespace splitplan {
namespace {

constexpr uint64_t kScanCacheBytes = 64 << 20;
/// A commit replaces its table's root, after which the entries of the old one only keep its nodes in memory.
constexpr std::chrono::milliseconds kScanCacheTtl{15'000};

}  // namespace

uint64_t PrunedScan::GetByteCount() const {
    constexpr uint64_t kBytesPerColumn = 1024;  // In `root`, the ranges and the statistics.
    return (kBytesPerColumn * (1 + root.column_ranges_size())) + (sizeof(void*) * segments.GetSegmentCount());
}

ScanCache::ScanCache(std::chrono::milliseconds upload_ttl)
    : scans_(kScanCacheBytes, std::min(upload_ttl, kScanCacheTtl)) {}

std::shared_ptr<const PrunedScan> ScanCache::PruneSegments(const std::string& owner, ManifestStore& manifests,
                                                           const proto::NodeReference& root,
                                                           std::vector<proto::ColumnRange> ranges,
                                                           size_t max_node_count) {
    std::string key = std::to_string(max_node_count);
    const auto add_field = [&](const std::string& field) { key += std::format(":{}:{}", field.size(), field); };
    add_field(owner);
    add_field(root.manifest_key());
    add_field(root.digest());
    for (const proto::ColumnRange& range : ranges) {
        add_field(range.SerializeAsString());
    }
    key = ComputeDigest(key);
    if (auto scan = scans_.FindValue(key)) {
        CountFastPathUse("scan_cache");
        return scan;
    }
    return scans_.InsertValue(key, std::make_shared<PrunedScan>(manifests, root, std::move(ranges), max_node_count));
}

}  // namespace splitplan
