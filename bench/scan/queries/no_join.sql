SELECT status, service_level, count(*), sum(charge_usd*(1-weight_kg)), max(transit_hours) FROM shipments
WHERE carrier_id IN (1,2,3,5,8,13,21) GROUP BY ALL
