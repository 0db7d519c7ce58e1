"""A CSV column's type follows from all of its values, as in DuckDB with `sample_size = -1`, unless that alters one."""

import csv
import io
import random
from datetime import date, datetime
from decimal import Decimal

import duckdb
import pytest

ROW_COUNT, EARLY_ROW_COUNT = 50_000, 30_000


@pytest.fixture(scope="module", autouse=True)
def load_shipments(cluster):
    cluster.load_query("shipments", f"SELECT range AS route_id FROM range({ROW_COUNT})", "--create")


def write_column(path, texts):
    path.write_text("route_id,value\n" + "".join(f"{index},{text}\n" for index, text in enumerate(texts)))
    return path


@pytest.mark.parametrize("early_row_count", [100, EARLY_ROW_COUNT])
@pytest.mark.parametrize(
    ("early_text", "later_text", "expected_value"),
    [
        ("0", "0.4", 0.4),
        ("10115", "00120", "00120"),
        ("plain", '"dock 4, gate B"', "dock 4, gate B"),
        ("plain", '"a ""b""\nc"', 'a "b"\nc'),
        ("", "7", 7),
        ("7", "dock", "dock"),
        ("2026-03-01", "2026-03-01 10:30:00", datetime(2026, 3, 1, 10, 30)),
        ("01/02/2026", "01/13/2026", date(2026, 1, 13)),
        ("1", "12345678901234567890123", Decimal(12345678901234567890123)),
        ("1", "0x2A", "0x2A"),
    ],
)
def test_later_value_is_exact(client, tmp_path, early_text, later_text, expected_value, early_row_count):
    texts = [early_text] * early_row_count + [later_text] * (ROW_COUNT - early_row_count)
    path = write_column(tmp_path / "plan.csv", texts)
    sql = f"""SELECT value, count(*) FROM wh.shipments JOIN '{path}' USING (route_id)
              WHERE route_id >= {early_row_count} GROUP BY ALL"""
    for _ in range(2):  # The second run uses the file cache.
        assert client.execute(sql).fetchall() == [(expected_value, ROW_COUNT - early_row_count)]


STATEMENTS = {
    "hybrid": "SELECT max(value) FROM wh.shipments JOIN '{0}' USING (route_id)",
    "local": "SELECT max(value) FROM '{0}'",
    "list": "SELECT max(value) FROM read_csv(['{0}', '{0}'])",
    "create_table": "CREATE TABLE plan AS FROM '{0}'; SELECT max(value) FROM plan",
    "view": "CREATE VIEW plan AS FROM '{0}'; SELECT max(value) FROM plan",
    "prepared": "PREPARE maximum AS SELECT max(value) FROM '{0}' WHERE route_id >= $1; EXECUTE maximum(0)",
}


@pytest.mark.parametrize("statement", STATEMENTS)
@pytest.mark.parametrize(
    ("texts", "line_number", "option"),
    [
        (["02/01/2026", "03/01/2026"], 2, "dateformat = '%d/%m/%Y' or dateformat = '%m/%d/%Y'"),
        (["13/01/2026", "01/13/2026"], 3, "dateformat"),
        (["2026-02-28", "2026-02-30"], 3, "dateformat"),
        (["900", '"1,200"', "25"], 3, "thousands"),
        (["9"] * EARLY_ROW_COUNT + ["n/a"], EARLY_ROW_COUNT + 2, "nullstr"),
        (["$9", "$100"], 2, "types"),
        (["0.5", "9007199254740993"], 3, "types"),
    ],
    ids=["date_order", "two_orders", "invalid_date", "separator", "missing_value", "currency", "precision"],
)
def test_column_with_two_readings_is_refused(client, tmp_path, texts, line_number, option, statement):
    path = write_column(tmp_path / "plan.csv", texts)
    with pytest.raises(duckdb.InvalidInputException, match=f"csv', column 'value', line {line_number}: .*{option}"):
        client.execute(STATEMENTS[statement].format(path))
    assert client.execute(f"SELECT count(route_id) FROM '{path}'").fetchall() == [(len(texts),)]
    sql = f"SELECT value FROM read_csv('{path}', types = {{'value': 'VARCHAR'}})"
    assert client.execute(sql).fetchall() == [(text.strip('"'),) for text in texts]


