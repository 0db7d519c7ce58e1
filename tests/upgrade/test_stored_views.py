"""A view that the release c996b9a built changes no answer after the upgrade (V1)."""

import json

import pytest

from harness.cluster import get_last_query
from harness.commands import create_view
from harness.stored_databases import TOP_ROWS_QUERY, VIEW_QUERIES, run_stored_cluster


@pytest.fixture(scope="module")
def upgraded_cluster(tmp_path_factory):
    with run_stored_cluster("c996b9a_views", tmp_path_factory.mktemp("stored")) as cluster:
        views = json.loads(cluster.run_command("materialized-view", "list").stdout)
        assert {view["name"] for view in views} == set(VIEW_QUERIES)
        yield cluster


def assert_views_keep_answer(cluster, query):
    """Compares representations, which distinguish -0.0 from 0.0."""
    with cluster.connect() as connection:
        connection.execute("SET splitplan_result_cache = false")
        rows = sorted(connection.execute(query).fetchall())
        connection.execute("SET splitplan_use_materialized_views = false")
        assert repr(rows) == repr(sorted(connection.execute(query).fetchall()))


@pytest.mark.parametrize("view_name", VIEW_QUERIES)
def test_old_view_keeps_answer(upgraded_cluster, view_name):
    assert_views_keep_answer(upgraded_cluster, VIEW_QUERIES[view_name].format("wh."))


def test_view_without_exponent_stays_in_use(upgraded_cluster):
    with upgraded_cluster.connect() as connection:
        connection.execute(VIEW_QUERIES["integer_literal"].format("wh.")).fetchall()
        assert get_last_query(connection)["materialized_views"] == "integer_literal"


def test_top_rows_view_of_current_release_control(upgraded_cluster):
    create_view(upgraded_cluster, "new_top_rows", TOP_ROWS_QUERY.format("new_margins"))
    assert_views_keep_answer(upgraded_cluster, TOP_ROWS_QUERY.format("wh.new_margins"))
