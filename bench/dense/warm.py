"""Fills the disk caches of the cluster at SPLITPLAN_ENDPOINT with every value that the freight queries can read."""

import os

from harness.cluster import connect_warehouse

# One plan reads only some row groups of a sorted run, so the queries themselves would take long to reach them all.
SOURCES = {
    "route_id, shipped_at, charge_usd, weight_kg": "wh.shipments",
    "status, service_level, transit_hours, carrier_id, shipment_id": "wh.shipments",
    "customer_id": "wh.shipments WHERE shipped_at >= DATE '2026-11-01'",
    "tracking_code": "wh.shipments WHERE shipped_at >= DATE '2026-09-01'",
    "shipment_id, reason, amount_usd": "wh.claims",
}


def main() -> None:
    with connect_warehouse(os.environ["SPLITPLAN_ENDPOINT"], os.environ["SPLITPLAN_TOKEN"]) as connection:
        for columns, source in SOURCES.items():
            connection.execute(f"SELECT max(hash({columns})) FROM {source}").fetchall()


if __name__ == "__main__":
    main()