@pytest.mark.parametrize("statement", STATEMENTS)
def test_month_names_are_dates_in_every_statement(client, tmp_path, statement):
    path = write_column(tmp_path / "plan.csv", ["14 Mar 2026", "02 Apr 2026", "20 Jan 2026"])
    assert client.execute(STATEMENTS[statement].format(path)).fetchall() == [(date(2026, 4, 2),)]


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT count_if(value >= '2026-03-01') FROM wh.shipments JOIN {} USING (route_id)",
        "SELECT value, CASE WHEN route_id = 1 THEN value::DATE END FROM {} ORDER BY value",
        "SELECT value::VARCHAR, TRY_CAST(value AS DATE) FROM {} WHERE route_id < 0 OR value::DATE > '2026-02-01'",
        "SELECT a.route_id FROM {0} a WHERE EXISTS (FROM {0} b WHERE b.value > a.value) ORDER BY ALL",
        "FROM {0} a JOIN {0} b USING (value) JOIN wh.shipments s ON s.route_id = b.route_id ORDER BY ALL",
        "PIVOT {} ON value USING sum(route_id)",
        "PIVOT (FROM {} JOIN wh.shipments USING (route_id)) ON value USING sum(route_id)",
        "PIVOT {} ON value IN ('2026-03-14', '2026-04-02') USING sum(route_id)",
        "PIVOT {0} ON value IN (SELECT value FROM {0} ORDER BY value) USING sum(route_id)",
        "DESCRIBE FROM {}",
    ],
)
@pytest.mark.parametrize("uses_relation", [False, True])
def test_other_notation_gives_result_of_clean_file(client, tmp_path, sql, uses_relation):
    clean_path = write_column(tmp_path / "clean.csv", ["2026-03-14", "2026-04-02", "2026-01-20"])
    path = tmp_path / "plan.csv"
    path.write_text("Plan,\nroute_id, value\n0, 14 Mar 2026\n1, 02 Apr 2026\n2, 20 Jan 2026\n")
    run_query = client.sql if uses_relation else client.execute
    results = []
    for source in (clean_path, path):
        result = run_query(sql.format(f"'{source}'"))
        results.append((result.description, result.fetchall()))
    assert results[1] == results[0]


def test_space_after_each_delimiter_is_not_part_of_text(client, tmp_path):
    path = tmp_path / "plan.csv"
    path.write_text('id, city, note\n1, Oslo, "a, b"\n2, Bern, \n')
    assert client.execute(f"FROM '{path}'").fetchall() == [(1, "Oslo", "a, b"), (2, "Bern", None)]
    assert client.execute(f"SELECT city FROM read_csv('{path}', delim = ',')").fetchall() == [(" Oslo",), (" Bern",)]
    path.write_text("id,city\n1, Oslo\n2,Bern \n")
    assert client.execute(f"SELECT city FROM '{path}'").fetchall() == [(" Oslo",), ("Bern ",)]


def test_option_of_error_keeps_empty_fields_null(client, tmp_path):
    path = write_column(tmp_path / "plan.csv", ["9", "", "n/a", "100"])
    assert client.execute(f"SELECT max(value) FROM read_csv('{path}', nullstr = ['', 'n/a'])").fetchall() == [(100,)]


def test_files_of_glob_share_their_types(client, tmp_path):
    for index in range(20):
        (tmp_path / f"{index:02}.csv").write_text(f"fee,day\n{index},2026-01-14\n")
    (tmp_path / "20.csv").write_text("day;fee\n15 Jan 2026;0.5\n")
    sql = f"SELECT sum(fee), max(day), count(DISTINCT filename) FROM '{tmp_path}/*.csv'"
    assert client.execute(sql).fetchall() == [(190.5, date(2026, 1, 15), 21)]


