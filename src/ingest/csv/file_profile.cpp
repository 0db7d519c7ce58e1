#include "ingest/csv/file_profile.hpp"

#include <utf8proc_wrapper.hpp>

#include "base/digest.hpp"
#include "base/error.hpp"
#include "base/parallel_loop.hpp"

namespace splitplan {
namespace {

/// Its line numbers start at 0.
struct BlockProfile {
    CsvBlockRange range;
    uint64_t line_count = 0;
    uint64_t row_count = 0;
    bool has_quoted_empty_field = false;
    bool has_unquoted_empty_field = false;
    std::vector<ColumnProfile> columns;
};

void RequireUtf8(std::string_view text) {
    size_t invalid_offset = 0;
    duckdb::UnicodeInvalidReason reason{};
    if (duckdb::Utf8Proc::Analyze(text.data(), text.size(), &reason, &invalid_offset) != duckdb::UnicodeType::INVALID) {
        return;
    }
    size_t line_offset = 0;
    uint64_t line_number = 0;
    for (; FindNextLine(text, line_offset) <= std::min(invalid_offset, text.size() - 1); ++line_number) {
        line_offset = FindNextLine(text, line_offset);
    }
    throw CsvDefect(CsvDefect::Cause::kInvalidUtf8, line_number, text.substr(line_offset));
}

/// Not thread-safe.
class BlockProfiler {
public:
    BlockProfiler(const CsvSource& source, const CsvLayout& layout, const CsvProfileOptions& options)
        : source_(source), layout_(layout), options_(options) {}

    /// Profiles the rows that start in [offset, end_offset). A row starts at `offset`. Throws CsvDefect.
    BlockProfile ProfileRows(uint64_t offset, uint64_t end_offset) {
        constexpr uint64_t kUsualRowBytes = 16 << 10;
        source_.CheckInterrupt();
        try {
            return ProfileText(offset, end_offset, kUsualRowBytes);
        } catch (const CsvDefect& defect) {
            if (defect.cause != CsvDefect::Cause::kRowTooLong) {
                throw;
            }
        }
        return ProfileText(offset, end_offset, kMaxCsvRowBytes + 2);
    }

    /// Tries the first lines from `offset`, which is positive, as the start of a row. Some can be within quotes.
    std::optional<BlockProfile> ProfileFromGuess(uint64_t offset, uint64_t end_offset) {
        constexpr int kMaxGuessCount = 8;
        constexpr uint64_t kSearchBytes = 32 << 10;
        std::string search_buffer;
        const std::string_view text = source_.ReadText(offset - 1, kSearchBytes, search_buffer);
        size_t line_offset = 0;
        for (int guess_count = 0; guess_count < kMaxGuessCount; ++guess_count) {
            line_offset = FindNextLine(text, line_offset);
            if (line_offset == text.size() || offset - 1 + line_offset >= end_offset) {
                break;
            }
            try {
                return ProfileRows(offset - 1 + line_offset, end_offset);
            } catch (const CsvDefect&) {
                continue;  // If the defect is real, the sequential pass reports it.
            }
        }
        return std::nullopt;
    }

private:
    BlockProfile ProfileText(uint64_t offset, uint64_t end_offset, uint64_t max_row_bytes) {
        std::string_view text = source_.ReadText(offset, end_offset - offset + max_row_bytes, buffer_);
        CsvRowReader rows(layout_, text, end_offset - offset, offset + text.size() == source_.GetSize(), 0);
        BlockProfile profile{.columns = std::vector<ColumnProfile>(options_.column_names.size())};
        while (rows.ReadBatch()) {
            profile.row_count += rows.GetRowCount();
            for (size_t index = 0; index < profile.columns.size(); ++index) {
                profile.columns[index].AddBatch(rows, index, options_.notation, options_.column_names[index]);
                for (size_t row_index = 0; options_.finds_empty_fields && row_index < rows.GetRowCount(); ++row_index) {
                    if (const CsvField& field = rows.GetField(row_index, index); field.byte_count == 0) {
                        (field.is_quoted ? profile.has_quoted_empty_field : profile.has_unquoted_empty_field) = true;
                    }
                }
            }
        }
        text = text.substr(0, rows.GetTokenizer().GetOffset());
        RequireUtf8(text);
        profile.range = {.offset = offset, .byte_count = text.size(), .checksum = ComputeChecksum(text)};
        profile.line_count = rows.GetTokenizer().GetLineNumber();
        return profile;
    }

