"""A PIVOT whose IN subquery reads CSV dates such as `14 Mar 2026` must return its aggregates (A1, A2)."""

import pytest

CSV_TEXTS = {"month_names": "due\n14 Mar 2026\n15 Apr 2026\n", "iso_control": "due\n2026-03-14\n2026-04-15\n"}
DAY_TOTALS = {"mode": "air", "2026-03-14": 20, "2026-04-15": 25}
CASES = {
    "cast_in_filter": ("shipped IN (SELECT due FROM '{}' WHERE due::DATE > DATE '2026-01-01')", DAY_TOTALS),
    "cast_in_sort_key": ("shipped IN (SELECT due FROM '{}' ORDER BY due::DATE)", DAY_TOTALS),
    "comparison": ("shipped IN (SELECT due FROM '{}' WHERE due > DATE '2026-01-01')", DAY_TOTALS),
    "date_function": ("month(shipped) IN (SELECT month(due) FROM '{}')", {"mode": "air", "3": 20, "4": 25}),
    "selected_cast_control": ("shipped IN (SELECT due::DATE FROM '{}')", DAY_TOTALS),
}


@pytest.fixture(scope="module")
def connection(small_cluster):
    small_cluster.create_table(
        "shipments",
        "SELECT 'air' AS mode, DATE '2026-03-14' + (i % 2 * 32)::INTEGER AS shipped, i AS weight FROM range(10) r(i)",
    )
    with small_cluster.connect() as connection:
        yield connection


@pytest.mark.parametrize("format_name", CSV_TEXTS)
@pytest.mark.parametrize("name", CASES)
def test_labels_from_subquery_match_remote_dates(connection, tmp_path, name, format_name):
    path = tmp_path / "days.csv"
    path.write_text(CSV_TEXTS[format_name])
    key, expected_row = CASES[name]
    result = connection.execute(f"PIVOT wh.shipments ON {key.format(path)} USING sum(weight) GROUP BY mode")
    labels = [column[0] for column in result.description]
    assert [dict(zip(labels, row, strict=True)) for row in result.fetchall()] == [expected_row]


RECENT = "WHERE due::DATE > DATE '2026-01-01'"
# Each value is the ON and USING clauses of a PIVOT whose source also reads a CSV file, and the cells of its one row.
JOINED_CASES = {
    "remote_key": (f"shipped IN (SELECT due FROM '{{plan}}' {RECENT}) USING sum(weight)", [40, 50]),
    "remote_key_comparison": (
        "shipped IN (SELECT due FROM '{plan}' WHERE due > DATE '2026-01-01') USING sum(weight)",
        [40, 50],
    ),
    "other_text_key": ("kind IN (SELECT kind FROM '{plan}' WHERE year(due) = 2026) USING sum(weight)", [45, 45]),
    "text_key": (f"due IN (SELECT due FROM '{{plan}}' {RECENT}) USING sum(weight)", [45, 45]),
    "text_key_of_other_file": (f"due IN (SELECT due FROM '{{days}}' {RECENT}) USING sum(weight)", [45, 45]),
    "copy_of_other_file": (f"shipped IN (SELECT due FROM '{{days}}' {RECENT}) USING max(month(due))", [4, 4]),
    "two_keys_of_one_file": (
        f"due, shipped IN (SELECT due FROM '{{plan}}' {RECENT}) USING sum(weight)",
        [20, 20, 25, 25],
    ),
    "second_text_key": (f"mode, due IN (SELECT due FROM '{{days}}' {RECENT}) USING sum(weight)", [45, 45]),
    "two_keys": (
        f"due, shipped IN (SELECT due FROM '{{days}}' {RECENT}) USING sum(weight)",
        [20, 20, 25, 25],
    ),
}


@pytest.mark.parametrize("name", JOINED_CASES)
def test_labels_from_subquery_match_key_of_joined_source(connection, tmp_path, name):
    plan_path, days_path = tmp_path / "plan.csv", tmp_path / "days.csv"
    plan_path.write_text("kind,due\na,14 Mar 2026\nb,15 Apr 2026\n")
    days_path.write_text(CSV_TEXTS["month_names"])
    clauses, expected_cells = JOINED_CASES[name]
    sql = f"PIVOT (FROM wh.shipments, '{{plan}}', range(1)) ON {clauses} GROUP BY range".format(
        plan=plan_path, days=days_path
    )
    ((_, *cells),) = connection.execute(sql).fetchall()
    assert None not in cells
    assert sorted(cells) == expected_cells
