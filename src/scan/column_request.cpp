#include "scan/column_request.hpp"

#include "base/error.hpp"

namespace splitplan {

ColumnRequest::ColumnRequest(const CacheClient& client, const proto::Segment& segment, ColumnChunkId chunk_id)
    : client_(client),
      segment_(segment),
      chunk_id_(std::move(chunk_id)),
      key_(ColumnCache::MakeKey(segment, chunk_id_)),
      future_(client.cache.RequestColumnOrFile(key_, segment, chunk_id_, client.get_priority)) {}

const std::shared_ptr<const EncodedColumn>& ColumnRequest::AwaitView(const ScanPosition& position) {
    if (view_) {
        return view_;
    }
    const auto& [column, file] = *client_.AwaitResult(future_);
    if (file) {
        view_ = std::make_shared<EncodedColumn>(GetImageType(chunk_id_), file,
                                                std::bind_front(&ColumnRequest::ReadPages, this), position);
    } else {
        view_ = column->IsPageable() ? std::make_shared<EncodedColumn>(column) : column;
    }
    return view_;
}

void ColumnRequest::FinishUse() {
    if (const auto view = std::exchange(view_, nullptr)) {
        client_.cache.RecordUse(key_, segment_, chunk_id_, *future_.get(), view->GetUsedShare());
    }
}

void ColumnRequest::ReadPages(std::span<const PageRange> ranges, const std::shared_ptr<char>& image) {
    const auto& file = future_.get()->file;
    if (!replacement_.valid()) {
        auto absent_ranges = file->ReadCachedPages(ranges, image.get(), client_.scheduler.yield_cpu);
        if (absent_ranges.empty()) {
            return;
        }
        auto is_intact = client_.cache.ReadPages(file, std::move(absent_ranges), image, client_.get_priority);
        if (client_.AwaitResult(is_intact)) {
            return;
        }
        replacement_ = client_.cache.RequestColumn(segment_, chunk_id_, client_.get_priority);
    }
    if (!file->TryCopyPages(client_.AwaitResult(replacement_)->column->GetResidentImage(), ranges, image.get())) {
        throw Error(ErrorCode::kUnavailable, "the cached image of column_id={} of object_key={} was replaced",
                    chunk_id_.column_id, segment_.object_key());
    }
}

}  // namespace splitplan
