"""Runs each statement on a warehouse and on plain DuckDB, and compares their effects."""

from contextlib import contextmanager

from harness.cluster import connect_plain_duckdb
from harness.results import assert_results_equal, fetch_result

LAYOUT_CLAUSES = ("PARTITIONED BY", "SORTED BY")


class Mirror:
    def __init__(self, client, oracle):
        self.client, self.oracle = client, oracle

    def run_statements(self, *statements, parameters=None):
        """Compares the result of each statement. Plain DuckDB skips those that set a layout."""
        for sql in statements:
            actual = fetch_result(self.client, sql, parameters)
            if not any(clause in sql for clause in LAYOUT_CLAUSES):
                assert_results_equal(actual, fetch_result(self.oracle, sql, parameters), is_ordered=False)

    def compare_tables(self, *table_names):
        self.run_statements(*(f"FROM wh.{name}" for name in table_names))


@contextmanager
def open_mirror(cluster):
    with cluster.connect_client(threads=2, uses_result_cache=True) as client, connect_plain_duckdb(threads=1) as oracle:
        client.execute("SET GLOBAL splitplan_verify_passes = true")
        oracle.execute("ATTACH ':memory:' AS wh")
        yield Mirror(client, oracle)
