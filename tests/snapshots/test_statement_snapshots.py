"""What one execution of a statement has pinned or bound reaches all of its parts, and no other execution."""

import itertools
import json
import threading

import duckdb
import pandas
import pytest

TABLE_INDEXES = itertools.count()
ROWS_SQL = "SELECT i AS id, i % 3 AS store, 'x' AS code FROM range(100) t(i)"
rates = pandas.DataFrame({"store": [1, 2], "rate": [5, 6]})


@pytest.fixture
def table(cluster):
    name = f"statement_{next(TABLE_INDEXES)}"
    cluster.load_query(name, ROWS_SQL, "--create")
    return name


def count_rows(client, table):
    return client.execute(f"SELECT count(*) FROM wh.{table}").fetchone()[0]


def run_pivot_around_commit(cluster, client, table, sql):
    """A function of the first CREATE TYPE commits new pivot values after that statement has read its rows."""
    lock, has_committed = threading.Lock(), []

    def commit_once(value):
        with lock:
            if not has_committed:
                has_committed.append(
                    cluster.load_query(table, "SELECT 100 AS id, unnest([0, 7]) AS store, 'y' AS code")
                )
        return value

    client.create_function("commit_once", commit_once, ["BIGINT"], "BIGINT", side_effects=True)
    return client.execute(sql).fetchall()


@pytest.mark.parametrize("columns", ["store", "store, code"])
def test_pivot_ignores_commit_between_its_parts(cluster, client, table, columns):
    source = f"(SELECT commit_once(store) AS store, code FROM wh.{table})"
    rows = run_pivot_around_commit(cluster, client, table, f"PIVOT {source} ON {columns} USING count(*)")
    assert [row[-3:] for row in rows] == [(34, 33, 33)]
    assert count_rows(client, table) == 102


@pytest.mark.parametrize("aggregate", ["sum(missing)", "sum(id + ?)"], ids=["binder_error", "missing_parameter"])
@pytest.mark.parametrize("next_sql", ["SELECT count(*) FROM wh.{}", "PIVOT (SELECT code FROM wh.{}) ON code"])
def test_failed_pivot_does_not_keep_its_snapshot(cluster, client, table, aggregate, next_sql):
    with pytest.raises(duckdb.Error):
        client.execute(f"PIVOT wh.{table} ON store USING {aggregate}")
    cluster.load_query(table, ROWS_SQL)
    assert client.execute(next_sql.format(table)).fetchall() == [(200,)]


@pytest.mark.parametrize(("prefix", "statement_count"), [("wh.", 30), ("", 1)], ids=["attached", "deferred"])
def test_shell_pivot_reads_one_snapshot(cluster, prefix, statement_count):
    table = f"days_{statement_count}"
    cluster.load_query(table, "SELECT 0 AS day", "--create")

    def append_days():
        for day in range(1, 13):
            cluster.load_query(table, f"SELECT unnest([0, {day}]) AS day")

    writer = threading.Thread(target=append_days)
    writer.start()
    rows = []
    while writer.is_alive():
        output = cluster.run_command(
            "sql", "--format", "json", "-c", f"PIVOT {prefix}{table} ON day; " * statement_count
        ).stdout
        rows += [json.loads(line)[0] for line in output.splitlines()]
    writer.join()
    assert rows
    assert [row for row in rows if row["0"] != len(row)] == []


def test_second_attachment_with_another_user_shares_the_snapshot(cluster, client, table):
    token = cluster.create_token("second")
    client.execute(f"ATTACH 'splitplan:{cluster.endpoint}' AS other (TOKEN '{token}')")
    client.execute("BEGIN")
    assert count_rows(client, table) == 100
    cluster.load_query(table, ROWS_SQL)
    assert client.execute(f"SELECT count(*) FROM other.{table}").fetchall() == [(100,)]
    client.execute("COMMIT")
    assert client.execute(f"SELECT count(*) FROM other.{table}").fetchall() == [(200,)]


