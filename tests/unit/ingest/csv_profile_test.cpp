#include <gmock/gmock.h>

#include <format>
#include <fstream>
#include <random>

#include "ingest/csv/file_profile.hpp"
#include "ingest/temporary_directory.hpp"

namespace splitplan {
namespace {

using CsvRows = std::vector<std::vector<std::string>>;

class CsvProfileTest : public testing::Test {
protected:
    CsvRows ReadRows(const std::string& text, const CsvLayout& layout, uint64_t block_bytes) {
        const std::string path = directory_.GetPath() / "input.csv";
        std::ofstream(path) << text;
        ProfiledCsv file{.source = CsvSource(*file_system_, path, {}), .layout = layout};
        file.profile = ProfileCsvFile(file.source, layout, {.thread_count = 3, .block_bytes = block_bytes});
        CsvRows rows;
        std::string buffer;
        for (const CsvBlockRange& block : file.profile.blocks) {
            for (CsvRowReader reader = OpenCsvBlock(file, block, buffer); reader.ReadBatch();) {
                for (size_t index = 0; index < reader.GetRowCount(); ++index) {
                    rows.push_back({std::string(reader.GetField(index, 0).GetText()),
                                    std::string(reader.GetField(index, 1).GetText())});
                }
            }
        }
        EXPECT_EQ(file.profile.row_count, rows.size());
        return rows;
    }

private:
    TemporaryDirectory directory_{testing::TempDir()};
    std::unique_ptr<duckdb::FileSystem> file_system_ = duckdb::FileSystem::CreateLocal();
};

TEST_F(CsvProfileTest, BlockSizeDoesNotChangeRows) {
    for (int seed = 0; seed < 100; ++seed) {
        std::mt19937 random(seed);
        const auto choose_text = [&](const std::vector<std::string>& texts) { return texts[random() % texts.size()]; };
        const CsvLayout layout{.syntax = {.delimiter = choose_text({",", "||"}), .escape = seed % 3 == 0 ? '\\' : '"'},
                               .column_count = 2};
        const std::string& delimiter = layout.syntax.delimiter;
        CsvRows rows(1 + (random() % 200), std::vector<std::string>(2));
        std::string text;
        for (auto& row : rows) {
            for (std::string& value : row) {
                const bool is_quoted = random() % 2 == 0;
                text += is_quoted ? "\"" : "";
                for (size_t count = random() % 6; count > 0; --count) {
                    // A quoted field can hold text that looks like whole rows.
                    const auto part = is_quoted ? choose_text({"\"", "\r\n", "\n1" + delimiter + "2\n", delimiter, "é"})
                                                : choose_text({"a", "b\"", std::string(70, 'c')});
                    value += part;
                    text += part == "\"" ? layout.syntax.escape + part : part;
                }
                text += is_quoted ? "\"" : "";
                text += &value == row.data() ? delimiter : choose_text({"\n", "\r\n", "\r", "\r\n\r\n"});
            }
        }
        ASSERT_EQ(ReadRows(text, layout, 1 + (random() % 300)), rows) << "seed=" << seed;
    }
}

TEST_F(CsvProfileTest, ReportsFirstDefectWithItsLine) {
    std::string rows;
    for (int index = 0; index < 100; ++index) {
        rows += "1,\"a\r\nb\"\r\n";
    }
    for (const char* defective_row : {"1\n", "1,2,3\n", "1,\"a\"b\n", "1,\xff\n"}) {
        for (const uint64_t block_bytes : {7, 64, 1000}) {
            EXPECT_THAT(
                [&] { ReadRows(std::format("{0}{1}{0}1\n", rows, defective_row), {.column_count = 2}, block_bytes); },
                testing::Throws<CsvDefect>(testing::Field(&CsvDefect::line_number, 201)));
        }
    }
}

}  // namespace
}  // namespace splitplan
