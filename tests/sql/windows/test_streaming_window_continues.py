"""A window without keys must span all branches of a union, and the unmatched rows of an outer join."""

import itertools

import pytest

pytestmark = pytest.mark.shares_cluster


INPUTS = {
    "local_union": "(SELECT 10 AS id UNION ALL SELECT 20 UNION ALL SELECT 30)",
    "mixed_union": "(SELECT 10 AS id UNION ALL FROM wh.numbers UNION ALL SELECT 30)",
    "remote_union": "(FROM wh.numbers UNION ALL SELECT id + 10 FROM wh.numbers)",
    "local_full_join": "(SELECT id FROM range(4) a(id) FULL JOIN range(2, 7) b(id) USING (id))",
    "remote_full_join": "(SELECT id FROM wh.numbers FULL JOIN (SELECT id + 2 AS id FROM wh.numbers) USING (id))",
}
CALLS = """first(id) OVER (), lag(id) OVER (), lead(id, 1, -1) OVER (), sum(id) OVER (ROWS UNBOUNDED PRECEDING),
    count(*) OVER (ROWS UNBOUNDED PRECEDING)"""


@pytest.fixture(scope="module")
def client(small_cluster):
    small_cluster.create_table("numbers", "SELECT i AS id FROM range(1, 5) t(i)")
    return small_cluster.connect()


@pytest.mark.parametrize("input_name", INPUTS)
def test_window_spans_all_rows(client, input_name):
    sql = f"SELECT id, {CALLS}, (SELECT max(id) FROM wh.numbers) FROM {INPUTS[input_name]}"
    rows = sorted((row[:-1] for row in client.execute(sql).fetchall()), key=lambda row: row[-1])
    ids = [row[0] for row in rows]
    assert len(ids) >= 3
    assert rows == list(
        zip(ids, itertools.repeat(ids[0]), [None, *ids], [*ids[1:], -1], itertools.accumulate(ids), itertools.count(1))
    )
