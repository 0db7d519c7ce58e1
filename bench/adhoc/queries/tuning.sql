-- The tuning half. ../workload.py describes the header lines and the placeholders. Every result has a total order.

-- a01_daily_totals: dashboard, weight 15, days 7 14 30
SELECT shipped_at::DATE AS day, count(*) AS shipment_count, sum(charge_usd) AS charge_usd, sum(weight_kg) AS weight_kg
FROM wh.shipments WHERE shipped_at >= {begin} AND shipped_at < {end} GROUP BY ALL ORDER BY day;

-- a02_carrier_scorecard: dashboard, weight 11, days 7 30
SELECT service_level, count(*) AS shipment_count, avg(transit_hours) AS mean_hours,
       count(*) FILTER (status IN ('lost', 'damaged')) / count(*) AS incident_share
FROM wh.shipments WHERE carrier_id = {carrier} AND shipped_at >= {begin} AND shipped_at < {end}
GROUP BY ALL ORDER BY service_level;

-- a03_customer_weeks: dashboard, weight 9, days 28 91
SELECT date_trunc('week', shipped_at) AS week, count(*) AS shipment_count, sum(charge_usd) AS charge_usd
FROM wh.shipments WHERE customer_id = {customer} AND shipped_at >= {begin} AND shipped_at < {end}
GROUP BY ALL ORDER BY week;

-- a04_status_by_hour: dashboard, weight 7, days 1 2
SELECT date_trunc('hour', shipped_at) AS hour, status, count(*) AS shipment_count
FROM wh.shipments WHERE shipped_at >= {begin} AND shipped_at < {end} GROUP BY ALL ORDER BY ALL;

-- a05_route_trend: dashboard, weight 6, days 30 90
SELECT shipped_at::DATE AS day, count(*) AS shipment_count, avg(transit_hours) AS mean_hours, max(transit_hours) AS max_hours
FROM wh.shipments WHERE route_id = {route} AND shipped_at >= {begin} AND shipped_at < {end} GROUP BY ALL ORDER BY day;

-- a06_top_customers: dashboard, weight 5, days 7 30
SELECT c.name, c.industry, sum(s.charge_usd) AS charge_usd
FROM wh.shipments s JOIN wh.customers c USING (customer_id)
WHERE s.shipped_at >= {begin} AND s.shipped_at < {end} GROUP BY ALL ORDER BY charge_usd DESC, c.name LIMIT 20;

-- a07_regional_incidents: dashboard, weight 4, days 7 14
SELECT p.region, s.status, count(*) AS shipment_count, sum(s.charge_usd) AS charge_usd
FROM wh.shipments s JOIN 'route_plan.csv' p USING (route_id)
WHERE s.status <> 'delivered' AND s.shipped_at >= {begin} AND s.shipped_at < {end} GROUP BY ALL ORDER BY ALL;

-- a08_industry_mix: dashboard, weight 3, days 7 30
SELECT c.industry, sum(s.weight_kg) AS weight_kg, sum(s.charge_usd) / sum(sum(s.charge_usd)) OVER () AS charge_share
FROM wh.shipments s JOIN wh.customers c USING (customer_id)
WHERE s.service_level = '{service_level}' AND s.shipped_at >= {begin} AND s.shipped_at < {end}
GROUP BY c.industry ORDER BY c.industry;

-- a09_latest_losses: dashboard, weight 3, days 3 7
SELECT shipped_at, tracking_code, route_id, carrier_id, charge_usd FROM wh.shipments
WHERE status = 'lost' AND shipped_at >= {begin} AND shipped_at < {end} ORDER BY shipped_at DESC, shipment_id LIMIT 50;

-- a10_account_book: dashboard, weight 2, days 30
SELECT a.owner, a.tier, count(*) AS shipment_count, sum(s.charge_usd) AS charge_usd
FROM 'accounts.csv' a JOIN wh.shipments s USING (customer_id)
WHERE s.shipped_at >= {begin} AND s.shipped_at < {end} GROUP BY ALL ORDER BY ALL;

-- a11_pivot: exploration, weight 6, days 1 3 7 14 30
SELECT {grouping} AS first_key, {grouping2} AS second_key, {measure} AS first_value, {measure2} AS second_value
FROM wh.shipments s WHERE {filter} AND s.shipped_at >= {begin} AND s.shipped_at < {end}
GROUP BY ALL ORDER BY first_key, second_key LIMIT 200;

-- a12_tracking_lookup: exploration, weight 4, listed rows
SELECT * FROM wh.shipments WHERE tracking_code = '{tracking_code}';

-- a13_account_drill_down: exploration, weight 3, days 7 30 60
SELECT a.tier, {grouping} AS group_key, {measure} AS value
FROM wh.shipments s JOIN 'accounts.csv' a USING (customer_id)
WHERE {filter} AND s.shipped_at >= {begin} AND s.shipped_at < {end} GROUP BY ALL ORDER BY a.tier, group_key LIMIT 200;

