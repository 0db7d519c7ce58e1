#include "scan/column_request.hpp"

#include <algorithm>

#include "base/error.hpp"

namespace splitplan {

ColumnRequest::ColumnRequest(CacheClient& client, const RequestedRowGroup& row_group, const RequestedColumn& column)
    : client_(client),
      segment_(*row_group.segment),
      column_(column),
      row_group_index_(row_group.row_group_index),
      key_(ColumnCache::CombineKeys(row_group.segment_key, row_group_index_, column.key)),
      result_(client.GetCache().FindColumnOrFile(key_)) {
    if (!result_) {
        future_ = client.GetCache().RequestColumnOrFile(key_, segment_, MakeChunkId(), client.GetPrioritySource());
    } else if (result_->column) {
        result_->column->PrefetchHeader();
    }
}

ColumnChunkId ColumnRequest::MakeChunkId() const {
    ColumnChunkId chunk_id = column_.chunk_id;
    chunk_id.row_group_index = row_group_index_;
    return chunk_id;
}

const CachedColumn* ColumnRequest::FindResult() {
    if (!result_ && IsReady(future_)) {
        result_ = future_.get();
    }
    return result_.get();
}

const std::shared_ptr<const EncodedColumn>& ColumnRequest::AwaitView(const ScanPosition& position) {
    if (view_) {
        return view_;
    }
    if (!result_) {
        result_ = client_.AwaitResult(future_);
    }
    if (const auto& [column, file, memory_bytes] = *result_; file) {
        view_ = std::make_shared<EncodedColumn>(
            GetImageType(column_.chunk_id), file,
            [this](std::span<const PageRange> ranges, PageVisitor visit) { ReadPages(ranges, visit); }, position);
    } else {
        view_ = column->IsPageable() ? std::make_shared<EncodedColumn>(column) : column;
    }
    return view_;
}

uint64_t ColumnRequest::PrefetchRows(std::span<const RowRun> runs) {
    return RequestPages(ListFirstPages(ReadImageHeader(result_->file->GetHead()), runs), /*repeats_reads=*/false);
}

std::optional<uint64_t> ColumnRequest::FinishUse() {
    reads_.clear();
    page_states_.clear();
    const auto view = std::exchange(view_, nullptr);
    if (!view) {
        return 0;
    }
    if (client_.GetCache().RecordUse(key_, *result_, view->GetUsedShare())) {
        client_.GetCache().LoadIntoMemory(segment_, MakeChunkId());
    }
    return view->GetReadRowCount();
}

uint64_t ColumnRequest::RequestPages(std::span<const PageRange> ranges, bool repeats_reads) {
    if (replacement_.valid() || ranges.empty()) {
        return 0;
    }
    page_states_.resize(result_->file->GetPageCount());
    const auto needs_read = [&](uint32_t page) {
        return page_states_[page] == PageState::kAbsent || (repeats_reads && page_states_[page] == PageState::kVisited);
    };
    uint64_t byte_count = 0;
    for (const PageRange range : ranges) {
        for (uint32_t page = range.begin; page < range.end;) {
            PageRange part{.begin = page, .end = page};
            while (part.end < std::min(range.end, page + CacheClient::kMaxReadPageCount) && needs_read(part.end)) {
                page_states_[part.end++] = PageState::kPending;
            }
            if (part.begin < part.end) {
                reads_.push_back(client_.AddRead(result_->file, part));
                byte_count += part.GetByteCount();
            }
            page = std::max(page + 1, part.end);
        }
    }
    const auto get_first_page = [](const CacheClient::PageRead& read) { return read.range.begin; };
    if (byte_count > 0 && !std::ranges::is_sorted(reads_, {}, get_first_page)) {
        std::ranges::sort(reads_, {}, get_first_page);
    }
    return byte_count;
}

void ColumnRequest::ReadPages(std::span<const PageRange> ranges, PageVisitor visit) {
    const ImageFile& file = *result_->file;
    RequestPages(ranges, /*repeats_reads=*/true);
    auto read = reads_.begin();
    const char* read_pages = nullptr;
    const auto await_page = [&](uint32_t page) {
        if (replacement_.valid()) {
            return AwaitReplacementPage(page);
        }
        if (read_pages == nullptr || read->range.end <= page) {
            read = std::find_if(read, reads_.end(), [&](const auto& next) { return next.range.end > page; });
            read_pages = client_.AwaitPages(*read);
        }
        const uint64_t offset = (page - read->range.begin) * kImagePageBytes;
        return read_pages != nullptr && file.IsPageIntact(page, read_pages + offset) ? read_pages + offset
                                                                                     : AwaitReplacementPage(page);
    };
    for (const PageRange range : ranges) {
        for (uint32_t page = range.begin; page < range.end; ++page) {
            visit(page, {await_page(page), file.GetPageBytes(page)});
        }
    }
    // A scan moves forward, so a read has been used up once its last page is visited.
    std::erase_if(reads_, [&](const CacheClient::PageRead& used) {
        const auto range = std::ranges::lower_bound(ranges, used.range.end, {}, &PageRange::end);
        if (range == ranges.end() || range->begin >= used.range.end) {
            return false;
        }
        std::fill(&page_states_[used.range.begin], page_states_.data() + used.range.end, PageState::kVisited);
        return true;
    });
}

const char* ColumnRequest::AwaitReplacementPage(uint32_t page) {
    while (!replacement_.valid() || !client_.AwaitResult(replacement_)->column) {
        replacement_ = client_.GetCache().RequestColumn(segment_, MakeChunkId(), client_.GetPrioritySource());
    }
    const std::string_view image = client_.AwaitResult(replacement_)->column->GetResidentImage();
    const ImageFile& file = *result_->file;
    if (image.size() != file.GetImageBytes() || !file.IsPageIntact(page, &image[page * kImagePageBytes])) {
        throw Error(ErrorCode::kUnavailable, "the cached image of column_id={} of object_key={} was replaced",
                    column_.chunk_id.column_id, segment_.object_key());
    }
    return &image[page * kImagePageBytes];
}

}  // namespace splitplan
