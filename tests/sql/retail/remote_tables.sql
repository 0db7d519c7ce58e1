-- The warehouse of an online retailer. Every key is a string, and no table is partitioned or clustered.
CREATE TEMP MACRO draw_index(row_index, seed, bound) AS (hash(row_index * 64 + seed) % bound)::INTEGER;
CREATE TEMP MACRO draw_element(row_index, seed, choices) AS choices[1 + draw_index(row_index, seed, len(choices))];
CREATE TEMP MACRO format_customer_id(n) AS 'cus_' || md5(n::VARCHAR)[:14];
CREATE TEMP MACRO format_order_id(n) AS 'ord_' || md5(n::VARCHAR)[17:];
CREATE TEMP MACRO format_email(n) AS 'user' || n || '@' || ['example.com', 'example.org', 'münchen.example'][1 + n % 3];
CREATE TEMP MACRO format_sku(n) AS printf('%s-%05d', ['AX', 'BQ', 'CM', 'DZ'][1 + n % 4], n);
CREATE TEMP MACRO format_store_code(n) AS printf('%04d', n);

CREATE TABLE wh.orders AS
SELECT format_order_id(i) AS order_id,
       CASE WHEN i % 50 > 0 THEN format_customer_id(draw_index(i, 0, if(i % 5 = 0, 500, 45000))) END AS customer_id,
       format_sku(draw_index(i, 1, if(i % 3 = 0, 100, 4800))) AS sku,
       format_store_code(draw_index(i, 2, 40)) AS store_code,
       TIMESTAMP '2025-01-01' + to_seconds(draw_index(i, 3, 365 * 86400)) AS ordered_at,
       (1 + draw_index(i, 4, 6))::SMALLINT AS quantity,
       (1 + draw_index(i, 5, 30000) / 100)::DECIMAL(9, 2) AS unit_price,
       draw_element(i, 6, ['USD', 'USD', 'EUR', 'GBP', 'JPY']) AS currency,
       draw_element(i, 7, ['web', 'web', 'app', 'store', 'phone']) AS channel,
       CASE WHEN draw_index(i, 8, 5) = 0 THEN 'SAVE' || draw_index(i, 9, 60) END AS coupon_code,
       draw_element(i, 10, ['delivered', 'delivered', 'delivered', 'shipped', 'cancelled']) AS status
FROM range(400000) r(i);

CREATE TABLE wh.page_views AS
SELECT 'ses_' || md5(session_index::VARCHAR)[5:16] AS session_id,
       CASE WHEN session_index % 4 > 0 THEN format_customer_id(draw_index(session_index, 12, 50000)) END AS customer_id,
       format_sku(draw_index(i, 13, if(i % 3 = 0, 100, 5000))) AS sku,
       TIMESTAMPTZ '2025-01-01 00:00:00Z'
           + to_seconds(draw_index(session_index, 14, 365 * 86400) + draw_index(i, 15, 3600)) AS viewed_at,
       '/product?source=' || draw_element(i, 16, ['mail', 'search', 'social', 'direct']) || '&page=' || i % 9 AS url,
       draw_element(session_index, 17, ['phone', 'tablet', 'desktop', NULL]) AS device,
       draw_index(i, 18, 100000) / 256 AS dwell_seconds
FROM (SELECT i, draw_index(i, 11, 100000) AS session_index FROM range(500000) r(i));

CREATE TABLE wh.refunds AS
SELECT 'ref_' || i AS refund_id, format_order_id(draw_index(i, 19, 402000)) AS order_id,
       draw_element(i, 20, ['damaged', 'late', 'wrong size', NULL]) AS reason,
       (draw_index(i, 21, 20000) / 100)::DECIMAL(9, 2) AS amount
FROM range(40000) r(i);

CREATE TABLE wh.customers AS
SELECT format_customer_id(i) AS customer_id, format_email(i) AS email,
       draw_element(i, 22, ['US', 'US', 'DE', 'GB', 'JP', 'BR', NULL]) AS country,
       DATE '2023-01-01' + draw_index(i, 23, 900) AS signup_date,
       CASE WHEN i > 100 AND i % 3 > 0 THEN format_customer_id(draw_index(i, 24, i // 2)) END AS referrer_id
FROM range(50000) r(i);

CREATE TABLE wh.products AS
SELECT format_sku(i) AS sku, draw_element(i, 25, ['Café', 'Blue', 'Steel', 'Oak']) || ' item ' || i AS title,
       'cat-' || draw_index(i, 26, 120) AS category_code, 'Brand ' || draw_index(i, 27, 25) AS brand,
       (5 + draw_index(i, 28, 30000) / 100)::DECIMAL(9, 2) AS list_price,
       concat_ws(',', draw_element(i, 29, ['new', 'sale']), draw_element(i, 30, ['eco', 'gift', NULL])) AS tags
FROM range(5000) r(i)
ORDER BY hash(i);

CREATE TABLE wh.categories AS
SELECT 'cat-' || i AS category_code, CASE WHEN i >= 4 THEN 'cat-' || (i // 4 - 1) END AS parent_code,
       'Category ' || i AS name
FROM range(120) r(i);