-- a14_contract_audit: exploration, weight 3, days 7 14
SELECT k.carrier_id, k.service_level, count(*) FILTER (s.charge_usd > k.max_usd_per_kg * s.weight_kg) AS overcharge_count,
       {measure} AS value
FROM wh.shipments s JOIN 'contracts.csv' k ON s.carrier_id = k.carrier_id AND s.service_level = k.service_level
WHERE s.shipped_at >= {begin} AND s.shipped_at < {end} GROUP BY ALL ORDER BY 1, 2;

-- a15_raw_rows: exploration, weight 3, days 1 7
SELECT s.* FROM wh.shipments s
WHERE {filter} AND {filter2} AND s.shipped_at >= {begin} AND s.shipped_at < {end}
ORDER BY s.weight_kg DESC, s.shipment_id LIMIT 100;

-- a16_shipment_with_claims: exploration, weight 2, listed rows
SELECT s.shipment_id, s.status, s.charge_usd, c.claim_id, c.reason, c.amount_usd
FROM wh.shipments s LEFT JOIN wh.claims c USING (shipment_id) WHERE s.shipment_id = {shipment} ORDER BY c.claim_id;

-- a17_tracking_list: exploration, weight 2, listed rows
SELECT t.tracking_code, s.status, s.shipped_at
FROM 'tickets.csv' t LEFT JOIN wh.shipments s USING (tracking_code) ORDER BY ALL;

-- a18_transit_percentiles: exploration, weight 2, days 3 7
SELECT {grouping} AS group_key, quantile_disc(s.transit_hours, [0.5, 0.9, 0.99]) AS hours,
       count(DISTINCT s.customer_id) AS customer_count
FROM wh.shipments s WHERE {filter} AND s.shipped_at >= {begin} AND s.shipped_at < {end}
GROUP BY ALL ORDER BY group_key LIMIT 100;

-- a19_generated_report: awkward, weight 2, days 7 30
SELECT "t2"."c0" AS "Carrier", CAST(SUM("t2"."c1") AS DOUBLE) AS "Sum of Charge", COUNT(1) AS "Number of Records"
FROM (SELECT CAST("t1"."carrier_id" AS VARCHAR) AS "c0", COALESCE("t1"."charge_usd", 0) AS "c1"
      FROM (SELECT * FROM wh.shipments "t0" WHERE 1 = 1) "t1"
      WHERE CAST(strftime("t1"."shipped_at", '%Y-%m-%d') AS DATE) >= {begin} AND CAST("t1"."shipped_at" AS DATE) < {end}
        AND (CASE WHEN "t1"."service_level" IS NULL THEN '(Blank)' ELSE "t1"."service_level" END) = '{service_level}'
        AND "t1"."customer_id" IN ({customer_list})) "t2"
GROUP BY 1 HAVING COUNT(1) > 0 ORDER BY 3 DESC NULLS LAST, 1 LIMIT 101;

-- a20_pasted_codes: awkward, weight 2, listed rows
SELECT s.status, count(*) AS shipment_count, sum(s.charge_usd) AS charge_usd
FROM wh.shipments s JOIN 'tickets.csv' t ON s.tracking_code = upper(trim(t.typed_code)) GROUP BY ALL ORDER BY ALL;

-- a21_code_fragment: awkward, weight 2, days 3 14
SELECT tracking_code, shipped_at, status FROM wh.shipments
WHERE tracking_code LIKE '%{fragment}%' AND shipped_at >= {begin} AND shipped_at < {end} ORDER BY ALL LIMIT 100;

-- a22_route_labels: awkward, weight 2, days 7 30
SELECT r.depot, count(*) AS shipment_count, sum(s.weight_kg) AS weight_kg
FROM wh.shipments s JOIN 'depots.csv' r ON 'R-' || lpad(s.route_id::VARCHAR, 7, '0') = r.route_label
WHERE s.shipped_at >= {begin} AND s.shipped_at < {end} GROUP BY ALL ORDER BY ALL;

-- a23_claim_ratio: heavy, weight 1, days 60 90
SELECT s.carrier_id, count(*) AS shipment_count, count(c.claim_id) AS claim_count, sum(c.amount_usd) AS amount_usd
FROM wh.shipments s LEFT JOIN wh.claims c USING (shipment_id)
WHERE s.shipped_at >= {begin} AND s.shipped_at < {end} GROUP BY ALL ORDER BY claim_count DESC, s.carrier_id LIMIT 50;

-- a24_customer_retention: heavy, weight 1, all rows
WITH activity AS (SELECT DISTINCT customer_id, route_id, date_trunc('month', shipped_at) AS month
                  FROM wh.shipments WHERE service_level = '{service_level}')
SELECT a.month, count(*) AS pair_count, count(b.customer_id) AS retained_count
FROM activity a LEFT JOIN activity b
  ON a.customer_id = b.customer_id AND a.route_id = b.route_id AND b.month = a.month + INTERVAL 1 MONTH
GROUP BY ALL ORDER BY a.month;
