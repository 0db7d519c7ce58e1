-- revenue_by_manager keys_only
SELECT manager, count(*) AS order_count, sum(quantity * unit_price) AS revenue
FROM wh.orders JOIN 'accounts.csv' USING (customer_id) WHERE status <> 'cancelled' GROUP BY manager
ORDER BY revenue DESC;

-- segment_activity_with_file_on_the_left keys_only
SELECT a.segment, count(*) AS row_count, count(o.order_id) AS order_count, max(o.ordered_at) AS last_order
FROM 'accounts.csv' a LEFT JOIN wh.orders o ON o.customer_id = a.customer_id AND o.channel = 'app' GROUP BY ALL;

-- managed_and_unmanaged_revenue keys_only
SELECT coalesce(a.manager, 'unmanaged') AS manager, sum(o.quantity * o.unit_price) AS revenue
FROM wh.orders o LEFT JOIN 'accounts.csv' a USING (customer_id) GROUP BY 1
ORDER BY 1;

-- supplier_volume_by_right_join keys_only
SELECT supplier, count(order_id) AS order_count, count(*) FILTER (order_id IS NULL) AS unsold_count
FROM wh.orders RIGHT JOIN 'costs.parquet' USING (sku) GROUP BY supplier;

-- target_reconciliation_by_full_join
WITH actuals AS (
    SELECT store_code, date_trunc('month', ordered_at)::DATE AS month, sum(quantity * unit_price) AS revenue
    FROM wh.orders GROUP BY ALL)
SELECT store_code, month, region, revenue, target, revenue - target AS variance
FROM actuals FULL JOIN 'targets.csv' USING (store_code, month)
ORDER BY store_code, month;

-- coverage_by_full_join_of_raw_rows keys_only
SELECT o.order_id IS NOT NULL AS has_order, a.note IS NOT NULL AS has_account, count(*)
FROM 'accounts.csv' a FULL JOIN wh.orders o USING (customer_id) GROUP BY ALL;

-- channel_mix_by_semi_join keys_only
SELECT channel, avg(unit_price), count(*) FROM wh.orders SEMI JOIN 'accounts.csv' USING (customer_id) GROUP BY channel;

-- active_accounts_by_semi_join keys_only
SELECT manager, count(*) FROM 'accounts.csv' SEMI JOIN wh.page_views USING (customer_id) GROUP BY manager;

-- orders_without_cost_by_anti_join keys_only
SELECT sku[:2] AS family, count(*), sum(quantity) FROM wh.orders ANTI JOIN 'costs.parquet' USING (sku) GROUP BY 1;

-- unsold_skus_by_anti_join keys_only
SELECT c.* FROM 'costs.parquet' c ANTI JOIN wh.orders o USING (sku)
ORDER BY sku;

-- margin_by_supplier_and_brand
SELECT supplier, brand, sum(quantity * (unit_price - unit_cost)) AS margin
FROM wh.orders JOIN 'costs.parquet' USING (sku) JOIN wh.products USING (sku) GROUP BY ALL
ORDER BY margin DESC LIMIT 25;

-- orders_during_promotions_by_range_join
SELECT promotion, count(*), sum(quantity)
FROM wh.orders o JOIN 'promotions.csv' p ON o.ordered_at::DATE BETWEEN p.starts_on AND p.ends_on GROUP BY 1
ORDER BY 1;

-- price_bands_by_outer_range_join
SELECT band, count(order_id), avg(quantity)
FROM (VALUES ('budget', 0, 20), ('standard', 20, 150), ('premium', 150, 400), ('luxury', 400, 9999)) b(band, low, high)
LEFT JOIN wh.orders ON unit_price >= low AND unit_price < high GROUP BY band;

-- orders_within_two_weeks_of_contact
SELECT manager, count(*), count(DISTINCT o.customer_id)
FROM 'accounts.csv' a JOIN wh.orders o ON o.customer_id = a.customer_id
 AND o.ordered_at >= a.contacted_on AND o.ordered_at < a.contacted_on + INTERVAL 14 DAY GROUP BY manager;

-- usd_revenue_by_asof_join
SELECT o.currency, quarter(ordered_at) AS quarter, sum(quantity * unit_price * coalesce(usd_rate, 1)), count(usd_rate)
FROM wh.orders o ASOF LEFT JOIN 'exchange_rates.csv' r ON o.currency = r.currency AND o.ordered_at >= r.valid_from
GROUP BY ALL
ORDER BY 1, 2;

