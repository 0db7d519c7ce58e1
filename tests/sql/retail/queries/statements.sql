-- prepared_with_positional_parameters keys_only
PREPARE revenue AS
SELECT manager, sum(unit_price) FROM wh.orders JOIN 'accounts.csv' USING (customer_id)
WHERE channel = $1 AND ordered_at >= $2 AND segment = $3 GROUP BY manager;
EXECUTE revenue('web', TIMESTAMP '2025-02-01', 'private-segment-gold');

-- prepared_with_named_parameters keys_only
PREPARE top_skus AS
SELECT sku, supplier, sum(quantity) AS unit_count FROM wh.orders JOIN 'costs.parquet' USING (sku)
WHERE list_contains($currencies, currency) GROUP BY ALL ORDER BY unit_count DESC, sku LIMIT $row_count;
EXECUTE top_skus(currencies := ['EUR', 'GBP'], row_count := 12);

-- prepared_before_a_local_table_changes keys_only
CREATE TABLE watchlist AS SELECT customer_id, manager FROM 'accounts.csv' WHERE credit_limit < 1000;
PREPARE watched AS SELECT manager, count(*) FROM wh.orders JOIN watchlist USING (customer_id) GROUP BY manager;
INSERT INTO watchlist SELECT customer_id, 'private-manager-new' FROM 'survey_spring.csv';
EXECUTE watched;

-- nested_local_views keys_only
CREATE VIEW sales AS
SELECT *, quantity * unit_price AS total FROM wh.orders LEFT JOIN 'accounts.csv' USING (customer_id);
CREATE VIEW net_sales AS
SELECT sales.*, total - coalesce(amount, 0) AS net FROM sales LEFT JOIN wh.refunds USING (order_id);
SELECT segment, sum(total), sum(net) FROM net_sales WHERE status = 'delivered' GROUP BY segment;

-- scalar_and_aggregate_macros
CREATE MACRO compute_margin(price, cost) AS (price - cost) / nullif(price, 0);
CREATE MACRO compute_weighted_mean(value, weight) AS sum(value * weight) / sum(weight);
SELECT supplier, compute_weighted_mean(compute_margin(unit_price, unit_cost), quantity) AS margin
FROM wh.orders JOIN 'costs.parquet' USING (sku) GROUP BY supplier;

-- table_macro_and_variable keys_only
CREATE MACRO list_orders(path, first_day) AS TABLE
FROM wh.orders JOIN read_csv(path) USING (customer_id) WHERE ordered_at >= first_day;
SET VARIABLE first_day = (SELECT max(ordered_at) - INTERVAL 180 DAY FROM wh.orders);
SELECT score, count(*) FROM list_orders('survey_autumn.csv', getvariable('first_day')) GROUP BY score;

-- enum_label keys_only
CREATE TYPE tier AS ENUM ('private-segment-gold', 'private-segment-silver', 'private-segment-bronze');
CREATE TABLE tiers AS SELECT customer_id, segment::tier AS segment FROM 'accounts.csv';
SELECT segment, sum(quantity) FROM wh.orders JOIN tiers USING (customer_id) GROUP BY segment
ORDER BY segment;

-- copy_to_csv keys_only
COPY (
    SELECT manager, channel, sum(quantity) AS unit_count FROM wh.orders JOIN 'accounts.csv' USING (customer_id)
    GROUP BY ALL ORDER BY ALL
) TO 'report.csv';
SELECT row_number() OVER () AS line_number, * FROM 'report.csv';

-- copy_to_partitioned_parquet keys_only
COPY (
    SELECT currency, supplier, median(unit_price) AS price FROM wh.orders JOIN 'costs.parquet' USING (sku) GROUP BY ALL
) TO 'prices' (FORMAT parquet, PARTITION_BY currency, OVERWRITE);
FROM 'prices/*/*.parquet';

-- create_table_as_then_join_again keys_only
CREATE TABLE best_customers AS
SELECT customer_id, manager, sum(quantity) AS unit_count FROM wh.orders JOIN 'accounts.csv' USING (customer_id)
GROUP BY ALL ORDER BY unit_count DESC, customer_id, manager LIMIT 200;
SELECT b.*, email FROM best_customers b JOIN wh.customers USING (customer_id);

-- upsert_into_local_table keys_only
CREATE TABLE totals(supplier VARCHAR PRIMARY KEY, unit_count BIGINT);
INSERT INTO totals VALUES ('private-supplier-1', 0), ('private-supplier-retired', 0);
INSERT OR REPLACE INTO totals SELECT supplier, sum(quantity) FROM wh.orders JOIN 'costs.parquet' USING (sku) GROUP BY 1;
FROM totals;

-- update_by_correlated_subquery keys_only
CREATE TABLE coupons AS SELECT promotion, coupon_code, 0 AS use_count FROM 'promotions.csv';
UPDATE coupons SET use_count = (SELECT count(*) FROM wh.orders o WHERE o.coupon_code = coupons.coupon_code);
FROM coupons;
