"""Comments, fields of several lines and rare spellings give the clean file's rows, or an error with the line."""

import csv
import io
import random
import re

import duckdb
import pytest

pytestmark = pytest.mark.shares_cluster


@pytest.fixture
def read_text(client, tmp_path):
    def read_rows(text, options=""):
        path = tmp_path / "plan.csv"
        path.write_text(text, newline="")
        return client.execute(f"FROM read_csv('{path}'{options})").fetchall()

    return read_rows


def format_rows(rows, **options):
    text = io.StringIO()
    csv.writer(text, **options).writerows(rows)
    return text.getvalue()


@pytest.mark.parametrize("malformed_row", ["#1002,2", "#1002,2,b,c", "# note"])
def test_rows_that_start_with_hash_are_not_dropped(read_text, malformed_row):
    text = f"order,quantity,note\n1000,1,a\n#1001,1,a\n{malformed_row}\n1003,3,c\n"
    with pytest.raises(duckdb.InvalidInputException, match=r"plan.csv', line 3: .*comment = '#'"):
        read_text(text)
    assert read_text(text, ", comment = '#'") == [(1000, 1, "a"), (1003, 3, "c")]


@pytest.mark.parametrize("comment", ["# note", "#note", "#", "  # note, with a comma"])
@pytest.mark.parametrize("row_count", [1, 200_000])
def test_comment_does_not_alter_other_rows(read_text, comment, row_count):
    text = "id,dock,note\n" + f"1,Dock #4,Gate #5\n{comment}\n" * row_count
    assert read_text(text) == [(1, "Dock #4", "Gate #5")] * row_count


def test_file_with_comments_has_the_same_checks(read_text):
    with pytest.raises(duckdb.InvalidInputException, match=r"column 'rate', line 4: .*nullstr"):
        read_text("id,rate\n1,5\n# note\n2,n/a\n3,12\n")


def test_quote_in_comment_does_not_hide_rows(read_text):
    rows = read_text('id,a,b\n1,x,y\n# note, "open\n2,x,y\n# close"\n3,x,y\n')
    assert rows == [(1, "x", "y"), (2, "x", "y"), (3, "x", "y")]


def test_comments_can_outnumber_rows(read_text):
    assert read_text("# note\n" * 5 + "id,rate\n1,5\n") == [(1, 5)]


@pytest.mark.parametrize("line", ["a;b", "| a | b |", "\tif x:", "a,b,c"])
@pytest.mark.parametrize("line_count", [5, 20_000])
def test_lines_of_quoted_field_do_not_choose_delimiter(client, cluster, read_text, tmp_path, line, line_count):
    rows = [(1, "\n".join([line] * line_count))]
    assert read_text(format_rows([("id", "document"), *rows])) == rows
    table_name = f"documents_{line_count}_{line.encode().hex()}"
    cluster.load_files(table_name, tmp_path / "plan.csv", "--create")
    assert client.execute(f"FROM wh.{table_name}").fetchall() == rows


@pytest.mark.parametrize("delimiter", [";", "\t"])
@pytest.mark.parametrize("header", ["", "route;rate, EUR;toll, EUR\n"])
def test_decimal_commas_are_not_delimiters(read_text, header, delimiter):
    text = f"{header}1;1,5;7,25\n2;2,5;8,75\n".replace(";", delimiter)
    with pytest.raises(duckdb.InvalidInputException, match="value '1,5' has a separator"):
        read_text(text)
    assert read_text(text, ", decimal_separator = ','") == [(1, 1.5, 7.25), (2, 2.5, 8.75)]


