"""The stopped clusters in tests/fixtures/releases, which releases before the last one wrote, and their contents."""

import tarfile
from contextlib import contextmanager

from harness.cluster import REPOSITORY_ROOT, create_cluster
from harness.hosts import NamedDeployment, RevertibleDeployment

ARCHIVE_DIRECTORY = REPOSITORY_ROOT / "tests/fixtures/releases"
# Keeps a fixture's snapshots as it ages.
RETENTION_SECONDS = 50 * 365 * 86400

# c996b9a_views has these tables, and one view for each of VIEW_QUERIES.
MARGIN_ROWS = """SELECT i AS id, i % 5 AS route, if(i % 2 = 0, '-0.0'::DOUBLE, 1) AS margin, {'kg': i} AS cargo
    FROM range(5000) r(i)"""
VIEW_TABLES = {
    "old_margins": MARGIN_ROWS,
    "new_margins": MARGIN_ROWS,
    "quantities": """SELECT i % 5 AS route, (i % 100)::UINTEGER AS quantity, (i % 7)::DECIMAL(9, 1) AS rate,
        (i % 9) || 'e-3' AS quoted_rate FROM range(20000) r(i)""",
    "rates": "SELECT i % 5 AS route, (i % 7)::DECIMAL(9, 1) AS rate FROM range(20000) r(i)",
    "plans": """SELECT i % 5 AS route, nullif(i % 7, 3) AS planned, nullif(i % 5, 2) AS actual,
        (i % 9) || 'e-3' AS weight FROM range(200000) r(i)""",
}
TOP_ROWS_QUERY = """SELECT id, margin, cargo FROM {}
    QUALIFY row_number() OVER (PARTITION BY route ORDER BY margin, id) <= 2"""
# The argument of each query is the prefix of its table's name.
VIEW_QUERIES = {
    "top_rows": TOP_ROWS_QUERY.format("{}old_margins"),
    "negated_unsigned": "SELECT route, count(*) FROM {}quantities WHERE -quantity < 5 GROUP BY ALL",
    "implicit_cast": "SELECT route, count(*) FROM {}quantities WHERE rate = quoted_rate GROUP BY ALL",
    "decimal_inequality": "SELECT route, count(*) FROM {}quantities WHERE rate < quantity GROUP BY ALL",
    "exponent_literal": "SELECT route, count(*) FROM {}rates WHERE rate = '5e-3' GROUP BY ALL",
    "integer_literal": "SELECT route, count(*) FROM {}rates WHERE rate = '1' GROUP BY ALL",
    "equal_or_null": """SELECT route, count(*) FROM {}plans
        WHERE NOT (planned = actual OR (planned IS NULL AND actual IS NULL)) GROUP BY ALL""",
    "tiny_number": "SELECT route, sum(weight::DECIMAL(9, 1)) FROM {}plans GROUP BY ALL",
    "integer_inequality": "SELECT route, count(*) FROM {}plans WHERE planned < actual GROUP BY ALL",
}

# c996b9a_unusable_views has the table sales, with these views and the view monthly, and a column that was added later.
SALES_ROWS = """SELECT i AS id, i % 7 AS store, TIMESTAMP '2026-01-01' + to_hours(i % 2000) AS sold_at
    FROM range(50000) t(i)"""
INTERVAL_COUNTS = ", ".join(
    f"count(*) FILTER (sold_at + INTERVAL {interval} > DATE '2026-03-01')" for interval in ("30 DAY", "1 MONTH")
)
UNUSABLE_VIEW_QUERIES = {
    "clock": "SELECT id, sold_at FROM sales WHERE sold_at < localtimestamp",
    "folded": "SELECT store, count(*) FROM sales WHERE 1 = 1 OR id = 7 GROUP BY ALL",
    "intervals": f"SELECT store, {INTERVAL_COUNTS} FROM sales GROUP BY ALL",
}

# ad3ebeb_batches has one table for each of these directories. c996b9a_batches has the same content.
HOURLY_ROWS = "SELECT range AS n, TIMESTAMP '2026-03-01' + INTERVAL (range) HOUR AS shipped_at FROM range(72)"
BATCH_DIRECTORY_NAMES = {"hive": "region=north", "plain": "north"}


def make_batch_arguments(cluster, table_name):
    """Returns the load whose output is stored in `cluster.directory`, as <table_name>.json."""
    path = cluster.directory / BATCH_DIRECTORY_NAMES[table_name] / "rows.parquet"
    return "load", table_name, path, "--create", "--batch-id", f"batch-{table_name}"


def extract_archive(name, directory):
    with tarfile.open(ARCHIVE_DIRECTORY / f"{name}.tar.xz") as archive:
        archive.extractall(directory, filter="tar")


@contextmanager
def run_stored_cluster(name, directory):
    """Starts this release on a copy of the stopped local cluster `name`."""
    extract_archive(name, directory)
    cluster = create_cluster(directory)
    try:
        cluster.start_processes()
        yield cluster
    finally:
        cluster.stop_processes()


class TwoHostDeployment(NamedDeployment, RevertibleDeployment):
    """The deployment of c996b9a_deployment. Its host names are constant, as the stored disks require."""

    def generate_bundles(self):
        """Returns the catalog's host and the host of the other roles."""
        self.cluster_file["settings"]["maintenance"] = {"retention_seconds": RETENTION_SECONDS}
        return self.add_hosts(["catalog"], ["object_store", "coordinator", "worker"])

    def load_rows(self, table_name, *options):
        path = self.directory / "rows.csv"
        path.write_text("n\n1\n2\n")
        self.run_command("load", table_name, path, *options)

    def create_database(self):
        """Leaves the hosts stopped after two commits, and returns them as generate_bundles does."""
        catalog, front = self.generate_bundles()
        self.start_hosts(catalog, front)
        for _ in range(2):
            self.load_rows("shipments", "--create")
        self.stop_hosts(front, catalog)
        return catalog, front
