-- The analyst's files. Runs after remote_tables.sql, whose macros it uses.
-- Each value of a private text column starts with 'private-COLUMN-', so that a test can find it in recorded traffic.

-- Has duplicate keys, NULL keys and keys that the warehouse lacks.
COPY (
    SELECT CASE WHEN i % 700 > 0 THEN format_customer_id(draw_index(i, 31, 52000)) END AS customer_id,
           'private-manager-' || draw_index(i, 32, 12) AS manager,
           'private-segment-' || draw_element(i, 33, ['gold', 'silver', 'bronze', NULL]) AS segment,
           'private-note-' || md5(i::VARCHAR) AS note, 500 + draw_index(i, 34, 6000) AS credit_limit,
           DATE '2025-01-01' + draw_index(i, 35, 330) AS contacted_on
    FROM range(8000) r(i)
) TO 'accounts.csv';

COPY (
    SELECT format_sku(i * 2) AS sku, 'private-supplier-' || draw_index(i, 36, 15) AS supplier,
           (1 + draw_index(i, 37, 15000) / 100)::DECIMAL(9, 2) AS unit_cost
    FROM range(2600) r(i)
) TO 'costs.parquet';

-- Addresses differ from the warehouse's in case and surrounding spaces.
COPY (
    SELECT [email, upper(email), ' ' || email || ' '][1 + draw_index(i, 38, 3)] AS email,
           'private-campaign-' || i % 6 AS campaign
    FROM (SELECT i, format_email(draw_index(i, 39, 60000)) AS email FROM range(9000) r(i))
) TO 'leads.csv';

COPY (
    SELECT 'private-promotion-' || i AS promotion, DATE '2025-01-05' + (i * 24)::INTEGER AS starts_on,
           starts_on + 10 + draw_index(i, 40, 25) AS ends_on, draw_element(i, 41, ['web', 'app', NULL]) AS channel,
           'SAVE' || i * 3 AS coupon_code
    FROM range(17) r(i)
) TO 'promotions.csv';

COPY (
    SELECT currency, TIMESTAMP '2025-01-03' + to_days((i * 7)::INTEGER) AS valid_from,
           round(base_rate * (0.95 + draw_index(i, 42, 100) / 1000), 5) AS usd_rate
    FROM range(52) r(i), (VALUES ('EUR', 1.1), ('GBP', 1.3), ('JPY', 0.007)) rates(currency, base_rate)
) TO 'exchange_rates.csv';

COPY (
    SELECT format_store_code(s) AS store_code, make_date(2025, m, 1) AS month, 'private-region-' || s % 5 AS region,
           400000 + draw_index(s * 12 + m, 43, 80000) AS target
    FROM range(2, 43) stores(s), range(1, 13) months(m)
) TO 'targets.csv';

COPY (
    SELECT 'private-bundle-' || i AS bundle, [format_sku(draw_index(i * 8 + j, 44, 300)) FOR j IN range(i % 5)] AS skus,
           {name: 'private-owner-' || i % 4, floor: i % 3} AS owner
    FROM range(30) r(i)
) TO 'bundles.parquet';

COPY (SELECT format_customer_id(i * 7) AS customer_id, draw_index(i, 45, 11) AS score FROM range(3000) r(i))
TO 'survey_spring.csv';
COPY (SELECT format_customer_id(i * 11) AS customer_id, draw_index(i, 46, 11) AS score FROM range(3000) r(i))
TO 'survey_autumn.csv';
