"""Differential fuzzer for materialized views: compares views on, views off and plain DuckDB while the table changes.

Usage: PYTHONPATH=tests:python python -m fuzzer.views --first-seed 100 --seed-count 40
"""

import argparse
import functools
import json
import random
import re
import tempfile
from collections import Counter
from pathlib import Path

import duckdb

from fuzzer.expressions import TIME_ZONES
from fuzzer.fast_paths import count_fast_path_uses
from fuzzer.runner import generate_cluster_arguments, run_seeds
from fuzzer.view_queries import DIMENSION_SQL, ViewGenerator, render_fact_rows, render_local_rows
from harness.cluster import connect_plain_duckdb, run_cluster
from harness.configuration import write_settings
from harness.polling import poll_until
from harness.results import assert_results_equal, fetch_result

DAY_COUNT = 120
MAX_FURTHER_DASHBOARD_COUNT = 20
MAX_VIEW_COUNT = 6
# The cluster creates views of the small table within a second, and drops them soon.
AUTOMATIC_VIEW_SETTINGS = {
    "budget_percent": 1000,
    "min_recurrence_seconds": 0,
    "max_unused_seconds": 40,
    "scan_overhead_value_count": 0,
}
LAST_QUERY_SQL = "SELECT max(query_id), max(materialized_views) FROM splitplan_last_query()"


def fetch_outcome(connection, sql):
    """Returns the result or the error."""
    try:
        return fetch_result(connection, sql)
    except duckdb.Error as error:
        return error


def get_error_kind(outcome):
    """Returns the last prefix of a DuckDB error, such as "Out of Range", or else the whole message."""
    if not isinstance(outcome, duckdb.Error):
        return None
    kinds = re.findall(r"(?:^|QUERY_FAILED: )([A-Z][A-Za-z ]+) Error: ", str(outcome))
    return kinds[-1] if kinds else str(outcome)


def assert_outcomes_equal(actual, expected, is_ordered):
    errors = [outcome if isinstance(outcome, duckdb.Error) else None for outcome in (actual, expected)]
    assert get_error_kind(actual) == get_error_kind(expected), f"error={errors[0]}, expected {errors[1]}"
    if not any(errors):
        assert_results_equal(actual, expected, is_ordered=is_ordered)


