SELECT count(*), sum(s) FROM (SELECT customer_id, carrier_id, count(*) c, sum(charge_usd) s FROM shipments
WHERE shipped_at >= DATE '2026-12-01' GROUP BY ALL)
