-- udf_on_a_file_column keys_only
SELECT compute_checksum(manager) % 4 AS cohort, sum(quantity) FROM wh.orders JOIN 'accounts.csv' USING (customer_id)
GROUP BY cohort;

-- udf_in_a_file_filter keys_only
SELECT channel, count(*) FROM wh.orders JOIN 'costs.parquet' USING (sku) WHERE compute_checksum(supplier) % 2 = 0
GROUP BY channel;

-- udf_above_an_aggregate keys_only
SELECT manager, compute_checksum(max(order_id)) FROM wh.orders JOIN 'accounts.csv' USING (customer_id)
GROUP BY manager HAVING compute_checksum(min(order_id)) % 5 > 0;

-- udf_above_top_k keys_only
SELECT order_id, supplier, compute_checksum(order_id || supplier) FROM wh.orders JOIN 'costs.parquet' USING (sku)
ORDER BY unit_price DESC, order_id LIMIT 10;

-- udf_on_remote_rows_after_pushed_filters keys_only
SELECT manager, count(*) FROM wh.orders JOIN 'accounts.csv' USING (customer_id)
WHERE compute_checksum(order_id) % 2 = 0 AND channel = 'web' AND credit_limit < 600 GROUP BY manager;

-- udf_on_a_remote_group_key keys_only
SELECT store_code, compute_checksum(store_code), sum(quantity) FROM wh.orders SEMI JOIN 'costs.parquet' USING (sku)
GROUP BY store_code HAVING compute_checksum(store_code) % 2 = 0;

-- udf_on_distinct_remote_values keys_only
FROM (SELECT DISTINCT url FROM wh.page_views SEMI JOIN 'costs.parquet' USING (sku))
WHERE compute_checksum(url) % 2 = 0 AND url NOT LIKE '%direct%';