-- last_order_before_contact_by_asof_join
SELECT segment, count(*), avg(date_diff('day', o.ordered_at, a.contacted_on)) AS idle_days
FROM 'accounts.csv' a ASOF JOIN wh.orders o ON a.customer_id = o.customer_id AND a.contacted_on >= o.ordered_at
GROUP BY segment;

-- attribution_by_disjunctive_join
SELECT promotion, count(*) FROM wh.orders o
JOIN 'promotions.csv' p ON o.coupon_code = p.coupon_code OR (o.channel = p.channel AND o.ordered_at::DATE = p.starts_on)
GROUP BY promotion;

-- guest_orders_by_null_safe_join keys_only
SELECT manager, count(*), count(o.customer_id)
FROM wh.orders o JOIN 'accounts.csv' a ON o.customer_id IS NOT DISTINCT FROM a.customer_id GROUP BY manager;

-- campaign_conversion_by_expression_key keys_only
SELECT campaign, count(DISTINCT c.customer_id) AS buyer_count, sum(quantity * unit_price) AS revenue
FROM 'leads.csv' l JOIN wh.customers c ON c.email = lower(trim(l.email)) JOIN wh.orders o USING (customer_id)
GROUP BY campaign
ORDER BY campaign;

-- leads_by_case_insensitive_collation keys_only
SELECT campaign, country, count(*) FROM 'leads.csv' l JOIN wh.customers c ON c.email = l.email COLLATE NOCASE
GROUP BY ALL;

-- regional_revenue_by_composite_key keys_only
SELECT region, channel, sum(quantity * unit_price) FROM wh.orders o
JOIN 'targets.csv' t ON t.store_code = o.store_code AND t.month = date_trunc('month', o.ordered_at) GROUP BY ALL;

-- stores_by_cast_key keys_only
SELECT store_number, count(*) FROM wh.orders JOIN range(5, 12) s(store_number) ON store_code::INTEGER = store_number
GROUP BY 1;

-- refunds_over_two_files_and_three_tables keys_only
SELECT segment, supplier, count(*), sum(r.amount)
FROM wh.refunds r JOIN wh.orders o USING (order_id) JOIN 'accounts.csv' a USING (customer_id)
JOIN 'costs.parquet' k USING (sku) JOIN wh.customers c USING (customer_id) WHERE c.country IN ('US', 'DE') GROUP BY ALL;

-- repeat_purchases_by_self_join keys_only
SELECT segment, earlier.channel, later.channel, count(*)
FROM wh.orders earlier JOIN wh.orders later ON earlier.customer_id = later.customer_id
 AND later.ordered_at > earlier.ordered_at AND later.ordered_at < earlier.ordered_at + INTERVAL 7 DAY
JOIN 'accounts.csv' a ON a.customer_id = earlier.customer_id GROUP BY ALL;

-- viewed_then_bought_by_fact_to_fact_join keys_only
SELECT supplier, device, count(*), avg(dwell_seconds)
FROM wh.page_views v JOIN wh.orders o USING (customer_id, sku) JOIN 'costs.parquet' USING (sku)
WHERE v.viewed_at < o.ordered_at GROUP BY ALL;

-- traffic_by_pattern_join
SELECT medium, count(*) FROM wh.page_views
JOIN (VALUES ('%source=mail%', 'owned'), ('%source=s%', 'paid')) m(pattern, medium) ON url LIKE pattern GROUP BY medium;

-- survey_files_by_glob keys_only
SELECT parse_filename(filename) AS survey, CASE WHEN score >= 9 THEN 'promoter' WHEN score <= 6 THEN 'detractor' END,
       avg(quantity * unit_price)
FROM read_csv('survey_*.csv', filename = true) JOIN wh.orders USING (customer_id) GROUP BY ALL;

-- dense_calendar_by_cross_join
SELECT day::DATE AS day, m.manager, count(sales.order_id)
FROM generate_series(DATE '2025-12-25', DATE '2026-01-03', INTERVAL 1 DAY) d(day)
CROSS JOIN (SELECT DISTINCT manager FROM 'accounts.csv') m
LEFT JOIN (FROM wh.orders JOIN 'accounts.csv' USING (customer_id)) sales
  ON sales.manager = m.manager AND sales.ordered_at::DATE = day GROUP BY ALL
ORDER BY 1, 2;