    const CsvSource& source_;
    const CsvLayout& layout_;
    const CsvProfileOptions& options_;
    std::string buffer_;
};

void AppendBlockProfile(BlockProfile block, CsvFileProfile& file) {
    block.range.line_number = file.end_line_number;
    file.blocks.push_back(block.range);
    for (size_t index = 0; index < file.columns.size(); ++index) {
        file.columns[index].AddProfile(block.columns[index], file.end_line_number);
    }
    file.has_quoted_empty_field |= block.has_quoted_empty_field;
    file.has_unquoted_empty_field |= block.has_unquoted_empty_field;
    file.row_count += block.row_count;
    file.end_line_number += block.line_count;
}

}  // namespace

CsvFileProfile ProfileCsvFile(const CsvSource& source, const CsvLayout& layout, const CsvProfileOptions& options) {
    constexpr uint64_t kMaxPendingBlockCount = 512;  // Bounds the memory for a wide file.
    CsvFileProfile file{.columns = std::vector<ColumnProfile>(options.column_names.size()),
                        .end_line_number = layout.data_line_number};
    BlockProfiler sequential_profiler(source, layout, options);
    for (uint64_t offset = layout.data_offset; offset < source.GetSize();) {
        const auto get_boundary = [&, first_offset = offset](size_t index) {
            return std::min(first_offset + (index * options.block_bytes), source.GetSize());
        };
        std::vector<std::optional<BlockProfile>> guesses(
            std::min(kMaxPendingBlockCount, ((source.GetSize() - offset - 1) / options.block_bytes) + 1));
        std::atomic<size_t> next_index = 1;
        const size_t thread_count = std::min(options.thread_count, guesses.size());
        RunParallelLoop(thread_count > 1 ? thread_count : 0, thread_count, [&](size_t thread_index) {
            BlockProfiler profiler(source, layout, options);
            try {
                if (thread_index == 0) {
                    guesses[0] = profiler.ProfileRows(get_boundary(0), get_boundary(1));
                }
            } catch (const CsvDefect&) {
                next_index = guesses.size();  // The loop below reports it.
            }
            for (size_t index = next_index++; index < guesses.size(); index = next_index++) {
                guesses[index] = profiler.ProfileFromGuess(get_boundary(index), get_boundary(index + 1));
            }
        });
        for (size_t index = 0; auto& guess : guesses) {
            const uint64_t end_offset = get_boundary(++index);
            if (offset >= end_offset) {
                continue;  // One row covers the block.
            }
            try {
                const bool is_right = guess && guess->range.offset == offset;
                AppendBlockProfile(is_right ? std::move(*guess) : sequential_profiler.ProfileRows(offset, end_offset),
                                   file);
            } catch (CsvDefect& defect) {
                defect.line_number += file.end_line_number;
                throw;
            }
            offset += file.blocks.back().byte_count;
        }
    }
    return file;
}

CsvRowReader OpenCsvBlock(const ProfiledCsv& file, const CsvBlockRange& block, std::string& buffer) {
    const std::string_view text = file.source.ReadText(block.offset, block.byte_count, buffer);
    if (ComputeChecksum(text) != block.checksum) {
        throw Error(ErrorCode::kUnavailable, "file '{}' changed while it was read; repeat the statement",
                    file.source.GetPath());
    }
    return {file.layout, text, text.size(), true, block.line_number};
}

}  // namespace splitplan
