SELECT count(*), sum(c) FROM (SELECT route_code, status, count(*) c FROM shipments
WHERE shipped_at >= DATE '2026-12-01' GROUP BY ALL)