@pytest.mark.parametrize(
    "texts",
    [
        ["14 Aug 2026", "14 Sept 2026"],
        ["14 Mar 2026", "31 Feb 2026"],
        ["1/13/2026", "2/30/2026"],
        ["2026/02/28", "2026/02/30"],
        ["Sept. 14, 2026"],
        ["14th March 2026"],
        ["14-March-2026"],
        ["14. März 2026"],
        ["14 de marzo de 2026"],
        ["3/14/2026, 10:30:00 AM"],
        ["14/Mar/26"],
        ["14Mar26"],
        ["2026年3月14日"],
        ["900", "1,20,000"],
        ["1,5E+01"],
        [",25"],
        ["1200.50 EUR"],
        ["CHF 95"],
        ["R$ 95,75"],
    ],
    ids=lambda texts: texts[-1],
)
def test_rare_spelling_is_not_read_as_text(cluster, read_text, tmp_path, texts):
    text = format_rows([("id", "due"), *enumerate(texts)])
    message = rf"plan.csv', column 'due'.*{re.escape(texts[-1])}"
    with pytest.raises(duckdb.InvalidInputException, match=message):
        read_text(text)
    assert read_text(text, ", types = {'due': 'VARCHAR'}") == list(enumerate(texts))
    assert re.search(message, cluster.run_command("load", "due", tmp_path / "plan.csv", "--create", check=False).stderr)


@pytest.mark.parametrize(
    "text", ["3 Market 2026", "March 2026", "2026.1.0", "45/7/2026", "1 2 2026", "1,20,30", "EUR1"]
)
def test_other_text_stays_text(read_text, text):
    assert read_text(format_rows([("id", "label"), (1, text)])) == [(1, text)]


def test_semicolon_in_text_is_not_a_delimiter(read_text):
    assert read_text("1,a;b,7\n2,c;d,8\n") == [(1, "a;b", 7), (2, "c;d", 8)]


def test_empty_line_is_not_a_value_with_nullstr(read_text):
    assert read_text("id\n9\n\nNA\n10\n\n", ", nullstr = 'NA'") == [(9,), (None,), (10,)]


@pytest.mark.parametrize("seed", range(12))
def test_random_text_across_blocks(read_text, seed):
    generator = random.Random(seed)
    parts = ["a", "é", "𝄞", ",", ";", "|", "\t", '"', "'", "\\", "\n", "\r\n", "\n7,x,y\n", "\n# ", " "]
    texts = ["x" + "".join(generator.choices(parts, k=generator.choice([0, 3, 30, 600]))) for _ in range(200)]
    rows = [(index, *generator.choices(texts, k=2)) for index in range(generator.choice([3, 5000]))]
    options = {"delimiter": generator.choice(",;|\t"), "quoting": generator.choice([csv.QUOTE_MINIMAL, csv.QUOTE_ALL])}
    assert read_text(format_rows([("id", "a", "b"), *rows], **options)) == rows


@pytest.mark.parametrize("null_row_count", [1, 100])
@pytest.mark.parametrize(
    "statement",
    [
        "FROM '{}'",
        "FROM read_csv('{}', names = ['depot', 'rate'])",
        "FROM read_csv('{}', columns = {{'depot': 'VARCHAR', 'rate': 'INTEGER'}})",
        "CREATE TABLE plan (depot VARCHAR, rate INTEGER); COPY plan FROM '{}'; FROM plan",
    ],
    ids=["detected", "names", "columns", "copy"],
)
def test_first_row_with_null_is_not_a_header(client, tmp_path, statement, null_row_count):
    null_rows, value_rows = [("Lyon", None)] * null_row_count, [("Porto", 5)]
    for index, rows in enumerate([null_rows + value_rows, value_rows + null_rows + value_rows]):
        path = tmp_path / f"plan-{index}.csv"
        path.write_text(format_rows(rows))
        assert client.execute("DROP TABLE IF EXISTS plan").execute(statement.format(path)).fetchall() == rows


@pytest.mark.parametrize("text", [",depot\n0,Lyon\n1,Porto\n", '"","depot"\n"1","Lyon"\n"2","Porto"\n'])
def test_header_can_have_unnamed_index(read_text, text):
    assert [depot for _, depot in read_text(text)] == ["Lyon", "Porto"]


