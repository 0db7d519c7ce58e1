"""Socket bytes to the client, with retries, are at most 2 * F + 64 KiB (W1)."""

import pytest

from harness.configuration import TWO_WORKER_OPTIONS
from harness.fault_proxies import CuttingProxy


def download_rows(start_cluster, row_count, cut_byte_counts, query="SELECT value FROM wh.shipments"):
    cluster = start_cluster(*TWO_WORKER_OPTIONS)
    cluster.create_table("shipments", f"SELECT hash(range) AS value FROM range({row_count})")
    proxy = CuttingProxy(cluster.state["endpoint"])
    cluster.state["endpoint"] = proxy.endpoint
    connection = cluster.connect()
    proxy.downloaded_bytes, proxy.cut_byte_counts = 0, cut_byte_counts
    rows = connection.execute(query).fetchall()
    assert len(rows) == row_count
    assert sorted(rows) == sorted(cluster.connect_oracle().execute(query).fetchall())
    proxy.close()
    return proxy.downloaded_bytes


@pytest.mark.parametrize(
    ("row_count", "cut_byte_counts"),
    [(120_000, [800_000] * 2), (30_000, [200_000] * 7), (30_000, [40_000] * 7), (400_000, [900_000] * 7)],
)
def test_download_bound_after_disconnects(start_cluster, row_count, cut_byte_counts):
    assert download_rows(start_cluster, row_count, cut_byte_counts) <= 2 * 8 * row_count + 65536


def test_partial_chunk_of_a_nondeterministic_result_is_discarded(start_cluster):
    cluster = start_cluster(*TWO_WORKER_OPTIONS)
    cluster.create_table("shipments", "SELECT range AS id FROM range(20000)")
    proxy = CuttingProxy(cluster.state["endpoint"])
    cluster.state["endpoint"] = proxy.endpoint
    connection = cluster.connect()
    proxy.cut_byte_counts = [50_000] * 3
    rows = connection.execute(
        "SELECT id, value, -value FROM (SELECT id, random() AS value FROM wh.shipments WHERE id < 9000)"
    ).fetchall()
    proxy.close()
    assert not proxy.cut_byte_counts
    assert sorted(row[0] for row in rows) == list(range(9000))
    assert all(value == -negated_value for _, value, negated_value in rows)


def test_download_bound_without_disconnects_control(start_cluster):
    assert download_rows(start_cluster, 120_000, []) <= 2 * 8 * 120_000 + 65536
