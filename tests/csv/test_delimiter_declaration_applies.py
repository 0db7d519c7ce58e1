"""The delimiter that a first line of `sep=;` declares must be used."""

from harness.queries import fetch_rows_in_utc
from harness.tables import generate_table_name


def check_load(cluster, path, *options):
    path.write_text("sep=;\nName, first name;Amount, EUR\nSmith, Jo;1,5\nJones, Kim;2,25\n")
    table_name = generate_table_name()
    cluster.run_command("load", table_name, path, "--create", "--decimal-separator", ",", *options)
    assert fetch_rows_in_utc(cluster, f"FROM wh.{table_name} ORDER BY ALL") == [
        ("Jones, Kim", 2.25),
        ("Smith, Jo", 1.5),
    ]


def test_declared_delimiter_is_used(cluster, tmp_path):
    check_load(cluster, tmp_path / "amounts.csv")


def test_declared_delimiter_control(cluster, tmp_path):
    check_load(cluster, tmp_path / "amounts.csv", "--delimiter", ";")
