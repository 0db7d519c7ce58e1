"""Python's `read_csv` method reads as the SQL function does, and its options keep DuckDB's meaning."""

import subprocess
import sys

import duckdb
import pytest

LATE_FRACTION_TEXT = "rate\n" + "0\n" * 30_000 + "0.4\n"
OPTION_TEXT = "title\nit's;due;rate\n|a;b|;14.03.2026;1,5\nc;15.03.2026;none\n"
OPTIONS = {"sep": ";", "skiprows": 1, "quotechar": "|", "decimal": ",", "na_values": ["none"], "header": 0}


@pytest.mark.parametrize(
    "read_file",
    [
        lambda client, path: client.read_csv(path),
        lambda client, path: client.from_csv_auto([str(path)], header=None),
        lambda client, path: duckdb.read_csv(bytes(path), connection=client),
        lambda client, path: client.read_csv(path_or_buffer=str(path)),
    ],
    ids=["path", "list", "module", "keyword"],
)
def test_late_fraction_is_kept(client, tmp_path, read_file):
    path = tmp_path / "o'hare.csv"
    path.write_text(LATE_FRACTION_TEXT)
    assert read_file(client, path).max("rate").fetchall() == [(0.4,)]


def test_ambiguous_dates_are_an_error(client, tmp_path):
    (tmp_path / "plan.csv").write_text("due\n01/02/2026\n03/04/2026\n")
    with pytest.raises(duckdb.Error, match="dateformat"):
        client.read_csv(tmp_path / "plan.csv").fetchall()


@pytest.mark.parametrize(
    "options",
    [
        {"date_format": "%d.%m.%Y", "lineterminator": duckdb.CSVLineTerminator.LINE_FEED},
        {"dtype": {"it's": str, "due": "VARCHAR", "rate": duckdb.decimal_type(4, 2)}},
        {"names": ["a", "b", "c"], "all_varchar": True},
        {"date_format": "%d.%m.%Y", "dtype": {}, "encoding": "utf8", "lineterminator": "LINE_FEED"},
    ],
)
def test_options_keep_their_meaning(client, plain_duckdb, tmp_path, options):
    path = tmp_path / "plan.csv"
    path.write_text(OPTION_TEXT)
    expected, actual = (connection.read_csv(path, **OPTIONS, **options) for connection in (plain_duckdb, client))
    assert (actual.alias, actual.columns, actual.types) == (expected.alias, expected.columns, expected.types)
    assert actual.fetchall() == expected.fetchall()


@pytest.mark.parametrize("options", [{"header": 1}, {"sep": ",", "delimiter": ","}, {'a" = 1': 1}, {"unknown": 1}])
def test_invalid_option_is_refused(client, tmp_path, options):
    (tmp_path / "plan.csv").write_text("a,b\n1,2\n")
    with pytest.raises((duckdb.InvalidInputException, duckdb.BinderException)):
        client.read_csv(tmp_path / "plan.csv", **options)


def test_connection_without_extension_is_unchanged(client, tmp_path):
    (tmp_path / "plan.csv").write_text(LATE_FRACTION_TEXT)
    script = f"import duckdb; print(duckdb.read_csv({str(tmp_path / 'plan.csv')!r}).types)"
    expected_types = subprocess.check_output([sys.executable, "-c", script], text=True).strip()
    connection = duckdb.connect()
    connection.execute("BEGIN; SELECT 42")
    assert str(connection.read_csv(tmp_path / "plan.csv").types) == expected_types
    assert connection.fetchall() == [(42,)]


def test_file_is_readable_after_failed_statement(client, tmp_path):
    path = tmp_path / "plan.csv"
    path.write_text("rate\n5\n")
    with pytest.raises(duckdb.InvalidInputException, match="failure"):
        client.execute("SELECT error('failure') FROM range(5)").fetchall()
    assert client.read_csv(path).fetchall() == [(5,)]
