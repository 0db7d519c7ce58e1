SELECT p.region, count(*) AS shipment_count, sum(s.weight_kg) AS weight_kg, sum(s.charge_usd) AS charge_usd
FROM shipments s JOIN route_plan p USING (route_hash)
WHERE s.shipped_at >= DATE '2026-10-01' AND s.shipped_at < DATE '2027-01-01'
GROUP BY ALL ORDER BY ALL;
