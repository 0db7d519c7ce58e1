// Compares staged execution with plain DuckDB, one SQL feature at a time.
#include <format>

#include "unit/staging/staging_fixture.hpp"

namespace splitplan::test {
namespace {

class StagedResultsTest : public StagingFixture {
protected:
    /// Substitutes pairs of local and remote tables of different sizes for {0} and {1}.
    void ExpectCorrectForTablePairs(const std::vector<std::string>& patterns) {
        const std::vector<std::pair<std::string, std::string>> table_pairs = {
            {"facts", "local_keys"},  {"local_keys", "facts"},       {"dimensions", "events"},
            {"events", "dimensions"}, {"local_empty", "dimensions"}, {"dimensions", "local_empty"}};
        for (const auto& pattern : patterns) {
            for (const auto& [left, right] : table_pairs) {
                ExpectCorrectResults({std::vformat(pattern, std::make_format_args(left, right))});
            }
        }
    }
};

TEST_F(StagedResultsTest, Filters) {
    for (const char* predicate : {"v > 10 AND v <= 40",
                                  "v BETWEEN 5 AND 7 OR v = 30",
                                  "k IN (3, 9)",
                                  "k IN (1, 3, 5, 7, 9, 30, NULL) AND v < 50",
                                  "k NOT IN (1, 3, 5, 7, 9, 30)",
                                  "v < 0 OR k > 30",
                                  "v IS NULL",
                                  "label LIKE 'a%'",
                                  "label >= 'b'",
                                  "label COLLATE nocase = 'ANT'",
                                  "moment::DATE <= DATE '2026-01-05'",
                                  "moment::DATE = DATE '2026-01-05'",
                                  "day > TIMESTAMP '2026-01-05 12:00'",
                                  "amount < 100.005",
                                  "ratio > 400",
                                  "g < 100000",
                                  "v::VARCHAR > '5'",
                                  "moment > TIMESTAMPTZ '2026-01-20 00:00:00+05'",
                                  "NOT v > 3",
                                  "false"}) {
        ExpectCorrectResult(std::format("FROM facts WHERE {}", predicate));
    }
}

TEST_F(StagedResultsTest, Joins) {
    for (const char* type : {"INNER", "LEFT", "RIGHT", "FULL", "SEMI", "ANTI"}) {
        for (const char* condition :
             {"a.k = b.k", "a.k IS NOT DISTINCT FROM b.k", "a.k = b.k AND a.v > b.v", "a.k + 1 = b.id AND a.g = b.g",
              "a.moment::DATE = b.day", "a.v BETWEEN b.k AND b.k + 1", "a.k = b.k OR a.v = b.v"}) {
            ExpectCorrectForTablePairs(
                {std::format("SELECT COLUMNS('id') FROM {{0}} a {} JOIN {{1}} b ON {}", type, condition)});
        }
    }
}

TEST_F(StagedResultsTest, AsofJoinNeverMatchesNull) {
    const auto expect_nearest_values = [&] {
        for (const std::string comparison : {">=", ">", "<=", "<"}) {
            const auto condition = std::format("a.k = b.k AND a.v {} b.v", comparison);
            ExpectCorrectResult("SELECT a.id, b.v FROM local_wide a ASOF LEFT JOIN facts b ON " + condition,
                                std::format("SELECT id, (SELECT {}(b.v) FROM facts b WHERE {}) FROM local_wide a",
                                            comparison[0] == '>' ? "max" : "min", condition));
        }
    };
    expect_nearest_values();
    ForceShuffles();
    expect_nearest_values();
}

TEST_F(StagedResultsTest, QuantifiedComparisonOfNestedValuesWithNulls) {
    for (const std::string value :
         {"{x: nullif(id % 3, 0), y: nullif(id % 5, 0)}", "[nullif(id % 3, 0), 1][:id % 4]"}) {
        for (const std::string comparison : {"<", "<=", ">", ">=", "<>"}) {
            // DuckDB uses a nested loop for fewer than 5 rows.
            const auto tables = std::format(
                "WITH a AS (SELECT id, if(id % 11 = 0, NULL, {0}) s FROM facts), "
                "b AS (SELECT {0} s FROM (VALUES (1), (5), (6)) t(id)) ",
                value);
            ExpectCorrectResult(
                tables + std::format("SELECT id, s {} ANY (FROM b) FROM a", comparison),
                tables + std::format("SELECT id, bool_or(a.s {} b.s) FROM a, b GROUP BY id", comparison));
        }
    }
}

TEST_F(StagedResultsTest, VarianceOfEqualValuesIsZero) {
    ExpectCorrectResult("SELECT k, stddev(0.1 + id::DOUBLE * 0) = 0 FROM facts GROUP BY k");
}

TEST_F(StagedResultsTest, AsofAndCrossJoins) {
    ExpectCorrectForTablePairs({
        "SELECT a.id, b.id FROM {0} a ASOF JOIN {1} b ON a.id >= b.id + 3 AND a.g = b.g",
        "SELECT a.id, b.v FROM {0} a ASOF JOIN {1} b ON a.k = b.k AND a.id <= b.v",
        "SELECT a.id, b.id FROM {0} a ASOF LEFT JOIN {1} b ON a.v < b.id",
        "SELECT a.id, b.id FROM {0} a ASOF RIGHT JOIN {1} b ON a.g = b.g AND a.id >= b.id",
        "SELECT count(*), sum(a.v * b.v) FROM {0} a, {1} b",
        "SELECT count(*), sum(a.v), sum(b.v) FROM {0} a POSITIONAL JOIN {1} b",
    });
}

TEST_F(StagedResultsTest, Subqueries) {
    ExpectCorrectForTablePairs({
        "SELECT id, k IN (SELECT k FROM {1}), k IN (SELECT k FROM {1} WHERE k > 5), k IN (SELECT k + 99 FROM {1} WHERE "
        "k > 0) FROM {0}",
        "SELECT id FROM {0} WHERE k NOT IN (SELECT k FROM {1} WHERE v > 1000)",
        "SELECT id, v > ALL (SELECT v FROM {1} WHERE v < 30), v < ANY (SELECT k FROM {1}) FROM {0}",
        "SELECT id FROM {0} a WHERE v > 3 AND NOT EXISTS (FROM {1} b WHERE a.k = b.k AND b.v > 60)",
        "SELECT id FROM {0} a WHERE g = 1 OR EXISTS (FROM {1} b WHERE a.k = b.k AND b.v <> a.v)",
        "SELECT id, g IN (SELECT g FROM {1} b WHERE a.k = b.k), v > ANY (SELECT v FROM {1} b WHERE a.k = b.k) FROM {0} "
        "a",
        "SELECT id, (SELECT count(*) FROM {1} b WHERE a.k = b.k), (SELECT label FROM {1} b WHERE b.id = a.k) FROM {0} "
        "a",
        "SELECT id FROM {0} WHERE v > (SELECT avg(v) FROM {1})",
        "SELECT a.id, n.id FROM {0} a, LATERAL (SELECT id FROM {1} b WHERE a.k = b.k ORDER BY v, id LIMIT 2) n",
        "SELECT id FROM {0} a WHERE EXISTS (FROM {1} b WHERE b.k = a.k AND b.v > (SELECT avg(v) FROM events c WHERE "
        "c.g = a.g AND c.k = b.k))",
    });
}

TEST_F(StagedResultsTest, SetOperations) {
    ExpectCorrectForTablePairs(
        {"SELECT count(*) FROM (SELECT label COLLATE nocase FROM {0} UNION SELECT label FROM {1})"});
    for (const char* operation : {"UNION", "UNION ALL", "EXCEPT", "EXCEPT ALL", "INTERSECT", "INTERSECT ALL"}) {
        ExpectCorrectForTablePairs({
            std::format("SELECT k, g FROM {{0}} {} SELECT k, g FROM {{1}}", operation),
            std::format("SELECT t.g, sum(v) FROM (SELECT k, g FROM {{0}} {} SELECT k, g FROM {{1}}) t JOIN local_keys "
                        "USING (k) GROUP BY ALL",
                        operation),
        });
    }
}

TEST_F(StagedResultsTest, Aggregates) {
    for (const char* aggregates : {
             "count(*), count(v), sum(v), sum(amount), sum(ratio), min(label), max(moment), count_if(v > 3), sum(v + "
             "1)",
             "avg(g), avg(v), avg(id * 1234567890123457), avg(amount), avg((v / 7)::DECIMAL(4, 2)), "
             "avg(amount::DECIMAL(38, 25)), avg(ratio)",
             "count(*) FILTER (v > 50), avg(v) FILTER (k = 3), bool_and(v > 0), bit_xor(k), max([g, k]), min({'a': v})",
             "count(DISTINCT k), sum(DISTINCT k), avg(DISTINCT k) FILTER (v > 9), avg(amount)",
             "count(DISTINCT k), count(DISTINCT label), count(*), list_sort(list(DISTINCT v))",
             "median(v), median(amount), median(label), median(day), count(DISTINCT k), avg(v)",
             "quantile_cont(v, [0.1, 0.9]), quantile_disc(amount, 0.3), mad(v), median(v) FILTER (k > 5), max(v, 3)",
             "string_agg(label, ',' ORDER BY id), list(v ORDER BY id DESC), histogram(k), avg(moment)",
             "arg_max(label, id), arg_min(v, id), first(v ORDER BY id), last(k ORDER BY id), first(v) FILTER (id = 7)",
             "lower(min(label COLLATE nocase)), count(DISTINCT label COLLATE nocase), approx_count_distinct(k)",
             "stddev(v + 1e6) rounded_a, var_pop(amount) rounded_b, var_samp(v) FILTER (id < 2) rounded_c, "
             "stddev_pop(DISTINCT k) rounded_d",
         }) {
        ExpectCorrectResults({
            std::format("SELECT {} FROM facts", aggregates),
            std::format("SELECT {} FROM facts WHERE v > 1000", aggregates),
            std::format("SELECT g, id % 7, {} FROM facts GROUP BY ALL ORDER BY ALL", aggregates),
            std::format("SELECT g, label, grouping(g, label), {} FROM facts GROUP BY CUBE (g, label)", aggregates),
            std::format("SELECT g, label, {} FROM facts GROUP BY g, ROLLUP (label)", aggregates),
            std::format("SELECT g, {} FROM facts WHERE v > 1000 GROUP BY ROLLUP (g)", aggregates),
        });
    }
}

TEST_F(StagedResultsTest, HolisticAggregatesMergeFromPartialStates) {
    for (const char* aggregates : {
             "quantile_cont(v, [0, 0.013, 0.5, 1]), quantile_cont(v, -0.3), quantile_cont(v, 0.7) FILTER (k > 5), "
             "count(*)",
             "quantile_disc(v, [0, 0.1, 0.35, 1]), quantile_disc(v, 0.1::DOUBLE), quantile_disc(v, [-0.1, -0.7])",
             "quantile_cont(amount, 0.37), quantile_cont(amount::DECIMAL(30, 5), [0.37]), median((v / 7)::DECIMAL(4, "
             "2))",
             "quantile_cont(ratio, 0.9), quantile_cont(ratio::FLOAT, 0.31), median(id::HUGEINT), median(id::UBIGINT)",
             "quantile_disc(if(id % 9 = 0, 'nan', ratio), [0.5, 0.95]), median(if(id % 3 = 0, 'inf', ratio))",
             "quantile_cont(day, 0.33), quantile_cont(moment, 0.71), median(moment::TIME), median(moment::TIMESTAMP_S)",
             "quantile_disc(label, 0.4), median(if(id % 2 = 0, upper(label), label) COLLATE nocase), "
             "median(to_days(v))",
             "quantile_disc([g, k], 0.4), quantile_disc([g, k], [0.4, 0.6]), median(v > 30), median({'a': label})",
             "reservoir_quantile(v, [0.2, 0.9]), reservoir_quantile(v, 0.5), sum(DISTINCT k), corr(v, k) rounded_a",
             "histogram(label), histogram(v) FILTER (k > 5), histogram(amount), histogram(day), histogram(v > 3)",
             "mode(if(id % 11 > 0, 'x', label)), mode(if(id % 5 = 0, 1.5, 'nan'::DOUBLE)), mode(id) FILTER (id = 7)",
             "quantile_disc(-(ratio * 0), 0.5)::VARCHAR, mode(-(ratio * 0))::VARCHAR",
             "approx_top_k(least(id % 8, 2), 1), list_sort(approx_top_k(label, 50))",
             "approx_quantile(v, [0.1, 0.5]), approx_quantile(amount, 0.9), approx_quantile(moment, 0.25), "
             "approx_quantile(if(id % 9 = 0, 'inf', ratio), 0.5) FILTER (k > 5), median(v)",
         }) {
        ExpectCorrectResults({
            std::format("SELECT {} FROM facts", aggregates),
            std::format("SELECT {} FROM facts WHERE v > 1000", aggregates),
            std::format("SELECT id % 3, {} FROM facts GROUP BY 1", aggregates),
            std::format("SELECT {} FROM (FROM facts UNION ALL FROM dimensions)", aggregates),
        });
    }
}

TEST_F(StagedResultsTest, OrderingAndWindows) {
    ExpectCorrectResults({
        "SELECT label, v, id FROM facts ORDER BY ALL",
        "SELECT label FROM facts ORDER BY v DESC NULLS FIRST, id LIMIT 7 OFFSET 60",
        "SELECT count(*) FROM (FROM facts LIMIT 250 OFFSET 100)",
        "SELECT count(*) FROM (FROM facts OFFSET 100)",
        "SELECT count(*) FROM (FROM facts LIMIT 10%)",
        "SELECT count(*) FROM (FROM facts LIMIT (SELECT count(*) FROM dimensions))",
        "SELECT count(*) FROM facts USING SAMPLE 17 ROWS",
        "SELECT count(*) FROM facts USING SAMPLE 100% (bernoulli)",
        "SELECT list(id) FROM (FROM facts ORDER BY v, id)",
        "SELECT DISTINCT g, label FROM facts",
        "SELECT a.id, b.id FROM local_keys a LEFT JOIN facts b USING (k) LIMIT 500",
        "SELECT count(*), count(b) FROM (SELECT b.id AS b FROM local_wide a LEFT JOIN facts b USING (id) LIMIT 9 "
        "OFFSET 3)",
        "SELECT k, sum(n) FROM (SELECT k, count(*) n FROM facts GROUP BY k) GROUP BY ROLLUP (k)",
        "SELECT count(*) FROM (SELECT DISTINCT label COLLATE nocase FROM facts)",
        "SELECT count(*) FROM facts GROUP BY label COLLATE nocase",
        "SELECT id FROM facts ORDER BY label COLLATE de, id LIMIT 300",
        "SELECT id, v / sum(v) OVER (), count(*) FILTER (k > 3) OVER (), avg(amount) OVER () FROM facts",
        "SELECT DISTINCT ON (label COLLATE nocase) *, [v], {'k': k}, id::UTINYINT FROM dimensions ORDER BY day DESC, "
        "id",
        "SELECT DISTINCT ON (k % 5) id, label FROM facts ORDER BY v, id",
        "SELECT id, rank() OVER (PARTITION BY g, k ORDER BY v), sum(v) OVER (PARTITION BY k ORDER BY id) FROM facts",
        "SELECT id, lag(v) OVER (PARTITION BY g + 1 ORDER BY id), count(*) OVER (PARTITION BY k) FROM facts",
        "SELECT id, median(v) OVER (ORDER BY id ROWS 3 PRECEDING), v / sum(v) OVER () FROM facts",
        "SELECT f.id FROM (FROM facts QUALIFY row_number() OVER (PARTITION BY g ORDER BY id) < 30) f JOIN local_keys "
        "USING (k)",
        "SELECT f.id FROM (FROM facts ORDER BY id LIMIT 50) f JOIN local_keys USING (k) WHERE f.v > 5",
    });
}

TEST_F(StagedResultsTest, CommonTableExpressions) {
    ExpectCorrectForTablePairs({
        "WITH t AS MATERIALIZED (SELECT k, sum(v) total FROM {0} GROUP BY k) SELECT a.k, b.total, c.id FROM t a JOIN t "
        "b ON a.k = b.k + 1 JOIN {1} c ON c.k = a.k",
        "WITH t AS MATERIALIZED (SELECT k FROM {0} UNION ALL SELECT k FROM {1}) SELECT count(*) FROM t a JOIN t b "
        "USING (k)",
        "WITH t AS MATERIALIZED (SELECT id, random() r FROM {0}) SELECT count(*) FROM t a JOIN t b USING (id, r)",
        "WITH RECURSIVE r(n) AS (SELECT k FROM {0} UNION SELECT b.v FROM r JOIN {1} b ON b.id = r.n) SELECT n, c.id "
        "FROM r JOIN events c ON c.k = n",
        "WITH RECURSIVE r(n) AS (SELECT 0 UNION ALL SELECT n + 1 FROM r WHERE n < 9 AND EXISTS (FROM {0} WHERE id > "
        "n)) FROM r",
        "WITH RECURSIVE e AS MATERIALIZED (SELECT k, max(v) v FROM {0} GROUP BY k), r(n) AS (SELECT min(k) FROM e "
        "UNION SELECT v FROM r JOIN e ON k = n % 40) FROM r",
        "SELECT id, (WITH RECURSIVE r(n) AS (SELECT a.g::INTEGER UNION SELECT k FROM r JOIN {1} b ON b.id = n) SELECT "
        "count(*) FROM r) FROM {0} a",
    });
}

TEST_F(StagedResultsTest, NestedTypesAndPivots) {
    ExpectCorrectResult("SELECT id FROM facts WHERE [g, k] BETWEEN [1] AND [2, 2]",
                        "SELECT id FROM facts WHERE ([g, k] >= [1])::INTEGER + ([g, k] <= [2, 2])::INTEGER = 2");
    ExpectCorrectResults({
        "SELECT id, unnest([k, v]), list_transform([1, 2], x -> x + v), {'a': label}.a FROM facts",
        "SELECT {'g': g, 'l': [label]} AS s, count(*) FROM facts GROUP BY s",
        "SELECT id, n FROM dimensions, unnest([k, v]) t(n)",
        "SELECT id, n, m FROM dimensions, range(g) r(n), generate_series(n, 5, 2) s(m)",
        "SELECT count(*) FROM dimensions, range(k)",
        "SELECT id, n FROM dimensions, range(TIMESTAMP '2026-01-01', TIMESTAMP '2026-01-02' + to_days(id), INTERVAL 5 "
        "DAYS) s(n)",
        "SELECT id, (SELECT sum(n) FROM unnest([k, v]) t(n) WHERE n > g) FROM dimensions",
        "SELECT id, n, i FROM dimensions, unnest([k, v]) WITH ORDINALITY t(n, i)",
        "PIVOT (SELECT g, label, v FROM facts) ON g IN (0, 1, 2) USING sum(v)",
        "PIVOT (SELECT k, g, v FROM facts) ON k IN (0,1,2,3,4,5,6,7,8,9,10,11,12,13,14,15,16,17,18,19,20,21) USING "
        "sum(v)",
        "UNPIVOT (SELECT id, k, v FROM facts) ON k, v",
        "SELECT strftime(moment, '%Y-%m'), date_trunc('week', moment), regexp_replace(label, 'a+', 'b'), amount * "
        "amount / 3, "
        "to_json([v]) ->> 0, label::ENUM('ant', 'Ant', 'bee', 'a label of over twelve bytes', ''), try(ln(v)) FROM "
        "facts",
    });
}

}  // namespace
}  // namespace splitplan::test
