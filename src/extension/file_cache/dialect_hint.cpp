#include "extension/file_cache/dialect_hint.hpp"

#include <duckdb/common/enums/file_compression_type.hpp>
#include <duckdb/common/multi_file/multi_file_states.hpp>
#include <duckdb/function/table/read_csv.hpp>

#include <fstream>
#include <numeric>

namespace splitplan {
namespace {

using namespace std::string_view_literals;

constexpr auto kDelimiters = ",|;\t"sv;
/// The sniffer's candidates for the delimiter, quote, escape, comment and line ending. NUL stands for "none".
constexpr auto kDialectCharacters = ",|;\t\"'\\#\r\0"sv;
/// The default sample_size, plus one chunk.
constexpr uint64_t kSampleLineCount = 20480 + STANDARD_VECTOR_SIZE;
constexpr uint64_t kMinLineCount = 3;
constexpr uint32_t kMaxLineBytes = 16 << 10;

/// The delimiter, delimiter count and line ending of a file's first line.
class LinePattern {
public:
    explicit LinePattern(std::string_view first_line) : suffix_(first_line.ends_with('\r') ? "\r" : "") {
        const size_t position = first_line.find_first_of(kDelimiters);
        delimiter_ = position == std::string_view::npos ? kDelimiters[0] : first_line[position];
        delimiter_count_ = std::ranges::count(first_line, delimiter_);
        for (const char character : kDialectCharacters) {
            weights_[static_cast<uint8_t>(character)] = character == delimiter_ ? 1 : kMaxLineBytes;
        }
    }

    [[nodiscard]] char GetDelimiter() const { return delimiter_; }

    [[nodiscard]] bool MatchesLine(std::string_view line) const {
        const auto get_weight = [this](uint8_t character) { return weights_[character]; };
        return delimiter_count_ > 0 && line.ends_with(suffix_) &&
               std::transform_reduce(line.begin(), line.end() - suffix_.size(), 0U, std::plus(), get_weight) ==
                   delimiter_count_;
    }

private:
    std::string_view suffix_;
    char delimiter_;
    uint32_t delimiter_count_;
    /// A line's weights add up to its delimiter count only if it has no other dialect character.
    std::array<uint32_t, 256> weights_{};
};

/// Error messages state for each option whether the user set it.
void MarkDialectDetected(duckdb::FunctionData& bind_data) {
    auto& options = bind_data.Cast<duckdb::MultiFileBindData>().bind_data->Cast<duckdb::ReadCSVData>().options;
    auto& dialect = options.dialect_options.state_machine_options;
    dialect.delimiter = {dialect.delimiter.GetValue(), false};
    for (auto* option : {&dialect.quote, &dialect.escape, &dialect.comment}) {
        *option = {option->GetValue(), false};
    }
}

}  // namespace

duckdb::named_parameter_map_t FindDialectHint(const std::filesystem::path& path) {
    if (duckdb::IsFileCompressed(path, duckdb::FileCompressionType::GZIP) ||
        duckdb::IsFileCompressed(path, duckdb::FileCompressionType::ZSTD)) {
        return {};
    }
    std::ifstream file(path);
    std::array<char, kMaxLineBytes> buffer{};
    std::optional<LinePattern> pattern;
    uint64_t line_count = 0;
    for (; line_count < kSampleLineCount && file.getline(buffer.data(), buffer.size()); ++line_count) {
        const std::string_view line(buffer.data(), file.gcount() - (file.eof() ? 0 : 1));
        if (!pattern) {
            pattern.emplace(line);
        }
        if (!pattern->MatchesLine(line)) {
            return {};
        }
    }
    if (!pattern || line_count < kMinLineCount || (file.fail() && !file.eof())) {
        return {};
    }
    return {{"delim", std::string(1, pattern->GetDelimiter())}, {"quote", ""}, {"escape", ""}, {"comment", ""}};
}

duckdb::unique_ptr<duckdb::FunctionData> BindWithDialectHint(duckdb::ClientContext& context,
                                                             duckdb::TableFunctionBindInput& input,
                                                             const std::filesystem::path& path,
                                                             duckdb::vector<duckdb::LogicalType>& types,
                                                             duckdb::vector<std::string>& names) {
    auto hint = input.named_parameters.empty() ? FindDialectHint(path) : duckdb::named_parameter_map_t();
    if (!hint.empty()) {
        duckdb::TableFunctionBindInput hinted_input(input.inputs, hint, input.input_table_types,
                                                    input.input_table_names, input.info, input.binder,
                                                    input.table_function, input.ref);
        try {
            auto bind_data = input.table_function.bind(context, hinted_input, types, names);
            MarkDialectDetected(*bind_data);
            return bind_data;
        } catch (const duckdb::Exception&) {  // Its message lists the hint as the user's options.
            types.clear();
            names.clear();
        }
    }
    return input.table_function.bind(context, input, types, names);
}

}  // namespace splitplan
