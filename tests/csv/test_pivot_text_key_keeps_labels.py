"""A PIVOT's IN subquery on CSV dates such as `14 Mar 2026` must give labels that match the key (A1, A2)."""

import pytest

RECENT = "(SELECT due FROM '{path}' WHERE due::DATE > DATE '2026-01-01')"
ALL_DAYS = "(SELECT due FROM '{path}')"
JOINED = "(FROM wh.shipments, '{path}')"
# Each value is the source, the keys and the sorted cells of the one row.
CASES = {
    "remote_text_key": ("wh.shipments", f"due_text IN {RECENT}", [20, 25]),
    "remote_text_key_control": ("wh.shipments", f"due_text IN {ALL_DAYS}", [20, 25]),
    "local_table_key": ("(FROM wh.shipments, plan)", f"due IN {RECENT}", [45, 45]),
    "reader_option_key": ("(FROM wh.shipments, read_csv('{path}', header = true))", f"due IN {RECENT}", [45, 45]),
    "reader_option_key_control": (JOINED, f"due IN {RECENT}", [45, 45]),
    "two_subqueries": (JOINED, f"shipped IN {RECENT}, due IN {RECENT}", [20, 20, 25, 25]),
    "two_subqueries_control": (JOINED, f"shipped IN {RECENT}, due", [20, 20, 25, 25]),
    "computed_key": (JOINED, "left(due::VARCHAR, 4) IN (SELECT year(due) FROM '{path}')", [90]),
    "computed_key_control": (JOINED, "year(shipped) IN (SELECT year(due) FROM '{path}')", [90]),
}


@pytest.fixture(scope="module")
def shipments_cluster(small_cluster):
    small_cluster.create_table(
        "shipments",
        "SELECT 'air' AS mode, DATE '2026-03-14' + (i % 2 * 32)::INTEGER AS shipped, i AS weight, "
        "shipped::VARCHAR AS due_text FROM range(10) r(i)",
    )
    return small_cluster


@pytest.mark.parametrize("name", CASES)
def test_labels_match_key(shipments_cluster, tmp_path, name):
    path = tmp_path / "plan.csv"
    path.write_text("kind,due\na,14 Mar 2026\nb,15 Apr 2026\n")
    source, keys, expected_cells = CASES[name]
    with shipments_cluster.connect() as connection:
        connection.execute(f"CREATE TABLE plan AS FROM '{path}'")
        sql = f"PIVOT {source} ON {keys} USING sum(weight) GROUP BY mode".format(path=path)
        ((_, *cells),) = connection.execute(sql).fetchall()
    assert None not in cells
    assert sorted(cells) == expected_cells
