"""The varied benchmark at a small size."""

from contextlib import ExitStack

import pytest

from bench.reference import ReferenceDatabase
from bench.testbed import create_testbed
from bench.traffic import TrafficBenchmark, create_traffic_parser
from bench.varied.workload import VariedWorkload

ROW_COUNT = 100_000


def test_peak_round_has_right_answers_beside_a_writer(tmp_path):
    arguments = f"""
        --workload varied-tuning --row-count {ROW_COUNT} --data-directory {tmp_path} --server-cores 4 --session-count 4
        --concurrency 6 --request-count 60 --peer-request-count 60 --commit-interval 0.5 --timeout 600"""
    options = create_traffic_parser(None).parse_args(arguments.split())
    with create_testbed(options) as testbed, ExitStack() as stack:
        cluster_summary, peer_summary = TrafficBenchmark(testbed, options, stack).run_peak_round()
    assert (cluster_summary["errors"], peer_summary["errors"]) == ({}, {})
    assert cluster_summary["checked_count"] == peer_summary["request_count"] == 60


@pytest.mark.parametrize(("half", "template_count"), [("tuning", 72), ("validation", 36)])
def test_templates_run_on_plain_duckdb_and_four_fifths_are_short(tmp_path, half, template_count):
    workload = VariedWorkload(tmp_path, ROW_COUNT, seed=1, half=half)
    reference = ReferenceDatabase(workload)
    queries = workload.list_queries()
    results = [reference.compute_result(workload.create_warm_up_request(query, 0), ROW_COUNT) for query in queries]
    assert len(queries) == template_count
    assert sum(bool(result.rows) for result in results) >= template_count * 5 / 6
    assert sum(query.weight for query in queries if query.is_short) == 0.8 * sum(query.weight for query in queries)
