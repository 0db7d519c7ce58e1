"""Plots monthly revenue by region. The shipments are remote; the regions are in a local data frame.

Usage: python revenue_by_region.py, with a cluster's credentials in the environment or the default profile.
It creates the table example_shipments, and writes revenue_by_region.png to the current directory.
"""

import subprocess
import sys
import tempfile

import duckdb
import pandas as pd

import splitplan

SHIPMENTS_SQL = """
    SELECT range % 997 AS route_id, DATE '2026-01-01' + (range % 365)::INTEGER AS shipped_on,
           (20 + range % 365 * (range % 997) / 5000)::DECIMAL(9, 2) AS charge_usd
    FROM range(1_000_000)
"""
REVENUE_SQL = """
    SELECT date_trunc('month', shipped_on) AS month, region, sum(charge_usd) AS revenue_usd
    FROM wh.example_shipments JOIN routes USING (route_id)
    GROUP BY ALL ORDER BY ALL
"""


def load_shipments() -> None:
    with tempfile.NamedTemporaryFile(suffix=".csv") as file:
        duckdb.sql(SHIPMENTS_SQL).write_csv(file.name)
        # With a batch id, a second run adds no rows.
        options = ["--create", "--cluster-by", "route_id", "--batch-id", "example_shipments"]
        subprocess.run(
            [sys.executable, "-m", "splitplan", "load", "example_shipments", file.name, *options], check=True
        )


def main() -> None:
    load_shipments()
    routes = pd.DataFrame({"route_id": range(900), "region": ["North"] * 300 + ["South"] * 300 + ["West"] * 300})
    with splitplan.connect() as connection:
        # DuckDB 1.4.3 reads the `string` dtype, but not `str`, the default of pandas 3.
        connection.register("routes", routes.convert_dtypes())
        revenue = connection.execute(REVENUE_SQL).df()
        connection.sql("SELECT rows_scanned, bytes_uploaded, bytes_downloaded FROM splitplan_last_query()").show()
    axes = revenue.pivot(index="month", columns="region", values="revenue_usd").plot(ylabel="Revenue (USD)")
    axes.figure.savefig("revenue_by_region.png", bbox_inches="tight")


if __name__ == "__main__":
    main()
