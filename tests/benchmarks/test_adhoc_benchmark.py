"""The dense ad hoc workload at a small size."""

import random
from collections import Counter

import pytest

from bench.adhoc.reference import AdhocReference
from bench.adhoc.workload import AdhocDataset, read_queries
from bench.dense.dataset import SORTED_RUN_LAYOUT
from harness.results import assert_results_equal, fetch_result

SLICE = 250_000


def create_dataset(directory, half):
    dataset = AdhocDataset(directory, SLICE, seed=3, half=half)
    dataset.plan_day_count = 2
    return dataset


@pytest.mark.parametrize("half", ["tuning", "validation"])
def test_categories_have_their_shares_of_the_traffic(half):
    weights = Counter()
    for query in read_queries(half):
        weights[query.category] += query.weight
    assert len(read_queries(half)) == 24
    assert weights == {"dashboard": 65, "exploration": 25, "awkward": 8, "heavy": 2}


@pytest.mark.parametrize("half", ["tuning", "validation"])
def test_rows_in_a_request_scope_give_the_result_of_all_rows(tmp_path, half):
    dataset = create_dataset(tmp_path, half)
    row_count = dataset.get_row_count(batch_count=50)
    stored_reference = AdhocReference(dataset, row_count + 1000)
    scoped_reference = AdhocReference(create_dataset(tmp_path, half), row_count, max_stored_row_count=0)
    generator = random.Random(1)
    nonempty_names = set()
    for query in dataset.list_queries() * 2:
        request = dataset.draw_request(query, generator.randrange(400), generator)
        assert dataset.create_request(query, request.analyst, request.seed) == request
        result = stored_reference.compute_result(request, row_count)
        assert_results_equal(scoped_reference.compute_result(request, row_count), result)
        nonempty_names |= {query.name} if result.rows else set()
    assert len(nonempty_names) >= 18


def test_tuning_half_has_right_answers_on_a_cluster(cluster, tmp_path):
    dataset = create_dataset(tmp_path, "tuning")
    for name, paths in dataset.generate_tables().items():
        arguments = SORTED_RUN_LAYOUT.list_load_arguments() if name == "shipments" else []
        cluster.load_files(name, *paths, "--create", *arguments)
    reference = AdhocReference(dataset, dataset.row_count)
    generator = random.Random(2)
    with cluster.connect_client() as connection:
        for query in dataset.list_queries() * 2:
            request = dataset.draw_request(query, generator.randrange(400), generator)
            result = fetch_result(connection, request.render_sql())
            assert_results_equal(result, reference.compute_result(request, dataset.row_count))
