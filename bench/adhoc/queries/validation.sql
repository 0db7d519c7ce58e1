-- The validation half: run it only for reported figures. A template that led to a fix must be replaced.

-- v01_service_levels: dashboard, weight 15, days 7 28
SELECT service_level, count(*) AS shipment_count, avg(charge_usd) AS mean_usd, sum(volume_m3) AS volume_m3,
       sum(CASE WHEN transit_hours <= 48 THEN 1 ELSE 0 END) AS two_day_count
FROM wh.shipments WHERE shipped_at::DATE >= {begin} AND shipped_at::DATE < {end} GROUP BY 1 ORDER BY 1;

-- v02_period_comparison: dashboard, weight 11, days 14
SELECT status, count(*) FILTER (shipped_at >= {begin} + 7) AS this_week_count,
       count(*) FILTER (shipped_at < {begin} + 7) AS last_week_count
FROM wh.shipments WHERE carrier_id = {carrier} AND shipped_at >= {begin} AND shipped_at < {end} GROUP BY ALL ORDER BY ALL;

-- v03_customer_carriers: dashboard, weight 9, days 30 60
SELECT carrier_id, count(*) AS shipment_count, sum(weight_kg) AS weight_kg, min(shipped_at) AS first_time
FROM wh.shipments WHERE customer_id = {customer} AND shipped_at >= {begin} AND shipped_at < {end}
GROUP BY carrier_id ORDER BY shipment_count DESC, carrier_id LIMIT 10;

-- v04_busiest_routes: dashboard, weight 7, days 1 7
SELECT route_id, count(*) AS shipment_count, sum(charge_usd) / sum(weight_kg) AS usd_per_kg
FROM wh.shipments WHERE shipped_at >= {begin} AND shipped_at < {end}
GROUP BY route_id ORDER BY shipment_count DESC, route_id LIMIT 25;

-- v05_running_revenue: dashboard, weight 6, days 30 60
SELECT day, charge_usd, sum(charge_usd) OVER (ORDER BY day) AS running_usd
FROM (SELECT date_trunc('day', shipped_at) AS day, sum(charge_usd) AS charge_usd FROM wh.shipments
      WHERE service_level = '{service_level}' AND shipped_at >= {begin} AND shipped_at < {end} GROUP BY day)
ORDER BY day;

-- v06_route_heat_map: dashboard, weight 5, days 28
SELECT isodow(shipped_at) AS weekday, hour(shipped_at) AS hour, count(*) AS shipment_count
FROM wh.shipments WHERE route_id IN ({route}, {route2}, {route3}) AND shipped_at >= {begin} AND shipped_at < {end}
GROUP BY ALL ORDER BY ALL;

-- v07_active_customers: dashboard, weight 4, days 7 14
SELECT s.shipped_at::DATE AS day, count(DISTINCT s.customer_id) AS customer_count
FROM wh.shipments s JOIN wh.customers c ON c.customer_id = s.customer_id
WHERE c.industry = '{industry}' AND s.shipped_at >= {begin} AND s.shipped_at < {end} GROUP BY ALL ORDER BY day;

-- v08_oldest_in_transit: dashboard, weight 3, days 14 30
SELECT s.shipment_id, s.tracking_code, s.shipped_at, p.sla_hours
FROM wh.shipments s JOIN 'route_plan.csv' p ON p.route_id = s.route_id
WHERE s.status = 'in_transit' AND p.region = '{region}' AND s.shipped_at >= {begin} AND s.shipped_at < {end}
ORDER BY s.shipped_at, s.shipment_id LIMIT 25;

-- v09_contracted_spend: dashboard, weight 3, days 7 30
SELECT k.contract_name, sum(s.charge_usd) AS charge_usd, avg(s.transit_hours) AS mean_hours
FROM 'contracts.csv' k JOIN wh.shipments s USING (carrier_id, service_level)
WHERE s.shipped_at >= {begin} AND s.shipped_at < {end} GROUP BY ALL ORDER BY k.contract_name;

-- v10_headline_figures: dashboard, weight 2, days 1 7 30
SELECT count(*) AS shipment_count, count(DISTINCT carrier_id) AS carrier_count, max(shipped_at) AS last_time,
       count(transit_hours) AS arrived_count, max(charge_usd) AS max_usd
FROM wh.shipments WHERE shipped_at >= {begin} AND shipped_at < {end};

-- v11_subtotals: exploration, weight 6, days 1 3 7 14 30
SELECT first_key, second_key, grouping(first_key, second_key) AS level, {measure} AS value
FROM (SELECT s.*, {grouping} AS first_key, {grouping2} AS second_key FROM wh.shipments s
      WHERE {filter} AND s.shipped_at >= {begin} AND s.shipped_at < {end}) s
GROUP BY ROLLUP (first_key, second_key) ORDER BY level DESC, first_key, second_key LIMIT 200;

-- v12_several_codes: exploration, weight 4, listed rows
SELECT s.tracking_code, s.status, s.shipped_at, c.name
FROM wh.shipments s JOIN wh.customers c USING (customer_id)
WHERE s.tracking_code IN ('{tracking_code}', '{tracking_code2}', '{tracking_code3}') ORDER BY ALL;

-- v13_industry_drill_down: exploration, weight 3, days 3 7 30
SELECT c.industry, {grouping} AS group_key, {measure} AS first_value, {measure2} AS second_value
FROM wh.shipments s JOIN wh.customers c USING (customer_id)
WHERE {filter} AND {filter2} AND s.shipped_at >= {begin} AND s.shipped_at < {end}
GROUP BY ALL ORDER BY c.industry, group_key LIMIT 200;

