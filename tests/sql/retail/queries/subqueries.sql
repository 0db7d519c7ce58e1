-- not_in_with_a_null_key keys_only
SELECT count(*), sum(quantity) FROM wh.orders WHERE customer_id NOT IN (SELECT customer_id FROM 'accounts.csv');

-- not_in_without_null_keys keys_only
SELECT channel, count(*) FROM wh.orders WHERE coupon_code NOT IN (SELECT coupon_code FROM 'promotions.csv') GROUP BY 1;

-- file_rows_not_in_remote_table keys_only
SELECT manager, count(*) FROM 'accounts.csv'
WHERE customer_id NOT IN (SELECT customer_id FROM wh.orders WHERE customer_id IS NOT NULL) GROUP BY manager;

-- in_under_or keys_only
SELECT status, count(*) FROM wh.orders
WHERE customer_id IN (SELECT customer_id FROM 'accounts.csv' WHERE segment = 'private-segment-gold')
   OR sku IN (SELECT sku FROM 'costs.parquet' WHERE unit_cost > 140) OR unit_price > 299 GROUP BY status;

-- remote_in_under_or
SELECT segment, count(*) FROM 'accounts.csv'
WHERE credit_limit > 6000 OR customer_id IN (SELECT customer_id FROM wh.orders WHERE status = 'cancelled') GROUP BY 1;

-- three_valued_membership keys_only
SELECT customer_id IN (SELECT customer_id FROM 'survey_spring.csv') AS was_surveyed, count(*), avg(dwell_seconds)
FROM wh.page_views GROUP BY 1;

-- browsed_but_never_ordered keys_only
SELECT a.customer_id, a.manager, a.note FROM 'accounts.csv' a
WHERE EXISTS (FROM wh.page_views v WHERE v.customer_id = a.customer_id AND v.device = 'tablet')
  AND NOT EXISTS (FROM wh.orders o WHERE o.customer_id = a.customer_id)
ORDER BY a.note LIMIT 40;

-- orders_sold_below_cost
SELECT store_code, count(*) FROM wh.orders o
WHERE unit_price < (SELECT unit_cost FROM 'costs.parquet' c WHERE c.sku = o.sku) GROUP BY 1;

-- accounts_above_credit_limit
SELECT manager, count(*) FROM 'accounts.csv' a
WHERE credit_limit < (SELECT sum(quantity * unit_price) FROM wh.orders o WHERE o.customer_id = a.customer_id)
GROUP BY manager;

-- account_sheet_by_scalar_subqueries keys_only
SELECT note, (SELECT max(ordered_at) FROM wh.orders o WHERE o.customer_id = a.customer_id) AS last_order,
       (SELECT count(*) FROM wh.page_views v WHERE v.customer_id = a.customer_id) AS view_count
FROM 'accounts.csv' a WHERE manager = 'private-manager-3' AND segment = 'private-segment-gold'
ORDER BY note;

-- orders_above_sku_average keys_only
SELECT supplier, count(*) FROM wh.orders o JOIN 'costs.parquet' USING (sku)
WHERE unit_price > 1.5 * (SELECT avg(unit_price) FROM wh.orders i WHERE i.sku = o.sku) GROUP BY supplier;

-- latest_orders_by_lateral_join keys_only
SELECT a.note, recent.* FROM 'accounts.csv' a, LATERAL (
    SELECT order_id, ordered_at FROM wh.orders o WHERE o.customer_id = a.customer_id
    ORDER BY ordered_at DESC, order_id LIMIT 2) recent
ORDER BY recent.ordered_at, recent.order_id, a.note LIMIT 50;

-- promotion_totals_by_lateral_aggregate
SELECT promotion, totals.* FROM 'promotions.csv' p LEFT JOIN LATERAL (
    SELECT count(*) AS order_count, sum(quantity) AS unit_count FROM wh.orders o
    WHERE o.coupon_code = p.coupon_code AND o.ordered_at BETWEEN p.starts_on AND p.ends_on) totals ON true
ORDER BY promotion;

-- prices_above_all_costs
SELECT channel, count(*) FROM wh.orders WHERE unit_price > ALL (SELECT unit_cost FROM 'costs.parquet') GROUP BY 1;

