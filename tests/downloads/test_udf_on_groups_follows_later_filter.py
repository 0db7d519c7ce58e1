"""The cluster must apply a later filter or join before a UDF on groups (W3, W1, B5)."""

import pytest

from harness.cluster import get_last_query
from harness.results import assert_results_equal, compute_download_bound, fetch_result

# Both have at most 500 estimated groups. The first has 20 KB per group, and the second has 300,000 rows.
WIDE_GROUPS = "SELECT route_id, clean(string_agg(note ORDER BY id)) AS label FROM wh.shipments GROUP BY route_id"
UNNESTED_GROUPS = """
    SELECT route_id, clean(note) AS label
    FROM (SELECT route_id, unnest(list(note)) AS note FROM wh.shipments GROUP BY route_id)
"""
SOURCE = "wh.shipments s JOIN groups USING (route_id)"
TOTALS = "SELECT label, sum(charge) FROM {} GROUP BY label"
CASES = {
    "not_in": (WIDE_GROUPS, TOTALS.format(f"{SOURCE} WHERE id NOT IN (SELECT id + 1 FROM wh.shipments)")),
    "local_keys_or_constant": (WIDE_GROUPS, TOTALS.format(f"{SOURCE} WHERE id IN (FROM selected) OR id = 5")),
    "qualify": (WIDE_GROUPS, TOTALS.format(f"(FROM {SOURCE} QUALIFY rank() OVER (ORDER BY id) < 3)")),
    "unnested_groups": (
        UNNESTED_GROUPS,
        f"SELECT max(label) FROM {SOURCE} LEFT JOIN wh.shipments t ON t.id = s.id + 1 WHERE t.id IS NULL",
    ),
    "control": (WIDE_GROUPS, TOTALS.format(f"{SOURCE} WHERE id = 5")),
}


@pytest.fixture(scope="module")
def connections(small_cluster):
    small_cluster.create_table(
        "shipments",
        "SELECT i AS id, (hash(i) % 500)::INTEGER AS route_id, i % 1000 AS charge, md5(i::VARCHAR) AS note "
        "FROM range(300000) rows(i)",
    )
    with small_cluster.connect() as connection, small_cluster.connect_oracle() as oracle:
        for database in (connection, oracle):
            database.execute("SET memory_limit = '4GB'; SET max_temp_directory_size = '1GB'")
            database.execute("CREATE TABLE selected AS SELECT 77 AS id")
        connection.create_function("clean", lambda text: text[:20].upper(), ["VARCHAR"], "VARCHAR")
        oracle.execute("CREATE MACRO clean(text) AS upper(text[:20])")
        yield connection, oracle


@pytest.mark.parametrize("name", CASES)
def test_later_filter_precedes_udf(connections, name):
    connection, oracle = connections
    sql = "WITH groups AS ({}) {}".format(*CASES[name])
    expected = fetch_result(oracle, sql)
    assert_results_equal(fetch_result(connection, sql), expected, is_ordered=False)
    statistics = get_last_query(connection)
    assert statistics["bytes_downloaded"] <= compute_download_bound(expected), f"{statistics['rows_downloaded']=}"
