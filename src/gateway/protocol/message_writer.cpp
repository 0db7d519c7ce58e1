#include "gateway/protocol/message_writer.hpp"

#include <algorithm>
#include <utf8proc_wrapper.hpp>

namespace splitplan {
namespace {

constexpr size_t kFlushBytes = 64 << 10;

}  // namespace

void MessageWriter::WriteMessage(BackendMessage type, std::string_view body) {
    WriteMessage(type, [&](std::string& output) { output += body; });
}

void MessageWriter::WriteCommandComplete(std::string_view tag) {
    WriteMessage(BackendMessage::kCommandComplete, [&](std::string& output) { AppendString(tag, output); });
}

void MessageWriter::WriteError(const SqlError& error, bool is_fatal) {
    constexpr size_t kMaxMessageBytes = 20'000;  // libpq reads a much longer error as a loss of synchronization.
    std::string message(std::string_view(error.what()).substr(0, kMaxMessageBytes));
    duckdb::Utf8Proc::MakeValid(message.data(), message.size());
    WriteMessage(BackendMessage::kErrorResponse, [&](std::string& output) {
        AppendString(is_fatal ? "FATAL" : "ERROR", output += 'S');
        AppendString(is_fatal ? "FATAL" : "ERROR", output += 'V');
        AppendString(error.GetCode(), output += 'C');
        AppendString(message, output += 'M');
        if (message == kChangedResultTypeMessage) {
            AppendString("RevalidateCachedQuery", output += 'R');
        }
        output += '\0';
    });
    Flush();
}

void MessageWriter::Flush() {
    stream_.WriteBytes(std::string_view(buffer_).substr(0, std::exchange(complete_byte_count_, 0)));
    buffer_.clear();
    if (buffer_.capacity() > 4 * kFlushBytes) {
        buffer_.shrink_to_fit();
    }
}

void MessageWriter::FinishMessage() {
    const size_t length = buffer_.size() - complete_byte_count_ - 1;
    if (length > INT32_MAX) {
        throw SqlError(sqlstate::kProgramLimitExceeded, "a row has {} bytes; the protocol's limit is 2 GiB", length);
    }
    StoreInteger(static_cast<int32_t>(length), &buffer_[complete_byte_count_ + 1]);
    complete_byte_count_ = buffer_.size();
    if (complete_byte_count_ >= kFlushBytes) {
        Flush();
    }
}

}  // namespace splitplan
