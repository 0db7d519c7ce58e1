#include "views/view_definition.hpp"

#include <gtest/gtest.h>

#include "base/error.hpp"
#include "unit/staging/stage_executor.hpp"

namespace splitplan::test {
namespace {

class ViewDefinitionTest : public testing::Test {
protected:
    ViewDefinitionTest() : connection(database) {
        const auto rows = connection.Query(R"(
            CREATE TABLE sales AS
            SELECT i AS id, (i % 7)::INTEGER AS store, nullif(i % 5, 0)::DECIMAL(9, 2) AS price, i / 4 AS ratio,
                   TIMESTAMP '2026-01-30' + to_hours(i) AS sold_at,
                   TIMESTAMPTZ '2026-01-30 00:00:00+00' + to_hours(i) AS paid_at, 'x' || i % 3 AS "odd ""name"
            FROM range(200) numbers(i))");
        for (const auto description = connection.TableInfo("sales"); const auto& column : description->columns) {
            proto::ColumnSchema& schema = *table.add_columns();
            schema.set_column_id(table.columns_size());
            schema.set_name(column.Name());
            schema.set_type(column.Type().ToString());
        }
        connection.BeginTransaction();
    }

    RowList FetchSorted(const std::string& sql) {
        return FetchRows(*connection.Query("FROM (" + sql + ") ORDER BY ALL"));
    }

    duckdb::DuckDB database;
    duckdb::Connection connection;
    proto::TableSchema table;
};

TEST_F(ViewDefinitionTest, MergedPartsEqualOnePartInEveryTimeZone) {
    const std::vector<std::pair<std::string, size_t>> cases = {
        {"SELECT count(*), avg(price) FROM sales", 1},
        {"SELECT sold_at::DATE AS day, s.store, sum(id) FILTER (price > 2) FROM wh.sales s GROUP BY day, 2", 63},
        {"SELECT date_trunc('month', paid_at), min(ratio), max(\"odd \"\"name\") FROM sales GROUP BY ALL", 2},
        {"SELECT store // 4, count(DISTINCT price) FROM sales WHERE id >= 10 GROUP BY ALL", 10},
        {"SELECT id, price * 2 FROM sales WHERE store = 3", 29},
        {"SELECT price FROM sales QUALIFY row_number() OVER (PARTITION BY paid_at::DATE ORDER BY id DESC) <= 2", 18},
    };
    for (const auto& [sql, expected_row_count] : cases) {
        SCOPED_TRACE(sql);
        EXPECT_EQ(views::FindBaseTableName(sql), "sales");
        const auto view = views::AnalyzeView(*connection.context, sql, table);
        FetchRows(*connection.Query("SET TimeZone = 'UTC'"));
        const RowList expected = FetchSorted(views::MakeBuildSql(view, "FROM sales"));
        EXPECT_EQ(expected.size(), expected_row_count);
        FetchRows(*connection.Query("SET TimeZone = 'Asia/Kolkata'"));
        const auto parts = std::format("({}) UNION ALL ({})", views::MakeBuildSql(view, "FROM sales WHERE id % 3 = 0"),
                                       views::MakeBuildSql(view, "FROM sales WHERE id % 3 > 0"));
        EXPECT_EQ(testing::PrintToString(FetchSorted(views::MakeMergeSql(view, parts))),
                  testing::PrintToString(expected));
        EXPECT_TRUE(FetchSorted(views::MakeBuildSql(view, "FROM sales WHERE id < 0")).empty());
    }
}

TEST_F(ViewDefinitionTest, ComputesCoarserViewFromFinerView) {
    const auto analyze_view = [&](const std::string& columns, const std::string& condition = "id > 3") {
        const auto sql = std::format("SELECT {} FROM sales WHERE {} GROUP BY ALL", columns, condition);
        return views::AnalyzeView(*connection.context, sql, table);
    };
    const auto fine = analyze_view("store, id % 2, sold_at::DATE, max(id), avg(price)");
    const auto coarse = analyze_view("date_trunc('month', sold_at), id % 2, sum(price)");
    const auto rollup = views::MakeRollupSql(coarse, fine, views::MakeBuildSql(fine, "FROM sales"));
    EXPECT_EQ(FetchSorted(rollup.value_or("")), FetchSorted(views::MakeBuildSql(coarse, "FROM sales")));
    EXPECT_FALSE(views::MakeRollupSql(coarse, analyze_view("id % 2, date_trunc('week', sold_at), sum(price)"), ""));
    EXPECT_FALSE(views::MakeRollupSql(coarse, analyze_view("id % 2, sold_at::DATE, sum(id)"), ""));
    EXPECT_FALSE(views::MakeRollupSql(coarse, analyze_view("id % 2, sold_at::DATE, sum(price)", "id > 4"), ""));
}

TEST_F(ViewDefinitionTest, RefusesQueriesWhosePartsCannotBeMerged) {
    for (const char* sql : {
             "DELETE FROM sales",
             "SELECT id FROM sales; SELECT 1",
             "SELECT * FROM sales",
             "SELECT id FROM sales JOIN sales USING (id)",
             "SELECT id FROM sales LIMIT 3",
             "SELECT id FROM sales WHERE id IN (SELECT 1)",
             "SELECT id FROM sales WHERE random() < 0.5",
             "SELECT id FROM sales WHERE sold_at > current_date",
             "SELECT id FROM sales WHERE paid_at > '2026-02-01'",
             "SELECT hour(paid_at), count(*) FROM sales GROUP BY ALL",
             "SELECT ratio, count(*) FROM sales GROUP BY ALL",
             "SELECT store FROM sales GROUP BY store HAVING count(*) > 1",
             "SELECT store FROM sales GROUP BY ROLLUP (store)",
             "SELECT id, count(*) FROM sales GROUP BY store",
             "SELECT sum(price) / count(*) FROM sales",
             "SELECT list(id) FROM sales",
             "SELECT rank() OVER (ORDER BY id) FROM sales",
             "SELECT id FROM sales QUALIFY rank() OVER (ORDER BY id) <= 3",
         }) {
        try {
            views::AnalyzeView(*connection.context, sql, table);
            ADD_FAILURE() << "accepted " << sql;
        } catch (const Error& error) {
            EXPECT_EQ(error.GetCode(), ErrorCode::kUnsupported) << error.what();
        }
    }
}

}  // namespace
}  // namespace splitplan::test
