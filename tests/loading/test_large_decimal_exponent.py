"""A frame of normalized Decimals, such as Decimal('1E+2'), must be read about as fast as one of equal plain values."""

import time
from decimal import Decimal

import pandas as pd
import pytest

pytestmark = pytest.mark.shares_cluster


ROW_COUNT = 10_000
MAX_CPU_RATIO = 10
QUERY = "SELECT sum(amount) FROM wh.routes JOIN amounts USING (route_id)"


@pytest.fixture(scope="module")
def connection(small_cluster):
    small_cluster.create_table("routes", "SELECT i AS route_id FROM range(7) r(i)")
    with small_cluster.connect() as connection:
        yield connection


def measure_cpu_seconds(connection, amounts):
    connection.register("amounts", pd.DataFrame({"route_id": [i % 7 for i in range(ROW_COUNT)], "amount": amounts}))
    start_seconds = time.process_time()
    assert connection.execute(QUERY).fetchall() == [(sum(amounts),)]
    return time.process_time() - start_seconds


@pytest.mark.parametrize("convert", [Decimal.normalize, Decimal.copy_abs], ids=["normalized", "control"])
def test_cpu_time_does_not_depend_on_exponent(connection, convert):
    amounts = [Decimal(10 * (1 + i % 50)) for i in range(ROW_COUNT)]
    baseline_seconds = max(measure_cpu_seconds(connection, amounts), 0.05)
    assert measure_cpu_seconds(connection, list(map(convert, amounts))) <= MAX_CPU_RATIO * baseline_seconds
