SELECT p.region, min(COLUMNS(s.*)), max(COLUMNS(s.*)) FROM shipments s JOIN route_plan p USING (route_id) GROUP BY ALL
