-- running_revenue keys_only
SELECT segment, month(ordered_at) AS month,
       sum(sum(quantity * unit_price)) OVER (PARTITION BY segment ORDER BY month(ordered_at)) AS running_revenue
FROM wh.orders JOIN 'accounts.csv' USING (customer_id) GROUP BY segment, month(ordered_at)
ORDER BY segment, month;

-- days_between_orders_by_lag keys_only
SELECT segment, avg(gap_days), max(gap_days) FROM (
    SELECT segment, date_diff('day', lag(ordered_at) OVER (PARTITION BY note ORDER BY ordered_at), ordered_at) gap_days
    FROM wh.orders JOIN 'accounts.csv' USING (customer_id)) GROUP BY segment;

-- top_orders_per_manager_by_qualify keys_only
SELECT manager, note, order_id, quantity * unit_price AS total FROM wh.orders JOIN 'accounts.csv' USING (customer_id)
QUALIFY row_number() OVER (PARTITION BY manager ORDER BY total DESC, order_id, note) <= 3
ORDER BY manager, total DESC, order_id, note;

-- weekly_moving_average keys_only
SELECT day, avg(unit_count) OVER (ORDER BY day RANGE INTERVAL 6 DAY PRECEDING) FROM (
    SELECT ordered_at::DATE AS day, sum(quantity) AS unit_count FROM wh.orders
    WHERE sku IN (SELECT sku FROM 'costs.parquet') GROUP BY 1)
ORDER BY day;

-- spending_deciles keys_only
WITH ranked AS (
    SELECT customer_id, ntile(10) OVER (ORDER BY sum(quantity * unit_price), customer_id) AS decile
    FROM wh.orders GROUP BY customer_id)
SELECT decile, segment, count(*) FROM ranked JOIN 'accounts.csv' USING (customer_id) GROUP BY ALL;

-- landing_products_by_window keys_only
SELECT supplier, count(*) FROM (
    FROM wh.page_views QUALIFY rank() OVER (PARTITION BY session_id ORDER BY viewed_at) = 1)
LEFT JOIN 'costs.parquet' USING (sku) GROUP BY supplier;

-- subtotals_by_rollup keys_only
SELECT segment, manager, grouping(segment, manager) AS level, sum(quantity), count(DISTINCT sku)
FROM wh.orders JOIN 'accounts.csv' USING (customer_id) GROUP BY ROLLUP (segment, manager)
ORDER BY level, segment, manager;

-- labelled_totals_by_cube keys_only
SELECT CASE WHEN grouping(supplier) = 1 THEN 'all' ELSE supplier END AS supplier_name, channel, avg(unit_price)
FROM wh.orders JOIN 'costs.parquet' USING (sku) GROUP BY CUBE (supplier, channel);

-- outer_join_by_grouping_sets keys_only
SELECT segment, device, grouping(segment), count(*) FROM wh.page_views LEFT JOIN 'accounts.csv' USING (customer_id)
GROUP BY GROUPING SETS ((segment), (device), ());

-- pivot_on_remote_column keys_only
PIVOT (SELECT manager, channel, quantity FROM wh.orders JOIN 'accounts.csv' USING (customer_id))
ON channel USING sum(quantity) GROUP BY manager
ORDER BY manager;

-- pivot_on_local_column
PIVOT (SELECT segment, channel, unit_price FROM wh.orders JOIN 'accounts.csv' USING (customer_id))
ON segment USING sum(unit_price) AS revenue, count(*) AS order_count GROUP BY channel
ORDER BY channel;

-- pivot_with_many_columns keys_only
PIVOT (SELECT supplier, store_code, quantity FROM wh.orders JOIN 'costs.parquet' USING (sku))
ON store_code USING sum(quantity)
ORDER BY supplier;

-- price_and_cost_by_unpivot
SELECT supplier, measure, sum(amount) FROM (
    UNPIVOT (SELECT supplier, unit_price, unit_cost FROM wh.orders JOIN 'costs.parquet' USING (sku))
    ON unit_price, unit_cost INTO NAME measure VALUE amount) GROUP BY ALL;

-- distinct_combinations keys_only
SELECT DISTINCT segment, currency, status FROM wh.orders JOIN 'accounts.csv' USING (customer_id);

-- first_order_by_distinct_on keys_only
SELECT DISTINCT ON (supplier) supplier, order_id, ordered_at, unit_cost FROM wh.orders JOIN 'costs.parquet' USING (sku)
ORDER BY supplier, ordered_at, order_id;

-- top_orders_with_every_column keys_only
SELECT * FROM wh.orders JOIN 'accounts.csv' USING (customer_id)
ORDER BY quantity * unit_price DESC, order_id, note LIMIT 20 OFFSET 10;