-- managers_above_their_share_of_revenue keys_only
SELECT manager, sum(unit_price) / (SELECT sum(unit_price) FROM wh.orders) AS share
FROM wh.orders JOIN 'accounts.csv' USING (customer_id) GROUP BY manager
HAVING count(*) > (SELECT count(*) / 100 FROM wh.orders);

-- month_over_month_by_shared_cte keys_only
WITH monthly AS MATERIALIZED (
    SELECT manager, month(ordered_at) AS month, sum(quantity * unit_price) AS revenue
    FROM wh.orders JOIN 'accounts.csv' USING (customer_id) GROUP BY ALL)
SELECT this.manager, this.month, this.revenue - previous.revenue AS change
FROM monthly this JOIN monthly previous ON this.manager = previous.manager AND this.month = previous.month + 1
ORDER BY 1, 2;

-- funnel_by_shared_local_cte keys_only
WITH gold AS (SELECT customer_id, manager FROM 'accounts.csv' WHERE segment = 'private-segment-gold')
SELECT 'viewed' AS step, manager, count(*) FROM wh.page_views JOIN gold USING (customer_id) GROUP BY ALL
UNION ALL
SELECT 'ordered', manager, count(*) FROM wh.orders JOIN gold USING (customer_id) GROUP BY ALL;

-- two_summaries_of_a_raw_cte keys_only
WITH sales AS (SELECT supplier, channel, order_id, unit_price FROM wh.orders JOIN 'costs.parquet' USING (sku))
SELECT supplier, count(*), max(order_id) FROM sales WHERE unit_price > (SELECT avg(unit_price) FROM sales) GROUP BY 1;

-- category_rollup_by_recursive_cte keys_only
WITH RECURSIVE tree AS (
    SELECT category_code, name AS root FROM wh.categories WHERE parent_code IS NULL
    UNION ALL
    SELECT c.category_code, root FROM wh.categories c JOIN tree ON c.parent_code = tree.category_code)
SELECT root, supplier, sum(quantity)
FROM tree JOIN wh.products USING (category_code) JOIN wh.orders USING (sku) JOIN 'costs.parquet' USING (sku)
GROUP BY ALL;

-- referral_depth_by_recursive_cte_from_a_file keys_only
WITH RECURSIVE referred(customer_id, manager, depth) AS (
    SELECT customer_id, manager, 0 FROM 'accounts.csv'
    UNION ALL
    SELECT c.customer_id, manager, depth + 1 FROM wh.customers c JOIN referred r ON c.referrer_id = r.customer_id)
SELECT manager, depth, count(*) FROM referred GROUP BY ALL
ORDER BY manager, depth;

-- surveyed_buyers_by_intersect keys_only
SELECT count(*) FROM (
    SELECT customer_id FROM 'survey_spring.csv' INTERSECT SELECT customer_id FROM wh.orders
    INTERSECT SELECT customer_id FROM wh.page_views);

-- unknown_customers_by_except keys_only
SELECT customer_id FROM 'accounts.csv' EXCEPT SELECT customer_id FROM wh.customers
ORDER BY 1 NULLS FIRST;

-- remaining_units_by_except_all keys_only
SELECT sku[:2], count(*) FROM (SELECT sku FROM wh.orders EXCEPT ALL SELECT sku FROM 'costs.parquet') GROUP BY 1;

-- audience_size_by_union
SELECT count(*) FROM (SELECT email FROM wh.customers UNION SELECT lower(trim(email)) FROM 'leads.csv');

-- actuals_and_targets_by_union_by_name keys_only
SELECT store_code, sum(quantity * unit_price) AS revenue FROM wh.orders GROUP BY ALL
UNION ALL BY NAME
SELECT region, store_code, sum(target) AS target FROM 'targets.csv' GROUP BY ALL
ORDER BY store_code, region;

-- conversion_by_joining_two_summaries keys_only
WITH views AS (SELECT manager, count(*) AS n FROM wh.page_views JOIN 'accounts.csv' USING (customer_id) GROUP BY 1),
     sales AS (SELECT manager, count(*) AS n FROM wh.orders JOIN 'accounts.csv' USING (customer_id) GROUP BY 1)
SELECT manager, sales.n / views.n AS conversion FROM views JOIN sales USING (manager)
ORDER BY manager;
