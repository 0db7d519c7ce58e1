// Wraps the functions of libduckdb's Parquet reader that write outside a buffer if a page is malformed.
#include <column_reader.hpp>
#include <decode_utils.hpp>

#include <format>
#include <utility>

#include "containment/duckdb_hooks.hpp"

namespace splitplan {
namespace {

[[noreturn]] void ThrowMalformedPage(const std::string& cause) {
    throw duckdb::InvalidInputException(std::format("a Parquet page is malformed: {}", cause));
}

/// The decoder allocates memory by these numbers, and overflows it if block_size is 0.
void VerifyDeltaHeader(duckdb::ByteBuffer header) {
    constexpr uint64_t kMaxBlockSize = 1 << 24;
    const auto block_size = duckdb::ParquetDecodeUtils::VarintDecode<uint64_t>(header);
    duckdb::ParquetDecodeUtils::VarintDecode<uint64_t>(header);  // The number of miniblocks.
    const auto value_count = duckdb::ParquetDecodeUtils::VarintDecode<uint64_t>(header);
    if ((block_size == 0 && value_count > 1) || block_size > kMaxBlockSize || value_count > INT32_MAX) {
        ThrowMalformedPage(
            std::format("its delta header has block_size={} and value_count={}", block_size, value_count));
    }
}

}  // namespace

void LinkParquetDecoderHooks() {}

}  // namespace splitplan

namespace duckdb {

void DeltaByteArrayDecoder::ReadDbpData(Allocator& allocator, ResizeableBuffer& buffer, ResizeableBuffer& result_buffer,
                                        idx_t& value_count) {
    static const auto kOriginal =
        splitplan::FindOriginal<void(Allocator&, ResizeableBuffer&, ResizeableBuffer&, idx_t&)>(
            "_ZN6duckdb21DeltaByteArrayDecoder11ReadDbpDataERNS_9AllocatorERNS_16ResizeableBufferES4_Rm");
    splitplan::VerifyDeltaHeader({buffer.ptr, buffer.len});
    kOriginal(allocator, buffer, result_buffer, value_count);
}

void DeltaBinaryPackedDecoder::InitializePage() {
    static const auto kOriginal = splitplan::FindOriginal<void(DeltaBinaryPackedDecoder*)>(
        "_ZN6duckdb24DeltaBinaryPackedDecoder14InitializePageEv");
    splitplan::VerifyDeltaHeader({reader.block->ptr, reader.block->len});
    kOriginal(this);
}

// The decoder copies packed indexes to a stack array of 32-bit integers.
void DictionaryDecoder::InitializePage() {
    static const auto kOriginal =
        splitplan::FindOriginal<void(DictionaryDecoder*)>("_ZN6duckdb17DictionaryDecoder14InitializePageEv");
    // A page of NULLs can omit the bit width. The block then has only its uninitialized extra byte.
    if (reader.block->len > 1 && reader.block->get<uint8_t>() > std::numeric_limits<uint32_t>::digits) {
        splitplan::ThrowMalformedPage(
            std::format("its dictionary indexes have bit_width={}", reader.block->get<uint8_t>()));
    }
    kOriginal(this);
}

void ColumnReader::PreparePageV2(PageHeader& page_hdr) {
    static const auto kOriginal = splitplan::FindOriginal<void(ColumnReader*, PageHeader&)>(
        "_ZN6duckdb12ColumnReader13PreparePageV2ERN14duckdb_parquet10PageHeaderE");
    const auto& details = page_hdr.data_page_header_v2;
    const int64_t level_bytes = int64_t{details.repetition_levels_byte_length} + details.definition_levels_byte_length;
    const bool is_uncompressed = details.__isset.is_compressed && !details.is_compressed;
    if (level_bytes < 0 || level_bytes > page_hdr.uncompressed_page_size ||
        (is_uncompressed && page_hdr.compressed_page_size > page_hdr.uncompressed_page_size)) {
        splitplan::ThrowMalformedPage(
            std::format("it has compressed_page_size={}, uncompressed_page_size={} and level_bytes={}",
                        page_hdr.compressed_page_size, page_hdr.uncompressed_page_size, level_bytes));
    }
    kOriginal(this, page_hdr);
}

// If the first value of a column chunk continues a list, the list reader updates the entry at index -1.
bool ColumnReader::PrepareRead(idx_t read_count, data_ptr_t define_out, data_ptr_t repeat_out, idx_t result_offset) {
    static const auto kOriginal = splitplan::FindOriginal<bool(ColumnReader*, idx_t, data_ptr_t, data_ptr_t, idx_t)>(
        "_ZN6duckdb12ColumnReader11PrepareReadEmPhS1_m");
    const bool is_all_valid = kOriginal(this, read_count, define_out, repeat_out, result_offset);
    if (HasRepeats() && read_count > 0 && result_offset == 0 &&
        std::cmp_equal(group_rows_available, chunk->meta_data.num_values) && *repeat_out != 0) {
        splitplan::ThrowMalformedPage(std::format("its column chunk starts with repetition_level={}", *repeat_out));
    }
    return is_all_valid;
}

}  // namespace duckdb