-- top_customers_with_formatted_label keys_only
SELECT upper(manager) || ' / ' || note AS label, sum(quantity) AS unit_count
FROM wh.orders JOIN 'accounts.csv' USING (customer_id) GROUP BY manager, note
ORDER BY unit_count DESC, note LIMIT 15;

-- dwell_time_quantiles keys_only
SELECT segment, median(dwell_seconds), quantile_cont(dwell_seconds, [0.1, 0.9]), quantile_disc(sku, 0.5),
       mad(dwell_seconds), count(DISTINCT session_id)
FROM wh.page_views JOIN 'accounts.csv' USING (customer_id) GROUP BY segment
ORDER BY segment;

-- overall_median_and_mode keys_only
SELECT median(unit_price), mode(channel), count(DISTINCT customer_id), count(DISTINCT (store_code, sku))
FROM wh.orders WHERE sku IN (SELECT sku FROM 'costs.parquet');

-- ordered_aggregates keys_only
SELECT manager, first(order_id ORDER BY ordered_at, order_id), string_agg(DISTINCT channel, '|' ORDER BY channel),
       arg_max(sku, order_id), max(unit_price, 3), list(order_id ORDER BY unit_price DESC, order_id)[:2]
FROM wh.orders JOIN 'accounts.csv' USING (customer_id) GROUP BY manager
ORDER BY manager;

-- suppliers_per_brand_by_string_agg
SELECT brand, string_agg(DISTINCT supplier, ', ' ORDER BY supplier), sum(quantity)
FROM wh.orders JOIN wh.products USING (sku) JOIN 'costs.parquet' USING (sku) GROUP BY brand;

-- distinct_labels_per_store keys_only
SELECT store_code, count(DISTINCT note), count(segment) FROM wh.orders JOIN 'accounts.csv' USING (customer_id)
GROUP BY store_code;

-- price_regression
SELECT supplier, corr(unit_price, unit_cost), regr_slope(quantity, unit_price), stddev_samp(unit_price - unit_cost),
       bool_or(unit_price < unit_cost), count(*) FILTER (coupon_code IS NOT NULL)
FROM wh.orders JOIN 'costs.parquet' USING (sku) GROUP BY supplier
ORDER BY supplier;

-- bundle_sales_by_unnest keys_only
SELECT bundle, owner, sum(quantity) FROM (SELECT bundle, owner, unnest(skus) AS sku FROM 'bundles.parquet')
JOIN wh.orders USING (sku) GROUP BY ALL;

-- bundle_views_by_list_membership
SELECT owner.name, count(*) FROM 'bundles.parquet' b JOIN wh.page_views v ON list_contains(b.skus, v.sku)
WHERE device = 'tablet' GROUP BY 1;

-- nested_results keys_only
SELECT segment, histogram(channel) AS channels, {low: min(unit_price), high: max(unit_price)} AS price_range,
       list_transform(list_sort(list(DISTINCT currency)), code -> lower(code)) AS currencies
FROM wh.orders JOIN 'accounts.csv' USING (customer_id) GROUP BY segment
ORDER BY segment;

-- product_tags_by_remote_unnest keys_only
SELECT tag, supplier, sum(quantity)
FROM wh.orders JOIN wh.products p USING (sku) JOIN 'costs.parquet' USING (sku), unnest(string_split(p.tags, ',')) t(tag)
GROUP BY ALL;

-- traffic_by_local_hour keys_only
SET TimeZone = 'Asia/Kolkata';
SELECT hour(viewed_at) AS hour, regexp_extract(url, 'source=(\w+)', 1) AS source, count(*), min(viewed_at)
FROM wh.page_views SEMI JOIN 'accounts.csv' USING (customer_id) WHERE viewed_at::DATE >= '2025-03-09' GROUP BY ALL;

-- column_ranges_by_star_expression
SELECT min(COLUMNS(* EXCLUDE (supplier))), count(supplier) FROM wh.orders JOIN 'costs.parquet' USING (sku);

-- ranked_list_label keys_only
SELECT skus, count(*) FROM 'bundles.parquet' LEFT JOIN wh.orders ON sku = skus[1] GROUP BY skus
ORDER BY skus DESC;

-- struct_fields_named_after_columns keys_only
SELECT DISTINCT segment, struct_update(struct_insert(struct_pack(channel), state := status), channel := currency)
FROM wh.orders JOIN 'accounts.csv' USING (customer_id);

-- swapped_fields_by_struct_update keys_only
SELECT DISTINCT struct_update(struct_update({channel: channel, status: status}, CHANNEL := status), extra := currency)
FROM wh.orders SEMI JOIN 'accounts.csv' USING (customer_id);
