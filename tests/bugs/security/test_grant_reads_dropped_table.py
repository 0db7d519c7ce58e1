"""A grant that is made after a drop does not cover the dropped table of the same name."""

import pytest

from bugs.access_support import create_token
from bugs.operator_support import SMALL_CLUSTER, append_rows, run_sql


@pytest.mark.xfail(reason="grant_reads_dropped_table", strict=True, raises=AssertionError)
def test_grant_on_recreated_name_excludes_dropped_table(start_cluster):
    cluster = start_cluster(*SMALL_CLUSTER)
    append_rows(cluster, "numbers", 987654, 987655)
    cluster.run_command("table", "drop", "numbers")
    append_rows(cluster, "numbers", 0, 1)
    token = create_token(cluster, "analyst", "reader", "numbers")
    assert "987654" not in run_sql(cluster, "FROM wh.numbers AT (VERSION => 1)", token).stdout
