"""The quick part of the differential fuzzer."""

import itertools
from collections import Counter

import pytest

from fuzzer import views
from fuzzer.fast_paths import QUERY_FAST_PATH_NAMES, VIEW_FAST_PATH_NAMES, list_unreached_fast_paths
from fuzzer.join_queries import JoinQueryGenerator
from fuzzer.queries import QueryGenerator
from fuzzer.runner import run_seed
from fuzzer.star_queries import StarQueryGenerator
from fuzzer.upload_joins import UploadJoinGenerator

pytestmark = pytest.mark.parallel

QUERY_COUNT = 250


@pytest.mark.parametrize("seed", range(6))
def test_random_queries_equal_plain_duckdb(seed, monkeypatch):
    # glibc overwrites the memory that the cluster's processes free, so that a use after free fails.
    monkeypatch.setenv("GLIBC_TUNABLES", "glibc.malloc.perturb=165:glibc.malloc.tcache_count=0")
    outcomes, failures = run_seed(seed, range(QUERY_COUNT))
    assert not failures, "\n".join(failures)
    assert outcomes["equal to both versions"] > 0.8 * QUERY_COUNT


def test_random_queries_reach_every_fast_path():
    total_outcomes = Counter()
    for seed, generator_class in itertools.product(
        range(6, 12), [JoinQueryGenerator, StarQueryGenerator, QueryGenerator]
    ):
        outcomes, failures = run_seed(seed, range(QUERY_COUNT // 2), generator_class=generator_class)
        assert not failures, "\n".join(failures)
        total_outcomes += outcomes
        if not (unreached_names := list_unreached_fast_paths(QUERY_FAST_PATH_NAMES, total_outcomes)):
            break
    assert not unreached_names


# These seeds partition the largest table by ranges of its ids, without and with relays and deleted rows.
@pytest.mark.parametrize("seed", [880, 897])
def test_joins_with_partitioned_uploads_equal_plain_duckdb(seed):
    outcomes, failures = run_seed(seed, range(50), generator_class=UploadJoinGenerator)
    assert not failures, "\n".join(failures)
    assert outcomes["fast path partition_uploads"] > 0


def test_random_queries_with_udfs_equal_plain_duckdb():
    outcomes, failures = run_seed(61000, range(150), udf_probability=0.2)
    assert not failures, "\n".join(failures)
    assert outcomes["fast path tabulate_client_functions"] > 20


def test_queries_repeated_after_appends_equal_plain_duckdb():
    outcomes, failures = run_seed(22000, range(100), append_count=2)
    assert not failures, "\n".join(failures)
    assert outcomes["equal, of which with cached partial results"] > 50


def test_queries_with_materialized_views_equal_plain_duckdb():
    outcomes, failures = views.run_seed(1, change_count=20, query_count=30)
    assert not failures, "\n".join(failures)
    assert outcomes["used a view"] > 100
    assert outcomes["used an automatic view"] > 0
    assert not list_unreached_fast_paths(VIEW_FAST_PATH_NAMES, outcomes)