@pytest.mark.parametrize("options", ["", ", names = ['depot', 'rate']"])
@pytest.mark.parametrize("rows", [[("Lyon", None), ("Graz", None)], [("Lyon", None)]])
def test_file_of_glob_without_headers_keeps_first_row(client, tmp_path, options, rows):
    (tmp_path / "1.csv").write_text("Porto,5\nRiga,7\n")
    (tmp_path / "2.csv").write_text(format_rows(rows))
    result = client.execute(f"FROM read_csv('{tmp_path}/*.csv'{options})").fetchall()
    assert result == [("Porto", 5), ("Riga", 7), *rows]


def test_invalid_utf16_names_the_file(client, cluster, tmp_path):
    path = tmp_path / "plan.csv"
    path.write_bytes("id,depot\n1,Lyon\n".encode("utf-16")[:-1])
    message = f"file '{path}': the text is not valid utf-16"
    with pytest.raises(duckdb.Error, match=re.escape(message)):
        client.execute(f"FROM '{path}'")
    assert f"INVALID_INPUT: {message}" in cluster.run_command("load", "plan", path, "--create", check=False).stderr


@pytest.mark.parametrize("delimiter", [",", ";", "\t", ", "])
def test_table_below_title_is_not_one_column(read_text, delimiter):
    text = "Route plan\nroute,2025,2026\nA,5,6\nB,7,8\n".replace(",", delimiter)
    with pytest.raises(duckdb.InvalidInputException, match=r"plan.csv', line 2: .*skip for a title"):
        read_text(text)
    assert read_text(text, ", skip = 1, header = true") == [("A", 5, 6), ("B", 7, 8)]


def test_one_column_can_contain_commas(read_text):
    assert read_text("address\nMain Street, 5\nHigh Street, 7\n") == [("Main Street, 5",), ("High Street, 7",)]


@pytest.mark.parametrize(("row", "cause"), [(",EUR,kg", "looks like units"), ("id,rate,load", "line 3")])
def test_second_header_row_does_not_hide_padded_title(read_text, row, cause):
    with pytest.raises(duckdb.InvalidInputException, match=cause):
        read_text(f"Route plan,,\nid,rate,load\n{row}\n" + "1,5,7\n" * 4)


@pytest.mark.parametrize("row", ["Source: ERP,,", "# note,,", "Average,,20", "North,,20\n2,Graz,6"])
@pytest.mark.parametrize("row_count", [3, 200_000])
def test_padded_note_is_not_a_row(read_text, row, row_count):
    text = "id,depot,rate\n" + "1,Lyon,5\n" * row_count + f",,\n{row}\n"
    with pytest.raises(duckdb.InvalidInputException, match=rf"plan.csv', line {row_count + 3}: .*keep_summary_rows"):
        read_text(text)
    for options in (", keep_summary_rows = true", ", types = {'id': 'VARCHAR'}"):
        assert read_text(text, options)[row_count + 1][0] == row.split(",")[0]


def test_code_among_numbers_can_lack_an_optional_value(read_text):
    assert read_text("id,note\n1,a\n2,\n3,c\nA4,\n") == [("1", "a"), ("2", None), ("3", "c"), ("A4", None)]


@pytest.mark.parametrize("row", ["Total (EUR),,20", "Total,,20\nPrinted 2026-01-10,,", "Subtotal,,20\nR2,Graz,6"])
def test_totals_below_text_keys_are_not_a_row(read_text, row):
    with pytest.raises(duckdb.InvalidInputException, match=r"plan.csv'.*looks like totals.*keep_summary_rows"):
        read_text("route,depot,rate\n" + "R1,Lyon,5\n" * 4 + f"{row}\n")


def test_title_can_state_a_total(read_text):
    assert read_text("Total,20\nroute,depot,rate\n" + "R1,Lyon,5\n" * 4) == [("R1", "Lyon", 5)] * 4


@pytest.mark.parametrize("row", ["4 rows selected.,,", "# note,,\n2,Graz,6"])
def test_load_refuses_padded_note(cluster, tmp_path, row):
    path = tmp_path / "plan.csv"
    path.write_text("id,depot,rate\n" + "1,Lyon,5\n" * 4 + f"{row}\n")
    error = cluster.run_command("load", "notes", path, "--create", check=False).stderr
    assert re.search(r"plan.csv': line 6 .*--keep-summary-rows", error)
