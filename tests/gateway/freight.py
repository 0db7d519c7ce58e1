"""The data and the main query of the gateway's tests."""

from harness.cluster import connect_plain_duckdb

SHIPMENTS_SQL = """
    SELECT i AS shipment_id, (i * 7919 % 150000)::INTEGER AS route_id, (i % 9973 / 100)::DECIMAL(10, 2) AS charge_usd,
        TIMESTAMP '2026-10-01' + INTERVAL (i) MINUTE AS shipped_at, 'code-' || i AS tracking_code
    FROM range(200000) AS numbers(i)
"""
ROUTE_PLAN_SQL = "SELECT i * 3 AS route_id, 'region-' || i % 7 AS region FROM range(50000) AS numbers(i)"
MAIN_QUERY = """
    SELECT p.region, count(*) AS shipment_count, sum(s.charge_usd) AS charge_usd
    FROM wh.shipments s JOIN 'route_plan.csv' p USING (route_id)
    WHERE s.shipped_at >= {start_time} GROUP BY ALL ORDER BY ALL
"""
START_TIME = "2026-11-01 12:30:00"


def compute_main_result():
    sql = MAIN_QUERY.format(start_time=f"'{START_TIME}'")
    sql = sql.replace("wh.shipments", f"({SHIPMENTS_SQL})").replace("'route_plan.csv'", f"({ROUTE_PLAN_SQL})")
    return connect_plain_duckdb().execute(sql).fetchall()
