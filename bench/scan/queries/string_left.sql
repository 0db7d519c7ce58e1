SELECT coalesce(p.region, 'unplanned') AS region, s.carrier_id, count(*) AS shipment_count, sum(s.charge_usd)
AS charge_usd
FROM shipments s LEFT JOIN route_plan p USING (route_code)
GROUP BY ALL ORDER BY ALL;
