"""The result of `string_agg` over a whole partition must outlive the thread that computed it."""

import pytest

pytestmark = pytest.mark.shares_cluster


ROW_COUNT = 16
LABELS_SQL = " UNION ALL ".join(f"SELECT 'label-{index:02}' AS label" for index in range(ROW_COUNT))


@pytest.fixture(scope="module")
def client(small_cluster):
    small_cluster.create_table("markers", "SELECT 1 AS id")
    return small_cluster.connect().execute("SET threads = 4")


@pytest.mark.parametrize("call", ["string_agg(label)", "listagg(label, ',')", "group_concat(label ORDER BY label)"])
def test_each_row_has_all_labels(client, call):
    sql = f"SELECT {call} OVER (), (SELECT id FROM wh.markers) FROM ({LABELS_SQL})"
    expected_labels = [f"label-{index:02}" for index in range(ROW_COUNT)]
    for _ in range(10):
        rows = client.execute(sql).fetchall()
        assert [sorted(labels.split(",")) for labels, _ in rows] == [expected_labels] * ROW_COUNT


def test_running_frame_keeps_nulls(client):
    sql = """
        SELECT string_agg(label) OVER (ROWS UNBOUNDED PRECEDING), (SELECT id FROM wh.markers)
        FROM unnest([NULL, 'a label that is not inlined', 'b']) t(label)"""
    labels = [label for label, _ in client.execute(sql).fetchall()]
    assert labels == [None, "a label that is not inlined", "a label that is not inlined,b"]
