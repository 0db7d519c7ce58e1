"""A repeated load must print its first result, also if the table's definition has changed since."""

import pytest

from harness.tables import generate_table_name

pytestmark = pytest.mark.shares_cluster


def repeat_load(cluster, path, table_command):
    path.write_text("shipment,route_id\nfirst,1\n")
    table_name = generate_table_name()
    arguments = ("load", table_name, path, "--create", "--cluster-by", "route_id", "--batch-id", table_name)
    first_result = cluster.run_command(*arguments)
    cluster.run_command("table", table_command[0], table_name, *table_command[1:])
    second_result = cluster.run_command(*arguments, check=False)
    assert (second_result.stderr, second_result.stdout) == ("", first_result.stdout)


@pytest.mark.parametrize("table_command", [("add-column", "insured_usd", "INTEGER"), ("cluster-by", "shipment")])
def test_repeated_load_prints_first_result(cluster, tmp_path, table_command):
    repeat_load(cluster, tmp_path / "batch.csv", table_command)


def test_repeated_load_control(cluster, tmp_path):
    repeat_load(cluster, tmp_path / "batch.csv", ("describe",))