class ViewFuzzer:
    """One table in a cluster and in plain DuckDB, which also keeps a copy for each snapshot that is retained."""

    def __init__(self, seed, cluster):
        self.random, self.seed, self.cluster = random.Random(f"{seed}/views"), seed, cluster
        self.generator = ViewGenerator(self.random)
        self.views, self.snapshots, self.next_id, self.change_count, self.has_added_column = {}, {}, 0, 0, False
        self.outcomes, self.failures, self.last_query_id = Counter(), [], None
        self.dashboards = []  # Views that only the cluster can create, each with the queries that recur.
        self.reference = connect_plain_duckdb(threads=1).execute("CREATE SCHEMA wh")
        self.reference.execute(f"CREATE TABLE wh.stores AS {DIMENSION_SQL}")
        self.reference.execute(f"CREATE TABLE wh.facts AS {render_fact_rows(0, 'FROM range(0)', 0, 1)}")
        cluster.load_query("stores", DIMENSION_SQL, "--create")
        layout = self.random.choice([[], ["--cluster-by", "store"]])
        layout += self.random.choice([[], ["--partition-by", "date_trunc('month', sold_at)"]])
        self.append_rows(4000, 0, DAY_COUNT, "--create", *layout)
        self.run_view_command("create", "sizes", "--query", "SELECT store, sum(fee) FROM stores GROUP BY ALL")
        self.uses_result_cache = self.random.random() < 0.5
        self.client = cluster.connect_client(uses_result_cache=self.uses_result_cache, threads=1)
        self.execute_on_both(f"CREATE TABLE plan AS {render_local_rows(seed)}")
        self.lookup_random = random.Random(f"{seed}/lookups")

    def execute_on_both(self, sql):
        self.client.execute(sql)
        self.reference.execute(sql)

    def run_view_command(self, *arguments):
        return json.loads(self.cluster.run_command("materialized-view", *arguments).stdout)

    def load_rows(self, ids_sql, first_day, day_count, *arguments):
        # A view answers the periods of a local time zone only for finite instants.
        sql = render_fact_rows(f"{self.seed}.{self.change_count}", ids_sql, first_day, day_count, self.seed % 2 == 0)
        sql = f"SELECT *, id % 3 AS added FROM ({sql})" if self.has_added_column else sql
        self.reference.execute(f"INSERT INTO wh.facts {sql}")
        snapshot_id = self.cluster.load_query("facts", sql, *arguments)["snapshot_id"]
        self.reference.execute(f"CREATE TABLE facts_{snapshot_id} AS FROM wh.facts")
        self.snapshots[snapshot_id] = list(self.views.values())

    def append_rows(self, row_count, *arguments):
        self.next_id += row_count
        self.load_rows(f"FROM range({self.next_id - row_count}, {self.next_id})", *arguments)

    def append_recent_rows(self):
        self.append_rows(150, DAY_COUNT - 5, 5)

    def append_late_rows(self):
        self.append_rows(150, self.random.randrange(DAY_COUNT - 30), 30)

    def merge_rows(self):
        first_id = self.random.choice([0, self.next_id - 100])
        ids_sql = f"FROM range({first_id}, {self.next_id}, {self.random.choice([37, 401])})"
        self.reference.execute(f"DELETE FROM wh.facts WHERE id IN ({ids_sql})")
        self.load_rows(ids_sql, 0, DAY_COUNT, "--merge-on", "id")

    def replace_rows(self):
        predicate = f"amount > {self.random.randrange(230, 280)} AND month(sold_at) = {self.random.randint(1, 3)}"
        self.reference.execute(f"DELETE FROM wh.facts WHERE {predicate}")
        self.append_rows(20, 0, DAY_COUNT, "--replace-where", predicate)

    def compact_table(self):
        self.cluster.run_command("compact", "facts")

    def add_column(self):
        if not self.has_added_column:
            self.cluster.run_command("table", "add-column", "facts", "added", "BIGINT")
            self.reference.execute("ALTER TABLE wh.facts ADD COLUMN added BIGINT")
            self.generator.predicates["f.added"] = ["{} IS NULL", "{} = 1"]
            self.has_added_column = True

    def collect_garbage(self):
        self.cluster.run_command("gc", "--retention", 0)
        self.snapshots.clear()

    def create_view(self):
        if len(self.views) == MAX_VIEW_COUNT:
            name = next(iter(self.views))
            self.run_view_command("drop", name)
            del self.views[name]
        timed_views = [view for view in self.views.values() if view.time_column]
        similar_view = self.random.choice(timed_views) if timed_views and self.random.random() < 0.35 else None
        # The first views reach the rules for local time zones, date bounds and corrections.
        first_view = self.generator.generate_hourly_view("f.sold_at" if self.views else "f.paid_at")
        view = first_view if len(self.views) < 2 else self.generator.generate_view(similar_view)
        self.views[f"view_{self.change_count}"] = view
        self.run_view_command("create", f"view_{self.change_count}", "--query", view.sql)

    def complete_views(self):
        for name, view in self.views.items():
            self.run_view_command("create", name, "--query", view.sql)

    def list_built_views(self):
        return {view["name"] for view in self.run_view_command("list") if view["part_count"] > 0}

    def open_dashboard(self):
        view = self.generator.generate_view()
        templates = [self.generator.generate_query(view) for _ in range(4)]
        self.dashboards = [*self.dashboards[-2:], (view, templates)]
        earlier_names = self.list_built_views()
        self.client.execute("SET splitplan_result_cache = false")
        for template in templates * 20:
            fetch_outcome(self.client, template.replace("{facts}", "wh.facts f"))
        self.client.execute(f"SET splitplan_result_cache = {self.uses_result_cache}")
        # Some dashboards repay no view.
        poll_until(lambda: self.list_built_views() - earlier_names, timeout_seconds=5)

    def apply_change(self):
        changes = [self.append_recent_rows, self.append_late_rows, self.merge_rows, self.replace_rows, self.add_column]
        changes += [self.compact_table, self.collect_garbage, *[self.create_view] * 4, *[self.open_dashboard] * 2]
        change = self.random.choice(changes) if len(self.views) > 1 else self.create_view
        self.change_count += 1
        change()
        if change in (self.merge_rows, self.replace_rows) and self.random.random() < 0.6:
            self.complete_views()

    def compare_results(self, sql, reference_sql):
        """Returns the names of the views that the query read, or None if it fails on both sides."""
        without_views = fetch_outcome(self.client, f"SET splitplan_use_materialized_views = false; {sql}")
        with_views = fetch_outcome(self.client, f"RESET splitplan_use_materialized_views; {sql}")
        is_ordered = " OFFSET " in sql
        assert_outcomes_equal(with_views, without_views, is_ordered)
        expected = fetch_outcome(self.reference, f"PRAGMA enable_optimizer; {reference_sql}")
        if isinstance(with_views, duckdb.Error) and not isinstance(expected, duckdb.Error):
            # DuckDB's statistics can remove an expression that overflows.
            expected = fetch_outcome(self.reference, f"PRAGMA disable_optimizer; {reference_sql}")
        assert_outcomes_equal(with_views, expected, is_ordered)
        if isinstance(with_views, duckdb.Error):
            return None
        # DuckDB's optimizer can remove the remote scan, which leaves the statistics of an earlier query.
        query_id, names = self.client.execute(LAST_QUERY_SQL).fetchone()
        names, self.last_query_id = names if query_id != self.last_query_id else "", query_id
        return [name for name in names.split(",") if name]

    def run_lookups(self):
        """An index can lag, because only the background covers later rows."""
        column, keys = self.lookup_random.choice(
            [("id", range(self.next_id + 9)), ("quantity", range(-50, 170)), ("status", ["sold", "Sold", "", "none"])]
        )
        self.client.execute(f"CREATE INDEX IF NOT EXISTS by_{column} ON wh.facts ({column})")
        for key_count in (1, 3, 9):
            literals = [repr(key) for key in self.lookup_random.choices(keys, k=key_count)]
            local_keys = f"(SELECT unnest([{', '.join(literals)}, NULL]) AS key) k"
            for clause in (f"WHERE {column} IN ({', '.join(literals)})", f"JOIN {local_keys} ON key = {column}"):
                sql = f"SELECT id, store, amount FROM wh.facts {clause}"
                try:
                    self.outcomes["used a key index"] += f"by_{column}" in self.compare_results(sql, sql)
                except (AssertionError, duckdb.Error) as error:
                    self.failures.append(f"seed={self.seed} change={self.change_count} {str(error)[:300]}\n {sql}")

    def run_query(self):
        views, facts, reference_facts = list(self.views.values()), "wh.facts f", "wh.facts f"
        snapshot_ids = [snapshot_id for snapshot_id, past_views in self.snapshots.items() if past_views]
        if snapshot_ids and self.random.random() < 0.15:
            snapshot_id = self.random.choice(snapshot_ids)
            views = self.snapshots[snapshot_id]
            facts, reference_facts = f"wh.facts f AT (VERSION => {snapshot_id})", f"facts_{snapshot_id} f"
        view = self.random.choice(views)
        template = self.generator.generate_query(view)
        if self.dashboards and self.random.random() < 0.35:
            view, templates = self.random.choice(self.dashboards)
            template = self.random.choice([self.random.choice(templates), self.generator.generate_query(view)])
        sql = template.replace("{facts}", facts)
        # Unlike the extension, DuckDB 1.4.3 ignores the collation of a DISTINCT argument.
        reference_sql = template.replace("DISTINCT f.status COLLATE NOCASE", "DISTINCT lower(f.status)")
        # Its optimizer also merges this sum with that of 1 MONTH.
        reference_sql = reference_sql.replace("f.due_on + INTERVAL 30 DAY", "(f.due_on + 30)::TIMESTAMP")
        try:
            names = self.compare_results(sql, reference_sql.replace("{facts}", reference_facts))
        except (AssertionError, duckdb.Error) as error:
            self.outcomes["failed"] += 1
            self.failures.append(f"seed={self.seed} change={self.change_count} {str(error)[:300]}\n {sql}\n {view.sql}")
            return
        self.outcomes["error on both sides" if names is None else "equal"] += 1
        self.outcomes["used a view"] += bool(names)
        self.outcomes["used an automatic view"] += any(name.startswith("auto_") for name in names or [])
        self.outcomes["used several views"] += len(names or []) > 1
        self.outcomes["used a view in a past snapshot"] += bool(names) and facts != reference_facts


