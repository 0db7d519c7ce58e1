"""The planners' passes can be traced, and the optional ones turned off without changing a result."""

import re

import duckdb
import pytest

from harness.cluster import get_last_query

QUERIES = [
    "SELECT count(*), max(id) FROM wh.events",
    "SELECT id FROM wh.events ORDER BY id DESC LIMIT 3",
    "SELECT count(*) FROM wh.events e WHERE EXISTS (FROM wh.events o WHERE o.kind = e.kind AND o.id > e.id + 4000)",
    "SELECT kind, count(range) FROM wh.events LEFT JOIN range(4) ON kind = range AND id < 99 GROUP BY ALL ORDER BY ALL",
]


@pytest.fixture(scope="module", autouse=True)
def _create_events(cluster):
    cluster.create_table("events", "SELECT i AS id, i % 7 AS kind FROM range(5000) t(i)")


def list_optional_pass_names(client):
    with pytest.raises(duckdb.Error, match=r"INVALID_ARGUMENT.*'misspelled'") as error:
        client.execute("SET splitplan_disabled_passes = 'answer_from_metadata, misspelled'")
    return re.search("use any of (.*)", str(error.value))[1].split(", ")


def test_trace_lists_the_passes_of_the_last_remote_statement(client):
    client.execute("SET splitplan_trace_passes = true")
    for _ in range(2):
        client.execute(QUERIES[0]).fetchall()
    rows = client.execute("SELECT site, pass_name, plan FROM splitplan_last_passes() WHERE nanoseconds > 0").fetchall()
    plans = {(site, name): plan for site, name, plan in rows}
    assert [name for _, name, _ in rows].count("insert_bridges") == 1
    assert "BRIDGE" in plans["client", "insert_bridges"]
    assert "AGGREGATE" not in plans["coordinator", "answer_from_metadata"]
    assert plans["coordinator", "decorrelate_exists"] is None

    client.execute("RESET splitplan_trace_passes").execute(QUERIES[0]).fetchall()
    assert client.execute("FROM splitplan_last_passes()").fetchall() == []


def test_disabled_pass_does_not_run_on_the_coordinator(client):
    for names, expected_row_count in [("", 0), ("answer_from_metadata", 5000)]:
        client.execute(f"SET splitplan_disabled_passes = '{names}'")
        assert client.execute(QUERIES[0]).fetchall() == [(5000, 4999)]
        assert get_last_query(client)["rows_scanned"] == expected_row_count


def test_optional_passes_do_not_change_results(cluster, client):
    oracle = cluster.connect_oracle()
    names = list_optional_pass_names(client)
    for disabled_names in [*names, ",".join(names)]:
        client.execute(f"SET splitplan_disabled_passes = '{disabled_names}'")
        for query in QUERIES:
            assert client.execute(query).fetchall() == oracle.execute(query).fetchall(), disabled_names