-- v14_quiet_accounts: exploration, weight 3, days 3 14
SELECT a.owner, count(*) AS quiet_count FROM 'accounts.csv' a
WHERE a.customer_id NOT IN (SELECT s.customer_id FROM wh.shipments s
                            WHERE {filter} AND s.shipped_at >= {begin} AND s.shipped_at < {end})
GROUP BY ALL ORDER BY ALL;

-- v15_largest_per_group: exploration, weight 3, days 1 3
SELECT {grouping} AS group_key, s.shipment_id, s.charge_usd FROM wh.shipments s
WHERE {filter} AND s.shipped_at >= {begin} AND s.shipped_at < {end}
QUALIFY row_number() OVER (PARTITION BY group_key ORDER BY s.charge_usd DESC, s.shipment_id) <= 3
ORDER BY group_key, s.shipment_id LIMIT 150;

-- v16_claim_lookup: exploration, weight 2, listed rows
SELECT c.reason, c.amount_usd, s.tracking_code, s.carrier_id, s.shipped_at
FROM wh.claims c JOIN wh.shipments s USING (shipment_id) WHERE c.claim_id = {claim};

-- v17_invoice_reconciliation: exploration, weight 2, listed rows
SELECT i.shipment_id, i.billed_usd, s.charge_usd FROM 'invoices.csv' i LEFT JOIN wh.shipments s USING (shipment_id)
WHERE s.charge_usd IS DISTINCT FROM i.billed_usd::DECIMAL(12, 2) ORDER BY ALL;

-- v18_weight_bands: exploration, weight 2, days 3 7
SELECT b.band, {measure} AS value
FROM wh.shipments s JOIN (VALUES ('parcel', 0, 30), ('pallet', 30, 1000), ('truck', 1000, 30000)) b(band, low_kg, high_kg)
  ON s.weight_kg >= b.low_kg AND s.weight_kg < b.high_kg
WHERE {filter} AND s.shipped_at >= {begin} AND s.shipped_at < {end} GROUP BY ALL ORDER BY b.band;

-- v19_generated_filters: awkward, weight 2, days 7 30
WITH base AS (SELECT * FROM wh.shipments),
     filtered AS (SELECT * FROM base
                  WHERE year(shipped_at) * 10000 + month(shipped_at) * 100 + day(shipped_at) >= strftime({begin}, '%Y%m%d')::INTEGER
                    AND NOT (shipped_at >= {end}) AND ('All' = 'All' OR status = 'All')
                    AND ((carrier_id = {carrier} AND service_level = '{service_level}')
                         OR (carrier_id = {carrier2} AND service_level = '{service_level2}') OR customer_id = {customer}))
SELECT 'rows' AS metric, count(*)::DECIMAL(38, 2) AS value FROM filtered
UNION ALL SELECT 'charge', sum(charge_usd) FROM filtered
UNION ALL SELECT 'weight', sum(weight_kg) FROM filtered ORDER BY metric;

-- v20_text_customer_ids: awkward, weight 2, days 14 30
SELECT a.tier, count(*) AS shipment_count, sum(s.charge_usd) AS charge_usd
FROM wh.shipments s JOIN 'accounts.csv' a ON s.customer_id::VARCHAR = ltrim(replace(lower(a.crm_reference), 'cust#', ''), '0')
WHERE s.shipped_at >= {begin} AND s.shipped_at < {end} GROUP BY ALL ORDER BY ALL;

-- v21_name_search: awkward, weight 2, days 7 30
SELECT c.name, count(*) AS shipment_count, max(s.shipped_at) AS last_time
FROM wh.shipments s, wh.customers c
WHERE s.customer_id = c.customer_id AND c.name ILIKE '%{customer}7%' AND s.shipped_at >= {begin} AND s.shipped_at < {end}
GROUP BY ALL ORDER BY shipment_count DESC, c.name LIMIT 30;

-- v22_code_suffix: awkward, weight 2, days 7 14
SELECT shipment_id, tracking_code, customer_id FROM wh.shipments
WHERE regexp_matches(lower(tracking_code), lower('{fragment}$')) AND shipped_at >= {begin} AND shipped_at < {end}
ORDER BY shipment_id LIMIT 100;

-- v23_gaps_between_shipments: heavy, weight 1, days 14 30
SELECT service_level, avg(gap_seconds) AS mean_seconds, max(gap_seconds) AS max_seconds
FROM (SELECT service_level, date_diff('second', lag(shipped_at) OVER (PARTITION BY customer_id, route_id ORDER BY shipped_at, shipment_id),
                                      shipped_at) AS gap_seconds
      FROM wh.shipments WHERE shipped_at >= {begin} AND shipped_at < {end})
GROUP BY ALL ORDER BY service_level;

-- v24_claims_on_overweight_days: heavy, weight 1, days 60 90
SELECT p.region, c.reason, count(*) AS claim_count, sum(c.amount_usd) AS amount_usd
FROM wh.shipments s JOIN wh.claims c USING (shipment_id)
JOIN 'daily_plan.csv' p ON p.route_id = s.route_id AND p.plan_date = s.shipped_at::DATE
WHERE s.weight_kg > p.planned_kg AND p.plan_date >= {begin} AND p.plan_date < {end} GROUP BY ALL ORDER BY ALL;