@pytest.mark.parametrize("statement", ["COPY plan FROM '{}'", "INSERT INTO plan FROM '{}'"])
def test_existing_table_does_not_choose_order_of_dates(client, tmp_path, statement):
    path = write_column(tmp_path / "plan.csv", ["02/01/2026"])
    client.execute("CREATE TABLE plan (route_id INTEGER, value DATE)")
    with pytest.raises(duckdb.InvalidInputException, match="dateformat"):
        client.execute(statement.format(path))


def test_wider_row_does_not_become_header(client, tmp_path):
    path = write_column(tmp_path / "plan.csv", ["a", "b", "c,d", "e"])
    with pytest.raises(duckdb.InvalidInputException, match=r"plan.csv', line 4: the row has 3 fields"):
        client.execute(f"FROM '{path}'")


@pytest.mark.parametrize("rows", ["1,5\n2,6\n3,7\nTotal,18\n", ",kg\n1,5\n2,6\n3,7\n"], ids=["totals", "units"])
def test_summary_row_is_refused_unless_kept(client, tmp_path, rows):
    path = tmp_path / "plan.csv"
    path.write_text("route_id,weight\n" + rows)
    with pytest.raises(duckdb.InvalidInputException, match="keep_summary_rows"):
        client.execute(f"SELECT max(weight) FROM '{path}'")
    assert client.execute(f"SELECT count(*) FROM read_csv('{path}', keep_summary_rows = true)").fetchall() == [(4,)]


def test_binder_error_names_value_that_made_column_text(client, tmp_path):
    path = write_column(tmp_path / "plan.csv", ["1", "2", "soon", "4"])
    client.execute(f"FROM wh.shipments JOIN '{path}' USING (route_id)").fetchall()  # Caches the file.
    with pytest.raises(duckdb.BinderException, match="column 'value' is VARCHAR because of value 'soon' in line 4"):
        client.execute(f"SELECT sum(value) FROM '{path}'")


VALUE_GROUPS = [
    ["0", "7", "-12", "9223372036854775807"],
    ["7", "1.5", "-0.25", "1e-7", "2.5E+10", ".5", "0.30000000000000004"],
    ["7", "007", "12"],
    ["true", "FALSE"],
    ["2026-01-31", "0001-01-01", "9999-12-31"],
    ["2026-01-31 10:00:00", "2026-01-31T23:59:59.123456"],
    ["2026-01-31 10:00:00+02", "2026-07-01 10:00:00Z"],
    ["10:30:00", "23:59"],
    ["a", " b ", "é", 'say "x"', "x,y;z", "line\nbreak", "7", "NA", "#4", "O'Neil"],
]


@pytest.mark.parametrize("seed", range(60))
def test_clean_file_gets_types_and_values_of_duckdb(client, plain_duckdb, tmp_path, seed):
    generator = random.Random(seed)
    groups = [VALUE_GROUPS[0], *generator.choices(VALUE_GROUPS, k=generator.randint(1, 5))]
    text = io.StringIO()
    writer = csv.writer(
        text,
        delimiter=generator.choice(",;|\t"),
        lineterminator=generator.choice(["\n", "\r\n"]),
        quoting=generator.choice([csv.QUOTE_MINIMAL, csv.QUOTE_ALL]),
    )
    writer.writerow(f"name {index}" for index in range(len(groups)))
    writer.writerow(group[0] for group in groups)
    writer.writerows([generator.choice([*group, ""]) for group in groups] for _ in range(300))
    path = tmp_path / "plan.csv"
    path.write_bytes(text.getvalue().encode())
    for sql in ("DESCRIBE FROM {}", "SELECT COLUMNS(*)::VARCHAR FROM {}"):
        expected_rows = plain_duckdb.execute(sql.format(f"read_csv('{path}', sample_size = -1)")).fetchall()
        assert client.execute(sql.format(f"'{path}'")).fetchall() == expected_rows
