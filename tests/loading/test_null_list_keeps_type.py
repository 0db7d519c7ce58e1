"""A nested Parquet type that one file declares as NULL takes its type from the other files of the load."""

import datetime

import polars
import pytest

from harness.queries import fetch_rows_in_utc
from harness.tables import generate_table_name

pytestmark = pytest.mark.shares_cluster


DATE = datetime.date(2024, 1, 2)
CASES = {
    "list": ([[None], ["a"]], "VARCHAR[]", ["[NULL]", "[a]"]),
    "null_last": ([["a"], [None]], "VARCHAR[]", ["[a]", "[NULL]"]),
    "dates": ([[], [None], [DATE]], "DATE[]", ["[]", "[NULL]", "[2024-01-02]"]),
    "null_column": ([None, ["a"]], "VARCHAR[]", [None, "[a]"]),
    "nested_list": ([[None], [[None]], [["a"]]], "VARCHAR[][]", ["[NULL]", "[[NULL]]", "[[a]]"]),
    "struct": (
        [{"a": None, "b": "x"}, {"a": "y", "b": None}],
        "STRUCT(a VARCHAR, b VARCHAR)",
        ["{'a': NULL, 'b': x}", "{'a': y, 'b': NULL}"],
    ),
    "only_nulls_control": ([[None], []], "INTEGER[]", ["[NULL]", "[]"]),
}


@pytest.mark.parametrize(("values", "expected_type", "expected_texts"), CASES.values(), ids=CASES)
def test_other_files_decide_type(small_cluster, tmp_path, values, expected_type, expected_texts):
    table_name = generate_table_name()
    for index, value in enumerate(values):
        polars.DataFrame({"n": [index], "tags": [value]}).write_parquet(tmp_path / f"{index}.parquet")
    small_cluster.run_command("load", table_name, tmp_path / "*.parquet", "--create")
    rows = fetch_rows_in_utc(small_cluster, f"SELECT typeof(tags), tags::VARCHAR FROM wh.{table_name} ORDER BY n")
    assert rows == [(expected_type, text) for text in expected_texts]
