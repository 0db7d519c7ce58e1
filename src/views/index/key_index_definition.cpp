#include "views/index/key_index_definition.hpp"

#include <absl/strings/match.h>

#include <algorithm>

#include "base/error.hpp"
#include "ingest/row_expression.hpp"
#include "plan/sql_quoting.hpp"
#include "views/matching/time_grain.hpp"

namespace splitplan::views {
namespace {

/// A lookup among 2 trillion rows has about two false candidates.
constexpr int kKeyHashBitCount = 40;
constexpr size_t kMaxRangeKeyCount = 64;

duckdb::LogicalType ParseColumnType(const proto::ColumnSchema& column) {
    return duckdb::TransformStringToLogicalType(column.type());
}

/// Returns the column of the partitions, and the first cluster column. A table without either is stored in the order of
/// arrival, which its first time column, or else its first integer column, probably follows.
std::vector<const proto::ColumnSchema*> ChooseLocators(const proto::TableSchema& table,
                                                       const proto::ColumnSchema& key) {
    std::vector<const proto::ColumnSchema*> locators;
    const auto add_locator = [&](const auto& matches) {
        const auto column = std::ranges::find_if(table.columns(), [&](const proto::ColumnSchema& candidate) {
            const duckdb::LogicalType type = ParseColumnType(candidate);
            return &candidate != &key && std::ranges::count(locators, &candidate) == 0 &&
                   (IsIndexableType(type) || IsTimeType(type)) && matches(candidate, type);
        });
        if (column != table.columns().end()) {
            locators.push_back(&*column);
        }
    };
    if (!table.partition_by().empty()) {
        IngestSession session({});
        const RowExpression partition = AnalyzeRowExpression(session, table, table.partition_by(), "partition_by");
        add_locator([&](const proto::ColumnSchema& column, const duckdb::LogicalType&) {
            return std::ranges::any_of(partition.column_indexes, [&](size_t index) {
                return &table.columns(static_cast<int>(index)) == &column;
            });
        });
    }
    add_locator([&](const proto::ColumnSchema& column, const duckdb::LogicalType&) {
        return !table.cluster_column_ids().empty() && table.cluster_column_ids(0) == column.column_id();
    });
    if (locators.empty()) {
        add_locator([](const proto::ColumnSchema&, const duckdb::LogicalType& type) { return IsTimeType(type); });
    }
    if (locators.empty()) {
        add_locator([](const proto::ColumnSchema&, const duckdb::LogicalType& type) { return type.IsIntegral(); });
    }
    return locators;
}

}  // namespace

bool IsIndexableType(const duckdb::LogicalType& type) {
    using enum duckdb::LogicalTypeId;
    constexpr std::array kIntegerTypes{TINYINT, SMALLINT, INTEGER, BIGINT, UTINYINT, USMALLINT, UINTEGER};
    return type.id() == VARCHAR ? !type.HasAlias() && duckdb::StringType::GetCollation(type).empty()
                                : std::ranges::count(kIntegerTypes, type.id()) > 0;
}

std::string FormatKeyHash(const std::string& column_name, const duckdb::LogicalType& type) {
    return std::format("CAST(hash(CAST({} AS {})) >> CAST({} AS UBIGINT) AS BIGINT)", QuoteSqlIdentifier(column_name),
                       type.IsIntegral() ? "BIGINT" : "VARCHAR", 64 - kKeyHashBitCount);
}

int64_t HashKey(const pruning::Point& key) {
    const auto* text = std::get_if<std::string>(&key);
    const duckdb::Value value =
        text != nullptr ? duckdb::Value::BLOB_RAW(*text) : duckdb::Value::BIGINT(std::get<int64_t>(key));
    return static_cast<int64_t>(value.Hash() >> (64 - kKeyHashBitCount));
}

std::string MakeKeyIndexQuery(const proto::TableSchema& table, const std::string& column_name) {
    const auto key = std::ranges::find_if(table.columns(), [&](const proto::ColumnSchema& column) {
        return absl::EqualsIgnoreCase(column.name(), column_name);
    });
    if (key == table.columns().end()) {
        throw Error(ErrorCode::kInvalidArgument, R"(table "{}" has no column "{}" to index)", table.name(),
                    column_name);
    }
    const duckdb::LogicalType type = ParseColumnType(*key);
    if (!IsIndexableType(type)) {
        throw Error(ErrorCode::kUnsupported,
                    "column \"{}\" has the type {}, but an index needs VARCHAR or an integer type within BIGINT",
                    key->name(), key->type());
    }
    std::string columns = std::format("{} AS {}", FormatKeyHash(key->name(), type), kKeyHashName);
    for (const proto::ColumnSchema* locator : ChooseLocators(table, *key)) {
        const std::string name = QuoteSqlIdentifier(locator->name());
        columns += IsTimeType(ParseColumnType(*locator)) ? std::format(", date_trunc('day', {})", name) : ", " + name;
    }
    return std::format("SELECT {} FROM {}", columns, QuoteSqlIdentifier(table.name()));
}

std::vector<pruning::Point> ListRangeKeys(const proto::ColumnRange& range) {
    const pruning::ValueSet values(range);
    std::vector<pruning::Point> keys;
    for (const pruning::Interval& interval : values.GetIntervals()) {
        if (std::holds_alternative<pruning::NegativeInfinity>(interval.begin)) {
            return {};
        }
        for (pruning::Point key = interval.begin; key < interval.end; key = pruning::GetSuccessor(key)) {
            if (keys.size() == kMaxRangeKeyCount) {
                return {};
            }
            keys.push_back(key);
        }
    }
    return keys;
}

}  // namespace splitplan::views
