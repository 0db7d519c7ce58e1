"""A PIVOT must return its aggregates for ISO labels, however the file spells its dates (A1)."""

import datetime

import pytest

DAYS = [datetime.date(2026, 3, 2) + datetime.timedelta(days=9 * index) for index in range(8)]
DELAY = "max(date_diff('day', shipped, due))"
# Each value is the ON and USING clauses. Every statement has a cell that is not NULL.
CASES = {
    "two_keys_with_24_labels": f"shipped, due IN ({{labels}}) USING {DELAY}",
    "computed_key": f"concat(mode, ' ', due) IN ('air {{first_label}}') USING {DELAY}",
    "cast_in_label_subquery": "due IN (SELECT due::DATE FROM '{path}') USING sum(route_id)",
    "one_key_control": f"due IN ({{labels}}) USING {DELAY}",
}


@pytest.fixture(scope="module")
def connection(small_cluster):
    small_cluster.create_table(
        "shipments", "SELECT 1 AS route_id, 'air' AS mode, DATE '2026-03-01' + i::INTEGER AS shipped FROM range(3) r(i)"
    )
    with small_cluster.connect() as connection:
        yield connection


@pytest.mark.parametrize("date_format", ["%d %b %Y", "%Y-%m-%d"], ids=["month_names", "iso_control"])
@pytest.mark.parametrize("name", CASES)
def test_pivot_has_a_cell(connection, tmp_path, name, date_format):
    labels = [str(day) for day in DAYS]
    path = tmp_path / "plan.csv"
    path.write_text("route_id,due\n" + "".join(f"1,{day:{date_format}}\n" for day in DAYS))
    clauses = CASES[name].format(labels=", ".join(map(repr, labels)), first_label=labels[0], path=path)
    sql = f"PIVOT (FROM wh.shipments JOIN '{path}' USING (route_id)) ON {clauses} GROUP BY route_id"
    ((_, *cells),) = connection.execute(sql).fetchall()
    assert any(cell is not None for cell in cells)
