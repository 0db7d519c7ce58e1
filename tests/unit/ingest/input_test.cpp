#include <random>

#include "unit/ingest/ingest_fixture.hpp"

namespace splitplan {
namespace {

using InputTest = IngestFixture;
using TextPairs = std::vector<std::pair<std::string, std::string>>;

TEST_F(InputTest, CsvDialectsGiveTheSameRows) {
    for (const char* content :
         {"id,name,,\n1,a,,\n2,#b,,\n", "\n\nid,name\n1,a\n2,#b\n", "\uFEFF\r\n,\r\nid,name\r\n1,a\r\n2,#b\r\n",
          "sep=;\nid;name\n1;a\n2;#b\n", "id,name\n1,a\n2,#b\n", "\xef\xbb\xbfid,name\r\n1,a\r\n2,#b",
          "id;name\n1;a\n\n2;#b\n\n", "NAME\tId\na\t1\n#b\t2\n", "\"id\",\" name \"\n\"1\",\"a\"\n 2.0 ,#b\n"}) {
        EXPECT_EQ(LoadCsv(content), "1|a;2|#b;") << content;
    }
}

TEST_F(InputTest, LineEndsAndWhitespaceLinesDoNotChangeTheRows) {
    const TextPairs fields = {{"a", "a"},
                              {"5\" pipe", "5\" pipe"},
                              {"\"a\r\n  \nb\r\"", "a\r\n  \nb\r"},
                              {"\"\"\"\n\"\"\"", "\"\n\""},
                              {" a ", " a "}};
    for (uint32_t seed = 0; seed < 24; ++seed) {
        std::mt19937 random(seed);
        const auto choose_item = [&](const auto& items) { return items.at(random() % items.size()); };
        const auto end_line = [&] {
            return choose_item(std::array{"\n", "\r\n", "\r", "\n   \n", "\r\n \r\n", "\r\r\n"});
        };
        const char delimiter = choose_item(std::string(",;|\t"));
        std::string content = std::format("{}\"id\"{}name{}", seed % 4 == 3 ? " \n" : "", delimiter, end_line());
        std::string expected;
        for (uint32_t id = 0; id < (seed < 2 ? 40'000 : seed / 2); ++id) {  // The first files span several reads.
            const auto [field, value] = choose_item(fields);
            content += std::format("{}{}{}{}", id, delimiter, field, end_line());
            expected += std::format("{}|{};", id, value);
        }
        content += choose_item(std::array{"", "  "});
        const bool is_utf16 = seed % 3 == 1;
        csv_options.encoding = is_utf16 ? "utf-16" : "utf-8";
        std::string bytes = is_utf16 ? "\xff\xfe" : choose_item(std::array{"", "\uFEFF"});
        for (const char character : content) {
            bytes.append(1, character).append(is_utf16 ? 1 : 0, '\0');
        }
        EXPECT_TRUE(LoadCsv(bytes) == expected) << "seed=" << seed;
    }
}

TEST_F(InputTest, WhitespaceLineOfOneColumnFollowsTheOption) {
    csv_options.keeps_empty_rows = false;
    EXPECT_EQ(LoadCsv("name\na\n \n\" \"\n"), "a; ;");
    csv_options.keeps_empty_rows = true;
    EXPECT_EQ(LoadCsv("name\na\n \nb\r\n"), "a;NULL;b;");
}

TEST_F(InputTest, ExactTextIsConverted) {
    const std::vector<std::array<std::string, 3>> cases = {
        {"INTEGER", "1.5e1", "15"},
        {"DECIMAL(9,2)", "1.2500", "1.25"},
        {"DOUBLE", "-9007199254740992", "-9007199254740992.0"},
        {"DOUBLE", "nan", "nan"},
        {"FLOAT", "0.1", "0.1"},
        {"BOOLEAN", " true", "true"},
        {"DATE", "2024/1/2 00:00:00", "2024-01-02"},
        {"DATE", "-infinity", "-infinity"},
        {"TIME", "10:00:00.5", "10:00:00.5"},
        {"TIMESTAMP", "2024-01-02T03:04:05.123456000Z", "2024-01-02 03:04:05.123456"},
        {"TIMESTAMPTZ", "2024-01-02 03:04:05+02", "2024-01-02 01:04:05+00"},
        {"INTEGER[]", "[1]", "[1]"}};
    for (const auto& [type, text, expected] : cases) {
        DefineTable(std::format("SELECT NULL::{} AS amount", type));
        EXPECT_EQ(LoadCsv("amount\n" + text), expected + ";");
    }
}

TEST_F(InputTest, LossyTextNamesFileColumnAndValue) {
    for (const auto& [type, text] : TextPairs{{"INTEGER", "1.5"},
                                              {"INTEGER", "15e-1"},
                                              {"INTEGER", "abc"},
                                              {"TINYINT", "300"},
                                              {"DECIMAL(9,2)", "1.234"},
                                              {"DOUBLE", "9007199254740993"},
                                              {"DOUBLE", "1e999"},
                                              {"FLOAT", "16777217"},
                                              {"BOOLEAN", "maybe"},
                                              {"DATE", "01/02/24"},
                                              {"DATE", "2024-01-02 10:00:00"},
                                              {"TIME", "10:00:00 PM"},
                                              {"TIMESTAMP", "2024-01-02 10:00:00+02"},
                                              {"TIMESTAMP", "2024-01-02 10:00:00.1234567"},
                                              {"INTEGER[]", "[1.5]"}}) {
        DefineTable(std::format("SELECT NULL::{} AS amount", type));
        EXPECT_THAT([&] { LoadCsv("amount\n" + text); },
                    FailsWith(ErrorCode::kInvalidInput, "input.csv", "amount", text));
    }
}

TEST_F(InputTest, ParquetValuesAreConvertedOnlyWithoutLoss) {
    DefineTable("SELECT 1::SMALLINT AS id, 1::DECIMAL(9,2) AS amount");
    LoadPaths({WriteParquetFile("SELECT 1.25::DOUBLE AS amount, 7::BIGINT AS id")});
    EXPECT_EQ(FormatRows(BuildStoredRowsQuery()), "7|1.25;");
    EXPECT_THAT([&] { LoadPaths({WriteParquetFile("SELECT 1 AS id, 1.255 AS amount")}); },
                FailsWith(ErrorCode::kInvalidInput, ".parquet", "amount", "1.255"));
}

TEST_F(InputTest, ColumnsMustMatchTheTable) {
    DefineTable("SELECT 1 AS id, 2 AS amount");
    EXPECT_THAT([&] { LoadCsv("id\n1\n"); }, FailsWith(ErrorCode::kSchemaMismatch, "input.csv", "amount"));
    EXPECT_THAT([&] { LoadCsv("id,amount,note\n1,2,3\n"); },
                FailsWith(ErrorCode::kSchemaMismatch, "input.csv", "note"));
}

TEST_F(InputTest, AmbiguousOrMalformedCsvNamesTheOption) {
    for (const auto& [content, option] : TextPairs{{"Report\na,b\n1,2\n", "--skip-rows"},
                                                   {"Report\na;b\n1;2\n", "--skip-rows"},
                                                   {"Report,\na,b\n1,2\n", "--skip-rows"},
                                                   {"a,b\n1,2\n3,4,5\n6,7,8\n", "--delimiter"},
                                                   {"a,b\n1\n3,4\n", "--delimiter"},
                                                   {"1,x\n2,y\n", "--no-header"},
                                                   {"a;b\n1;2,5\n", "--decimal-separator"},
                                                   {"a,b\n1,\"2,500\"\n", "--thousands-separator"},
                                                   {"a,b\n1,01/02/2024\n", "--date-format"},
                                                   {"a,b\n1,31.12.24\n", "--date-format"},
                                                   {"a,b\n1,13/02/2024\n2,02/13/2024\n", "--date-format"},
                                                   {"a,b\n1,21-Feb-24\n", "%y"},
                                                   {"a,b\n1,2/21/24 0:00\n", "%y"},
                                                   {"a,b\n1,2\n2,#DIV/0!\n3,4\n", "--null-text"},
                                                   {"a,b\n1,2\n2,NA\n", "--null-text"},
                                                   {"a,b\n1,2\n,\n", "--skip-empty-rows"},
                                                   {"a,b\n1,caf\xe9\n", "--encoding"},
                                                   {"a,caf\xe9\nx,y\n", "--encoding"},
                                                   {"a,b\n1,\"x\n2,y\n", "quote"},
                                                   {"a,b\n1,(2.5)\n", "--column-type"},
                                                   {"a\nx\n  \ny\n", "--skip-empty-rows"},
                                                   {"a,b\r\nx,2\nTotal,2\n", "--keep-summary-rows"},
                                                   {"", "header"}}) {
        table.Clear();
        EXPECT_THAT([&] { LoadCsv(content); }, FailsWith(ErrorCode::kInvalidInput, "input.csv", option)) << content;
    }
}

TEST_F(InputTest, TotalsAndUnitsAreLoadedOnlyOnRequest) {
    for (const std::string& content : std::vector<std::string>{
             "id,weight\n,kg\n1,2.5\n2,4\n", "id,weight\n1,2.5\n2,4\nAll,7\n", "name,weight\na,2\nb,4\nTotal:,6\n",
             "name;weight\r\na;2\r\n\"Grand Total\";2\r\n\r\n", "id,weight\n1,0.1\n2,0.2\n3,4\n,4.3\n",
             "id,name,weight\n1,a,2\n2,b,4\n3,c,1\n,Total,7\n,Printed 2025,\n",
             "id,name,weight\n,Total,7\n1,a,2\n2,b,4\n3,c,1\n",
             "name,weight\n" + duckdb::StringUtil::Repeat("a,1\n", 150'000) + "TOTAL,150000\n"}) {
        table.Clear();
        csv_options.keeps_summary_rows = false;
        EXPECT_THAT([&] { LoadCsv(content); }, FailsWith(ErrorCode::kInvalidInput, "input.csv", "--keep-summary-rows"))
            << content.substr(0, 50);
        csv_options.keeps_summary_rows = true;
        EXPECT_NO_THROW(LoadCsv(content));
    }
}

TEST_F(InputTest, UnlabelledTotalsAreRefusedInALargeAppend) {
    DefineTable("SELECT 'a' AS name, 1 AS weight");
    const std::string rows = "name,weight\n" + duckdb::StringUtil::Repeat("a,1\n", 150'000);
    EXPECT_THAT([&] { LoadCsv(rows + ",150000\n"); }, FailsWith(ErrorCode::kInvalidInput, "--keep-summary-rows"));
    EXPECT_NO_THROW(LoadPaths({WriteTextFile("input.csv", rows + ",7\n")}));
}

TEST_F(InputTest, DatesWithOneReadingNeedNoOption) {
    for (const char* dates : {"01/05/2024\n13/05/2024", "5/1/2024\n5/13/2024", "01.05.2024\n13.05.2024",
                              "1 May 2024\n13 May 2024", "01MAY2024\n13MAY2024"}) {
        table.Clear();
        EXPECT_EQ(LoadCsv(std::format("day\n{}\n", dates)), "2024-05-01;2024-05-13;") << dates;
    }
    DefineTable("SELECT NULL::TIMESTAMP AS due, '' AS note");
    LoadPaths({WriteTextFile("1.csv", "due,note\n5/13/2024 1:30 PM,13.05.2024\n"),
               WriteTextFile("2.csv", "due,note\n14/5/2024 9:00,a\n")});
    EXPECT_EQ(FormatRows(BuildStoredRowsQuery()), "2024-05-13 13:30:00|13.05.2024;2024-05-14 09:00:00|a;");
}

TEST_F(InputTest, PaddedValuesHaveTheTypesOfUnpaddedOnes) {
    EXPECT_EQ(LoadCsv("fee , paid , code\n 1.50 , TRUE , 07 \n 2 , false , 08 \n"), "1.5|true|07;2.0|false|08;");
    table.Clear();
    csv_options.delimiter = ",";
    EXPECT_EQ(LoadCsv("fee , paid , code\n 1.50 , TRUE , 07 \n 2 , false , 08 \n"), "1.5|true| 07 ;2.0|false| 08 ;");
}

TEST_F(InputTest, OtherEncodingsAreConverted) {
    using namespace std::string_literals;
    EXPECT_EQ(LoadCsv("\xfe\xff\0n\0\n\x20\xac"s), "€;");
    EXPECT_EQ(LoadCsv("\xff\xfen\0\n\0\xac\x20"s), "€;");
    EXPECT_THAT([&] { LoadCsv("\xff\xfen\0\n\0\xac"s); }, FailsWith(ErrorCode::kInvalidInput, "--encoding"));
    csv_options.encoding = "windows-1252";
    EXPECT_EQ(LoadCsv("n\n\x80\x92\xe9\n"), "€’é;");
}

TEST_F(InputTest, DataThatResemblesTotalsIsLoaded) {
    DefineTable("SELECT 1 AS q1, 1 AS total");
    EXPECT_NO_THROW(LoadPaths({WriteTextFile("input.csv", "q1,total\n")}));
    for (const char* content :
         {"id,total\n1,10\n2,20\n3,30\n", "kind,amount\ntotal,1\ntotal,5\n", "id\n007\n008\nA12\n",
          "name,amount\na,1\nTotal Freight,5\n", "amount\n0\n0\n0\n0\n0\n"}) {
        table.Clear();
        EXPECT_NO_THROW(LoadPaths({WriteTextFile("input.csv", content)})) << content;
    }
}

TEST_F(InputTest, OptionsDescribeASpreadsheetExport) {
    csv_options = {.encoding = "latin-1",
                   .skipped_row_count = 1,
                   .keeps_empty_rows = false,
                   .decimal_separator = ",",
                   .thousands_separator = ".",
                   .date_format = "%d.%m.%Y",
                   .null_texts = {"NA"}};
    EXPECT_EQ(LoadCsv("Report;;\nday;amount;name\n01.02.2024;1.234,5;caf\xe9\n;;\n02.02.2024;NA;b\n"),
              "2024-02-01|1234.5|café;2024-02-02|NULL|b;");
}

TEST_F(InputTest, TwoDigitYearIsNotReadAsAFullYear) {
    csv_options.date_format = "%d/%m/%Y";
    EXPECT_EQ(LoadCsv("day\n13/02/2026\n"), "2026-02-13;");
    EXPECT_NO_THROW(LoadCsv("day\n01/01/0001\n"));
    EXPECT_THAT([&] { LoadCsv("day\n13/02/26\n"); }, FailsWith(ErrorCode::kInvalidInput, "13/02/26", "%y"));
}

TEST_F(InputTest, TextThatACastWouldAlterIsRefused) {
    for (const auto& [type, text] : TextPairs{{"INTEGER", " + "},
                                              {"INTEGER", "1e"},
                                              {"DOUBLE", "+-1"},
                                              {"INTEGER", "."},
                                              {"UBIGINT", "-1"},
                                              {"BIGINT", "1e2000000000"},
                                              {"DECIMAL(4,2)", "9.9999e1"},
                                              {"TIME", "12:30.5"},
                                              {"TIMESTAMP", "2026-07-02 12:30:45:123"},
                                              {"TIMESTAMPTZ", "2026-07-02 12:30:45:123+02"},
                                              {"TIMESTAMPTZ", "2026-07-02 13:00:00 IST"},
                                              {"TIMESTAMPTZ", "2026-07-02 13:00:00 UTC+2"},
                                              {"TIMESTAMPTZ", "2026-07-02 13:00:00+02 Europe/London"},
                                              {"TIMESTAMPTZ", "2026-07-02 13:00:00 Europe/Nowhere"},
                                              {"TIMESTAMPTZ", "2026-03-29 02:30:00 Europe/Berlin"},
                                              {"TIMESTAMPTZ", "2026-10-25 02:30:00 Europe/Berlin"}}) {
        DefineTable(std::format("SELECT NULL::{} AS amount", type));
        EXPECT_THAT([&] { LoadCsv("amount\n" + text); },
                    FailsWith(ErrorCode::kInvalidInput, "input.csv", "amount", text));
    }
}

TEST_F(InputTest, FormatKeepsZonesAndNanoseconds) {
    csv_options.timestamp_format = "%d/%m/%Y %H:%M:%S.%n %Z";
    DefineTable("SELECT NULL::TIMESTAMP_NS AS due");
    EXPECT_EQ(LoadCsv("due\n02/07/2026 13:00:00.123456789 UTC"), "2026-07-02 13:00:00.123456789;");
    EXPECT_THAT([&] { LoadCsv("due\n02/07/2026 13:00:00.0 Europe/London"); }, FailsWith(ErrorCode::kInvalidInput));
    DefineTable("SELECT NULL::TIMESTAMPTZ AS due");
    EXPECT_EQ(LoadCsv("due\n02/07/2026 13:00:00.0 Europe/London"), "2026-07-02 12:00:00+00;");
    EXPECT_THAT([&] { LoadCsv("due\n02/07/2026 13:00:00.0 BST"); }, FailsWith(ErrorCode::kInvalidInput, "BST"));
}

TEST_F(InputTest, OneFormatGivesTheOrderOfDayAndMonthForBothTypes) {
    DefineTable("SELECT NULL::DATE AS day, NULL::TIMESTAMP AS due, NULL::TIMESTAMP AS iso");
    for (const auto& options : {CsvOptions{.date_format = "%m.%d.%Y"}, CsvOptions{.date_format = "%-m.%-d.%Y"}}) {
        csv_options = options;
        EXPECT_EQ(LoadCsv("day,due,iso\n03.04.2026,03.04.2026 10:00,2026-03-04 11:00\n"),
                  "2026-03-04|2026-03-04 10:00:00|2026-03-04 11:00:00;");
    }
    csv_options = {.timestamp_format = "%m.%d.%Y %H:%M"};
    EXPECT_EQ(LoadCsv("day,due,iso\n03.04.2026,03.04.2026 10:00,\n"), "2026-03-04|2026-03-04 10:00:00|NULL;");
}

TEST_F(InputTest, ThousandsSeparatorOnlySeparatesGroupsOfThree) {
    csv_options = {.delimiter = ";", .decimal_separator = ",", .thousands_separator = "."};
    DefineTable("SELECT NULL::DOUBLE AS amount");
    EXPECT_EQ(LoadCsv("amount\n -1.234.567,5 \n"), "-1234567.5;");
    for (const std::string text : {"0.125", ".125", "1.234.5678", "1,234.567"}) {
        EXPECT_THAT([&] { LoadCsv("amount\n" + text); }, FailsWith(ErrorCode::kInvalidInput, text));
    }
}

TEST_F(InputTest, SkippedLinesAreCountedOnce) {
    csv_options.has_header = false;
    for (csv_options.skipped_row_count = 1; csv_options.skipped_row_count <= 2; ++csv_options.skipped_row_count) {
        EXPECT_EQ(LoadCsv("\"Report\r\nMarch\",\na,b\nc,d\n"), "a|b;c|d;");
    }
    csv_options.skipped_row_count = 1;
    EXPECT_THAT([&] { LoadCsv("\"Report\na,b\nc,\"d\"\ne,f\n"); }, FailsWith(ErrorCode::kInvalidInput, "quote"));
}

TEST_F(InputTest, OneColumnCanHaveTrailingDelimiters) { EXPECT_EQ(LoadCsv("name\na,\nb,\n"), "a;b;"); }

TEST_F(InputTest, DeclaredDelimiterIsUsed) {
    for (const std::string declaration : {"sep=;", "\uFEFFSEP=;", "\"sep=;\"", "sep=;;"}) {
        EXPECT_EQ(LoadCsv(declaration + "\na,b;c,d\ne,f;g,h\n"), "e,f|g,h;") << declaration;
    }
    csv_options.has_header = false;
    EXPECT_EQ(LoadCsv("sep=;\ne,f;g,h\n"), "e,f|g,h;");
}

TEST_F(InputTest, BooleansNeedOneSpelling) {
    for (const auto& [values, expected] : TextPairs{
             {"t\nf", "true;false;"}, {"Yes\nNO", "true;false;"}, {"T\nF\nf", "T;F;f;"}, {"true\nF", "true;F;"}}) {
        table.Clear();
        EXPECT_EQ(LoadCsv("code\n" + values), expected);
    }
}

TEST_F(InputTest, PatternsNameEachVisibleFileOnce) {
    const std::string root = directory.GetPath() / "export";
    std::filesystem::create_directories(root + "/_temporary");
    const std::string path = WriteTextFile("export/part.csv", "id\n1\n");
    const std::string hidden_path = WriteTextFile("export/.part.csv", "id\n1\n");
    WriteTextFile("export/_temporary/part.csv", "id\n1\n");
    std::filesystem::create_symlink(path, root + "/latest.csv");
    EXPECT_THAT(ExpandInputPatterns(session, {path, root + "/./part.csv", root + "/**/*.csv", root + "/.p*"}),
                testing::ElementsAre(path, hidden_path));
}

TEST_F(InputTest, NamesAreNeverInterpreted) {
    WriteTextFile("it's 1.csv", "other\n5\n");
    LoadPaths({WriteTextFile("it's [1].csv", "\"a\"\"b\",it's,file_path,select\n1,2,3,4\n")});
    EXPECT_EQ(table.columns(0).name(), "a\"b");
    EXPECT_EQ(FormatRows(BuildStoredRowsQuery()), "1|2|3|4;");
}

TEST_F(InputTest, NewTableTakesTheCommonTypeOfItsFiles) {
    WriteTextFile("1.csv", "amount\n1\n");
    WriteTextFile("2.csv", "amount\n2.5\n");
    LoadPaths({directory.GetPath() / "*.csv", WriteParquetFile("SELECT 3 AS amount")});
    EXPECT_EQ(FormatRows(BuildStoredRowsQuery()), "1.0;2.5;3.0;");
}

}  // namespace
}  // namespace splitplan