def test_prepared_describe_sees_added_column(cluster, client, table):
    client.execute(f"PREPARE count_columns AS SELECT count(*) FROM (DESCRIBE wh.{table})")
    assert client.execute("EXECUTE count_columns").fetchall() == [(3,)]
    cluster.run_command("table", "add-column", table, "added", "INTEGER")
    assert client.execute("EXECUTE count_columns").fetchall() == [(4,)]


def test_prepared_top_n_does_not_reuse_its_boundary(cluster, client):
    cluster.load_query("selected", "SELECT unnest([1, 2])::BIGINT AS id, 0::BIGINT AS weight", "--create")
    client.create_function("is_valid", lambda weight: weight >= 0, ["BIGINT"], "BOOLEAN")
    client.execute("CREATE TABLE plan AS SELECT i AS id FROM range(500000) t(i)")
    client.execute(
        "PREPARE first_id AS SELECT plan.id FROM plan JOIN (FROM wh.selected WHERE is_valid(weight)) USING (id) "
        "ORDER BY plan.id LIMIT 1"
    )
    assert client.execute("EXECUTE first_id").fetchall() == [(1,)]
    cluster.load_query("selected", "SELECT 400000::BIGINT AS id, 0::BIGINT AS weight", "--replace-where", "id > 0")
    assert client.execute("EXECUTE first_id").fetchall() == [(400000,)]


@pytest.mark.parametrize(
    ("definition", "sql"),
    [
        ("CREATE VIEW fifth AS SELECT sum(#5) AS total FROM wh.{0}, (SELECT 1, 100)", "FROM fifth"),
        ("CREATE MACRO fifth() AS TABLE SELECT sum(#5) FROM wh.{0}, (SELECT 1, 100)", "FROM fifth()"),
        ("PREPARE fifth AS SELECT sum(#5) FROM wh.{0}, (SELECT 1, 100)", "EXECUTE fifth"),
        ("", "FROM query('SELECT sum(#5) FROM wh.{0}, (SELECT 1, 100)')"),
        ("", 'SELECT (SELECT count(*) FROM wh.{0} WHERE id > "Added") FROM (SELECT 7 AS added)'),
        ("CREATE MACRO get_first(x) AS x", "SELECT id AS added FROM wh.{0} WHERE get_first(added) = 1"),
        ("", "SELECT count(*) FROM wh.{0} NATURAL JOIN (SELECT 1 AS id, 2 AS added)"),
        ("", "SELECT COLUMNS('d$') FROM wh.{0} WHERE id = 1"),
        ("", "SELECT * LIKE '%d' FROM wh.{0} WHERE id = 1"),
        ("", "SELECT * REPLACE (1 AS code) FROM wh.{0} WHERE id = 1"),
        ("PREPARE whole_row AS SELECT t FROM wh.{0} t WHERE id = 1", "EXECUTE whole_row"),
    ],
)
def test_changed_meaning_never_gives_the_old_result(cluster, client, table, definition, sql):
    definition, sql = definition.format(table), sql.format(table)
    client.execute(definition)
    old_rows = client.execute(sql).fetchall()
    cluster.run_command("table", "add-column", table, "added", "INTEGER")
    try:
        rows = client.execute(sql).fetchall()
    except duckdb.Error as error:
        if "SCHEMA_CHANGED" not in str(error):
            raise
        rows = client.execute(sql).fetchall()
    assert rows != old_rows


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT count(*), sum(id * rate) FROM wh.{} JOIN rates USING (store) WHERE code <> 'Brand#23'",
        "SELECT * FROM (SELECT sum(#1) FROM wh.{}, rates)",
        "SELECT sum(id) AS added FROM wh.{}",
    ],
)
def test_unchanged_meaning_gives_no_error(cluster, client, table, sql):
    expected_rows = client.execute(sql.format(table)).fetchall()
    cluster.run_command("table", "add-column", table, "added", "INTEGER")
    assert client.execute(sql.format(table)).fetchall() == expected_rows
