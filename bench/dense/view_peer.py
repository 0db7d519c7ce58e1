"""Runs peak traffic on a dense slice alternately with suggested views and on DuckDB 2.0.1 with summary tables."""

import os
import random
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from dataclasses import replace
from pathlib import Path
from tempfile import TemporaryDirectory

from bench.dense.dataset import MIN_PLAN_DAY_COUNT, SORTED_RUN_LAYOUT, DenseDataset
from bench.peer.duckdb_peer import PeerConnection, create_peer_database, run_peer
from bench.peer.summary_tables import REWRITES, SummaryRequest, SummaryTable
from bench.reference import ReferenceDatabase
from bench.testbed import Testbed, raise_on_sigterm, report_duration, restrict_cores, wait_for_idle_cluster
from bench.traffic import TrafficBenchmark, create_traffic_parser
from bench.traffic_summary import print_table
from bench.views import MANUAL_VIEW_SETTINGS_PATH, create_suggested_views
from bench.workload import Query, Request, TableLayout
from harness.cluster import LocalCluster, connect_plain_duckdb, quote_literal, run_cluster
from harness.results import QueryResult, assert_results_equal, fetch_result

LOAD_ROW_COUNT = 8_000_000


class SummaryDataset(DenseDataset):
    """`generate_tables` has no shipments, because load_shipments deletes each of their files after its load."""

    plan_day_count = MIN_PLAN_DAY_COUNT
    summary_tables: tuple[SummaryTable, ...] = ()

    def get_table_layout(self, table_name: str) -> TableLayout:
        return SORTED_RUN_LAYOUT if table_name == self.fact_table_name else TableLayout()

    def generate_shipment_files(self, begin_row: int, end_row: int) -> list[Path]:
        return [self.generate_fact_rows(0, 0)]

    def draw_request(self, query: Query, analyst: int, generator: random.Random) -> SummaryRequest:
        request = super().draw_request(query, analyst, generator)
        return SummaryRequest(**vars(request), summary_tables=self.summary_tables)

    def create_warm_up_request(self, query: Query, analyst: int) -> SummaryRequest:
        return self.draw_request(query, analyst, random.Random(query.name))

    def format_peer_append(self, path: Path) -> str:
        inserts = [f"INSERT INTO {item.name} {item.select_rows(quote_literal(path))}" for item in self.summary_tables]
        return ";".join(["BEGIN", super().format_peer_append(path), *inserts, "COMMIT"])


class DenseReference(ReferenceDatabase):
    _workload: DenseDataset

    def add_files(self, paths: list[Path]) -> None:
        self._connection.execute("INSERT INTO wh.all_fact_rows FROM read_parquet(?)", [list(map(str, paths))])

    def compute_result(self, request: Request, row_count: int) -> QueryResult:
        return super().compute_result(request, self._workload.get_shipment_id_limit(row_count))


def load_shipments(
    dataset: DenseDataset, cluster: LocalCluster, peer: PeerConnection, reference: DenseReference
) -> None:
    for generate_files in dataset.list_sorted_run_loads(LOAD_ROW_COUNT):
        paths = generate_files()
        insert = f"""INSERT INTO wh.shipments FROM read_parquet([{", ".join(map(quote_literal, paths))}])
                     ORDER BY {SORTED_RUN_LAYOUT.partition_by}, {SORTED_RUN_LAYOUT.cluster_by}, shipped_at"""
        with ThreadPoolExecutor() as executor:
            peer_load = executor.submit(peer.run_sql, insert)
            reference_load = executor.submit(reference.add_files, paths)
            cluster.load_files(dataset.fact_table_name, *paths)
            peer_load.result()
            reference_load.result()
        for path in paths:
            path.unlink()


def check_rewrites(dataset: SummaryDataset, peer: PeerConnection, output_path: Path) -> None:
    """Compares the peer's answers to the rewritten and the original queries."""

    def compute_result(request: SummaryRequest) -> QueryResult:
        peer.run_sql(
            f"COPY ({request.render_sql(use_tables=True).strip().rstrip(';')}) TO {quote_literal(output_path)}"
        )
        return fetch_result(connect_plain_duckdb(), f"FROM {quote_literal(output_path)}")

    generator = random.Random(dataset.seed)
    queries = [query for query in dataset.list_queries() if query.name in REWRITES] * 5
    for query in queries:
        request = dataset.draw_request(query, 0, generator)
        assert_results_equal(compute_result(request), compute_result(replace(request, summary_tables=())))
    print(f"{len(queries)} answers of the peer's rewritten queries are correct")


def main() -> None:
    raise_on_sigterm()
    parser = create_traffic_parser(__doc__)
    parser.add_argument("--slice", type=int, metavar="N", default=1280, help="the slice 1/N of the dense data set")
    options = parser.parse_args()
    all_cores = os.sched_getaffinity(0)
    server_cores = set(sorted(all_cores)[-options.server_cores :])
    options.data_directory.mkdir(parents=True, exist_ok=True)
    with ExitStack() as stack:
        directory = Path(stack.enter_context(TemporaryDirectory(dir=options.data_directory)))
        os.environ["XDG_CACHE_HOME"] = str(directory / "cache")
        dataset = SummaryDataset(directory, options.slice, options.seed)
        dataset.query_name_pattern = options.queries
        with restrict_cores(server_cores):
            arguments = ("--workers", options.workers, "--settings", MANUAL_VIEW_SETTINGS_PATH)
            cluster = stack.enter_context(run_cluster(directory / "cluster", *arguments))
        peer_path = directory / "peer.duckdb"
        dataset.load_tables(cluster)
        create_peer_database(dataset, peer_path)
        reference = DenseReference(dataset)
        with run_peer(peer_path, all_cores) as server, closing(PeerConnection(server.port)) as peer:
            with report_duration("Load all systems"):
                load_shipments(dataset, cluster, peer, reference)
            views = create_suggested_views(cluster, dataset)
            views = [view for view in views if view["table_name"] == dataset.fact_table_name]
            dataset.summary_tables = tuple(SummaryTable(view["name"], view["query"]) for view in views)
            for table in dataset.summary_tables:
                peer.run_sql(f"CREATE TABLE {table.name} AS {table.select_rows('wh.shipments')}")
            peer.run_sql("CHECKPOINT")
        wait_for_idle_cluster(cluster)
        testbed = Testbed(dataset, cluster, peer_path, reference, server_cores, all_cores - server_cores or all_cores)
        with ExitStack() as traffic_stack:
            benchmark = TrafficBenchmark(testbed, options, traffic_stack)
            print_table([summary for _ in range(options.round_count) for summary in benchmark.run_peak_round()])
        with run_peer(peer_path, all_cores) as server, closing(PeerConnection(server.port)) as peer:
            check_rewrites(dataset, peer, directory / "answer.csv")


if __name__ == "__main__":
    main()
