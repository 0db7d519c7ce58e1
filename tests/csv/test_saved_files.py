"""A hybrid query on a CSV file as people save it gives the clean file's result, or names the reader option."""

import gzip
from datetime import date

import duckdb
import pytest

CLEAN = "id,day,amount,name\n1,2024-02-01,1.5,a\n2,2024-03-04,2.5,é\n"
EXPECTED = [("a", date(2024, 2, 2), 15.0), ("é", date(2024, 3, 5), 50.0)]
SQL = "SELECT name, day + 1, sum(amount * price) FROM wh.prices JOIN {} USING (id) GROUP BY ALL ORDER BY ALL"


def replace_dates(first, second):
    return CLEAN.replace("2024-02-01", first).replace("2024-03-04", second)


# The content, and the reader option that it needs.
CASES = {
    "byte_order_mark": (CLEAN.encode("utf-8-sig"), ""),
    "crlf": (CLEAN.replace("\n", "\r\n"), ""),
    "semicolons": (CLEAN.replace(",", ";"), ""),
    "header_case": (CLEAN.replace("id,day", "ID, Day "), ""),
    "empty_rows": (CLEAN + "\n,,,\n", ""),
    "title": ("Report\n" + CLEAN, ""),
    "leading_zeros": (CLEAN.replace("\n1,", "\n001,"), ""),
    "spaces": (CLEAN.replace("\n1,", "\n 1 ,"), ""),
    "dotted_dates": (replace_dates("01.02.2024", "04.03.2024"), ""),
    "padded_title": ("Report,,,\n,,,\n" + CLEAN, ""),
    "line_of_spaces": (CLEAN.replace("\n2,", "\n  \n2,"), ""),
    "short_row": (CLEAN + "9,2024-01-01\n", "null_padding = true, delim = ','"),
    "decimal_commas": (CLEAN.replace(",", ";").replace(".", ","), "decimal_separator = ','"),
    "month_first": (replace_dates("02/01/2024", "03/04/2024"), "dateformat = '%m/%d/%Y'"),
    "two_digit_year": (replace_dates("01/02/24", "04/03/24"), "dateformat = '%d/%m/%y'"),
    "month_names": (replace_dates("1 Feb 2024", "4 Mar 2024"), ""),
    "mixed_line_endings": (CLEAN.replace("\n", "\r\n", 1), ""),
    "null_text": (CLEAN + "9,2024-01-01,NA,c\n", "nullstr = 'NA'"),
    "latin_1": (CLEAN.encode("latin-1"), "encoding = 'latin-1'"),
    "utf_16": (CLEAN.encode("utf-16"), ""),
}


@pytest.fixture(scope="module", autouse=True)
def load_prices(cluster):
    cluster.load_query("prices", "SELECT range AS id, 10 * range AS price FROM range(5)", "--create")


@pytest.mark.parametrize("pattern", ["input.csv", "input.csv.gz", "*.csv"])
@pytest.mark.parametrize("case", CASES)
def test_file_gives_clean_result_or_names_option(client, tmp_path, case, pattern):
    content, option = CASES[case]
    content = content.encode() if isinstance(content, str) else content
    (tmp_path / "input.csv").write_bytes(content)
    (tmp_path / "input.csv.gz").write_bytes(gzip.compress(content))
    path_sql = f"'{tmp_path / pattern}'"
    for _ in range(2):  # The second run can use the file cache.
        if option:
            with pytest.raises(duckdb.Error, match=rf"\b{option.split()[0]}\b"):
                client.execute(SQL.format(path_sql))
        source = f"read_csv({path_sql}, {option})" if option else path_sql
        assert client.execute(SQL.format(source)).fetchall() == EXPECTED


def test_dates_are_accepted_if_unambiguous_or_unused(client, tmp_path):
    path = tmp_path / "input.csv"
    path.write_text(CASES["month_first"][0])
    assert client.execute(f"SELECT sum(price) FROM wh.prices JOIN '{path}' USING (id)").fetchall() == [(30,)]
    path.write_text(CASES["month_first"][0] + "9,03/31/2024,1,c\n")
    assert client.execute(SQL.format(f"'{path}'")).fetchall() == EXPECTED


def test_ambiguous_timestamps_are_refused(client, tmp_path):
    path = tmp_path / "input.csv"
    path.write_text(replace_dates("02/01/2024 10:00:00", "03/04/2024 11:00:00"))
    with pytest.raises(duckdb.Error, match=r"INVALID_INPUT.*timestampformat"):
        client.execute(f"SELECT day FROM wh.prices JOIN '{path}' USING (id)")


@pytest.mark.parametrize("source", ["'{0}'", "(WITH plan AS (SELECT id, day FROM '{0}') FROM plan)"])
def test_join_on_month_names_follows_edits(client, tmp_path, source):
    path = tmp_path / "input.csv"
    sql = f"""SELECT p.day FROM wh.prices JOIN {source.format(path)} p ON DATE '2024-02-01' + prices.id::INT = p.day"""
    path.write_text(replace_dates("2 Feb 2024", "14 Mar 2024"))
    client.execute(f"PREPARE matching_days AS {sql}")
    for day in (3, 4):
        path.write_text(replace_dates(f"{day} Feb 2024", "14 Mar 2024"))
        for statement in (sql, "EXECUTE matching_days"):
            assert client.execute(statement).fetchall() == [(date(2024, 2, day),)]


def test_cast_of_month_names_below_other_filters(client, tmp_path):
    path = tmp_path / "input.csv"
    path.write_text(replace_dates("2 Feb 2024", "14 Mar 2024"))
    sql = f"""SELECT input.day FROM wh.prices JOIN '{path}' USING (id)
              WHERE amount > 1 AND day IS NOT NULL AND day::DATE > DATE '2024-01-01' GROUP BY ALL ORDER BY ALL"""
    assert client.execute(sql).fetchall() == [(date(2024, 2, 2),), (date(2024, 3, 14),)]


@pytest.mark.parametrize("offset", [-8, -1], ids=["checksum", "length"])
def test_corrupt_gzip_trailer_fails_query(client, tmp_path, offset):
    content = bytearray(gzip.compress(CLEAN.encode()))
    content[offset] ^= 1
    (tmp_path / "input.csv.gz").write_bytes(content)
    with pytest.raises(duckdb.Error, match="truncated or corrupt"):
        client.execute(SQL.format(f"'{tmp_path}/input.csv.gz'"))


@pytest.mark.parametrize("suffix", ["gz", "zst"])
def test_session_reads_the_compressed_file_that_it_wrote(client, tmp_path, suffix):
    path = tmp_path / f"prices.csv.{suffix}"
    client.execute(f"COPY (FROM wh.prices) TO '{path}'")
    assert client.execute(f"SELECT sum(price) FROM '{path}'").fetchall() == [(100,)]