def run_seed(seed, change_count, query_count):
    """Runs `query_count` queries after each change. Returns the count of each outcome, and the failures."""
    with tempfile.TemporaryDirectory(prefix="splitplan-fuzz-") as directory:
        arguments = generate_cluster_arguments(random.Random(seed), Path(directory))
        maintenance = {"compaction_interval_seconds": 1, "automatic_views": AUTOMATIC_VIEW_SETTINGS}
        write_settings(Path(directory), **json.loads(arguments[-1].read_text()), maintenance=maintenance)
        with run_cluster(Path(directory) / "cluster", *arguments) as cluster:
            fuzzer = ViewFuzzer(seed, cluster)
            for _ in range(change_count):
                fuzzer.apply_change()
                fuzzer.execute_on_both(f"SET TimeZone = '{fuzzer.random.choice(['UTC', 'UTC', *TIME_ZONES])}'")
                for _ in range(query_count):
                    fuzzer.run_query()
                fuzzer.run_lookups()
            # On a busy machine, each automatic view can be built too late for its dashboard.
            for _ in range(MAX_FURTHER_DASHBOARD_COUNT):
                if fuzzer.outcomes["used an automatic view"] > 0:
                    break
                fuzzer.open_dashboard()
                for _ in range(query_count):
                    fuzzer.run_query()
            fuzzer.outcomes += count_fast_path_uses(cluster)
    return fuzzer.outcomes, fuzzer.failures


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--first-seed", type=int, default=100)
    parser.add_argument("--seed-count", type=int, default=1)
    parser.add_argument("--change-count", type=int, default=30, help="changes of the table or its views per seed")
    parser.add_argument("--query-count", type=int, default=30, help="queries after each change")
    parser.add_argument("--process-count", type=int, default=2)
    options = parser.parse_args()
    run_queries = functools.partial(run_seed, change_count=options.change_count, query_count=options.query_count)
    run_seeds(run_queries, options)


if __name__ == "__main__":
    main()
