// Mutates valid input of each parser that reads a client's bytes. The address sanitizer checks the same runs.
#include <gtest/gtest.h>
#include <duckdb/main/connection.hpp>
#include <duckdb/main/database.hpp>

#include "gateway/protocol/bytes.hpp"
#include "gateway/protocol/frontend_messages.hpp"
#include "gateway/statements/statement.hpp"
#include "gateway/types/numeric_format.hpp"
#include "gateway/types/parameter_decoder.hpp"
#include "gateway/types/value_encoder.hpp"
#include "unit/byte_mutation.hpp"

namespace splitplan {
namespace {

using namespace std::string_literals;

/// Calls `parse` with mutations of `seeds`, which must be valid. Each call must return or throw an error of the user.
void FuzzParser(const std::vector<std::string>& seeds, int mutation_count,
                const std::function<void(const std::string&)>& parse) {
    std::ranges::for_each(seeds, parse);
    std::mt19937 random(1);
    int refusal_count = 0;
    for (int index = 0; index < mutation_count; ++index) {
        std::string bytes = seeds[random() % seeds.size()];
        for (size_t count = 1 + (random() % 3); count > 0 && !bytes.empty(); --count) {
            bytes = MutateBytes(bytes, random);
        }
        try {
            parse(bytes);
        } catch (const std::exception& exception) {
            ASSERT_NE(SqlError::Convert(exception).GetCode(), "XX000")
                << exception.what() << testing::PrintToString(bytes);
            ++refusal_count;
        }
    }
    EXPECT_GT(refusal_count, 0);
    EXPECT_LT(refusal_count, mutation_count);
}

std::string EncodeMessage(const std::string& type, const std::string& body) {
    std::string bytes = type;
    AppendInteger(static_cast<int32_t>(body.size() + 4), bytes);
    return bytes + body;
}

std::string EncodeValue(duckdb::ClientContext& context, const duckdb::Value& value, bool is_binary) {
    duckdb::Vector values(value);
    std::string bytes;
    ValueEncoder(context, values, 1, ChooseColumnType(value.type()), is_binary).AppendValue(0, bytes);
    return bytes;
}

TEST(InputFuzzTest, InitialMessagesAreParsedOrRefused) {
    const std::vector seeds = {EncodeMessage("", "\0\3\0\0user\0ann\0options\0-c a=b\0\0"s),
                               EncodeMessage("", "\4\322\26\57"), EncodeMessage("", "\4\322\26\56abcdefgh")};
    FuzzParser(seeds, 20'000, [](const std::string& bytes) {
        const size_t size = GetInitialMessageSize(bytes);
        ASSERT_LE(size, 10'000U);
        ParseInitialMessage(ByteReader(bytes).ReadBytes(size));
    });
}

TEST(InputFuzzTest, MessagesAreParsedOrRefused) {
    const std::vector seeds = {
        EncodeMessage("Q", "SELECT 1\0"s),
        EncodeMessage("P", "s\0SELECT $1\0\0\2\0\0\0\27\0\0\0\0"s),
        EncodeMessage("B", "p\0s\0\0\2\0\0\0\1\0\2\0\0\0\3abc\377\377\377\377\0\1\0\1"s),
        EncodeMessage("D", "Pp\0"s) + EncodeMessage("E", "p\0\0\0\0\7"s) + EncodeMessage("S", ""),
        EncodeMessage("C", "Ss\0"s) + EncodeMessage("H", "") + EncodeMessage("d", "row") + EncodeMessage("X", ""),
    };
    FuzzParser(seeds, 50'000, [](std::string_view bytes) {
        while (!bytes.empty()) {
            const size_t size = GetMessageSize(bytes, /*is_authenticated=*/true);
            const FrontendMessage message = ParseFrontendMessage(ByteReader(bytes).ReadBytes(size));
            if (const auto* bind = std::get_if<BindMessage>(&message)) {
                const size_t format_count = bind->parameter_formats.codes.size();
                ASSERT_TRUE(format_count <= 1 || format_count == bind->parameters.size());
            }
            bytes.remove_prefix(size);
        }
    });
}

TEST(InputFuzzTest, StatementsAreParsedOrRefused) {
    const std::vector<std::string> seeds = {
        "BEGIN ISOLATION LEVEL READ COMMITTED, READ ONLY; SAVEPOINT \"a\"\"b\"; ROLLBACK TO s; COMMIT",
        "SET LOCAL search_path TO a.b, 'c''d', E'\\t'; RESET ALL; SHOW TIME ZONE -- comment",
        "DECLARE c BINARY CURSOR WITH HOLD FOR SELECT $1; FETCH FORWARD 3 IN c; CLOSE ALL; DEALLOCATE s",
        "COPY t (a, b) TO STDOUT (FORMAT csv, HEADER, DELIMITER '|'); COPY (SELECT $$;$$) TO STDOUT",
        "SELECT a::pg_catalog.text FROM pg_class /* ; */ WHERE b OPERATOR(pg_catalog.~) 'x' COLLATE pg_catalog.default",
    };
    FuzzParser(seeds, 10'000, [](const std::string& sql) { ParseStatements(sql.substr(0, sql.find('\0'))); });
}

TEST(InputFuzzTest, ParametersAreRefusedOrSurviveRoundTrip) {
    duckdb::DuckDB database(nullptr);
    duckdb::Connection connection(database);
    duckdb::ClientContext& context = *connection.context;
    const auto samples = connection.Query(R"(
        SELECT -1234567.000120, 'é and text', DATE '2026-02-03', TIMESTAMP '1999-12-31 23:59:59.5',
            TIMETZ '01:02:03+04', ['a "b"', NULL, 'c'], [1.5, -20.25], [1, 2]::SMALLINT[])");
    for (size_t column_index = 0; column_index < samples->ColumnCount(); ++column_index) {
        const duckdb::Value sample = samples->GetValue(column_index, 0);
        const ColumnType type = ChooseColumnType(sample.type());
        for (const bool is_binary : {false, true}) {
            const std::string seed = EncodeValue(context, sample, is_binary);
            EXPECT_EQ(DecodeParameter(context, type, is_binary, seed), sample);
            FuzzParser({seed}, 500, [&](const std::string& bytes) {
                const duckdb::Value value = DecodeParameter(context, type, is_binary, bytes);
                // A number beyond DECIMAL becomes a DOUBLE.
                const ColumnType value_type = ChooseColumnType(value.type());
                const duckdb::Value copy =
                    DecodeParameter(context, value_type, true, EncodeValue(context, value, true));
                ASSERT_TRUE(duckdb::Value::NotDistinctFrom(copy, value)) << testing::PrintToString(bytes);
            });
        }
    }
}

TEST(NumericFormatTest, BinaryFormatHasDigitsOfBase10000) {
    std::string bytes;
    AppendBinaryNumeric("-120000.00340", bytes);
    EXPECT_EQ(bytes, "\0\3\0\1\100\0\0\5\0\14\0\0\0\42"s);
    ByteReader reader(bytes);
    EXPECT_EQ(ParseNumeric(ReadBinaryNumeric(reader)).ToString(), "-120000.00340");
}

}  // namespace
}  // namespace splitplan
