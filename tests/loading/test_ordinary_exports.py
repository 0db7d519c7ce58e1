"""`load` keeps the values of ordinary exports, and refuses to guess the type of a column without values."""

import polars
import pytest

from harness.tables import generate_table_name


@pytest.fixture
def table_name():
    return generate_table_name()


def write_text(path, text):
    path.write_text(text)
    return path


def test_empty_csv_column_needs_its_type(cluster, client, tmp_path, table_name):
    path = write_text(tmp_path / "first.csv", "id,fee\n1,\n2,\n")
    result = cluster.run_command("load", table_name, path, "--create", check=False)
    assert result.returncode == 1
    assert "column 'fee' has no value" in result.stderr
    cluster.run_command("load", table_name, path, "--create", "--column-type", "fee=DOUBLE")
    cluster.run_command("load", table_name, write_text(tmp_path / "second.csv", "id,fee\n3,9.5\n4,10.5\n"))
    assert client.execute(f"SELECT max(fee) FROM wh.{table_name}").fetchall() == [(10.5,)]


def test_any_file_of_batch_gives_type_of_column(cluster, client, tmp_path, table_name):
    for index in range(12):
        write_text(tmp_path / f"{index:02}.csv", f"id,fee\n{index},{'9.5' if index == 11 else ''}\n")
    cluster.run_command("load", table_name, tmp_path / "*.csv", "--create")
    assert client.execute(f"SELECT max(fee) FROM wh.{table_name}").fetchall() == [(9.5,)]


def test_parquet_column_of_null_type_needs_its_type(cluster, client, tmp_path, table_name):
    polars.DataFrame({"id": [1, 2], "note": [None, None]}).write_parquet(tmp_path / "first.parquet")
    polars.DataFrame({"id": [3], "note": ["late"]}).write_parquet(tmp_path / "second.parquet")
    result = cluster.run_command("load", table_name, tmp_path / "first.parquet", "--create", check=False)
    assert "column 'note' has no value" in result.stderr
    cluster.run_command("load", table_name, tmp_path / "first.parquet", "--create", "--column-type", "note=VARCHAR")
    cluster.run_command("load", table_name, tmp_path / "second.parquet")
    assert client.execute(f"SELECT max(note) FROM wh.{table_name}").fetchall() == [("late",)]


@pytest.mark.parametrize(
    ("rows", "options", "expected_rows"),
    [
        ('1,"",""\n2,,\n3,x,5\n', [], [(1, "", None), (2, None, None), (3, "x", 5)]),
        ('1,"",""\n2,,\n3,x,5\n', ["--null-text="], [(1, None, None), (2, None, None), (3, "x", 5)]),
        ('"1","",""\n"3","x","5"\n', [], [(1, None, None), (3, "x", 5)]),
        ("1, a b, 4\n3, x, 5\n", [], [(1, "a b", 4), (3, "x", 5)]),
    ],
    ids=["both_forms", "null_text", "all_quoted", "space_after_delimiter"],
)
def test_text_keeps_its_meaning(cluster, client, tmp_path, table_name, rows, options, expected_rows):
    path = write_text(tmp_path / "export.csv", "id,note,fee\n" + rows)
    cluster.run_command("load", table_name, path, "--create", *options)
    assert client.execute(f"FROM wh.{table_name} ORDER BY id").fetchall() == expected_rows


def test_merge_of_some_columns_keeps_the_others(cluster, client, tmp_path, table_name):
    path = write_text(tmp_path / "all.csv", "id,status,charge,month\n1,open,10,1\n2,open,20,2\n3,open,30,2\n")
    cluster.run_command("load", table_name, path, "--create", "--partition-by", "month", "--cluster-by", "charge")
    cluster.run_command("load", table_name, "--replace-where", "id = 3")
    path = write_text(tmp_path / "some.csv", "id,status\n1,lost\n2,\n3,new\n")
    result = cluster.load_files(table_name, path, "--merge-on", "id", "--allow-missing-columns")
    assert (result["row_count"], result["deleted_row_count"]) == (3, 2)
    assert client.execute(f"FROM wh.{table_name} ORDER BY id").fetchall() == [
        (1, "lost", 10, 1),
        (2, None, 20, 2),
        (3, "new", None, None),
    ]
    assert client.execute(f"SELECT id FROM wh.{table_name} WHERE month = 2 AND charge = 20").fetchall() == [(2,)]


@pytest.mark.parametrize(
    ("texts", "message"),
    [
        (["id,status\n1,lost\n", "id,charge\n2,5\n"], "the same columns"),
        (["id,status\n1,lost\n1,late\n"], "INVALID_INPUT"),
        (["id,status\n7,lost\n"], "several rows"),
    ],
    ids=["different_columns", "repeated_input_key", "repeated_table_key"],
)
def test_merge_of_some_columns_refuses_to_guess(cluster, client, tmp_path, table_name, texts, message):
    path = write_text(tmp_path / "all.txt", "id,status,charge\n1,open,10\n7,open,20\n7,open,30\n")
    cluster.run_command("load", table_name, path, "--create")
    paths = [write_text(tmp_path / f"{index}.csv", text) for index, text in enumerate(texts)]
    result = cluster.run_command("load", table_name, *paths, "--merge-on", "id", "--allow-missing-columns", check=False)
    assert result.returncode == 1
    assert message in result.stderr
    assert client.execute(f"SELECT sum(charge), max(status) FROM wh.{table_name}").fetchall() == [(60, "open")]
