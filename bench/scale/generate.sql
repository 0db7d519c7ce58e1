-- Cheaper replacements for two macros of ../freight/generate.sql, with the same distributions.

CREATE OR REPLACE MACRO uniform(i, salt, seed) AS
    (hash(xor(hash(i), hash(salt * 1000000007::BIGINT + seed))) >> 11)::BIGINT::DOUBLE / 9007199254740992::DOUBLE;

-- The first draw_count distinct values of a uniform sequence over [first_rank, end_rank).
CREATE MACRO draw_distinct_ranks(first_rank, end_rank, draw_count, analyst, seed) AS TABLE
SELECT first_rank + floor((end_rank - first_rank) * uniform(j + end_rank, 100 + analyst, seed))::BIGINT AS i
FROM range(draw_count * 11 // 10) source(j) GROUP BY i ORDER BY min(j) LIMIT draw_count;

CREATE OR REPLACE MACRO draw_plan_ranks(analyst, seed) AS TABLE
FROM draw_distinct_ranks(0, 10000, 200, analyst, seed)
UNION ALL FROM draw_distinct_ranks(10000, 1000000, 49800, analyst, seed);
