"""SET splitplan_batch_id makes the next commit safe to repeat."""

import uuid

import duckdb
import pandas as pd
import pytest

pytestmark = pytest.mark.shares_cluster


@pytest.fixture
def set_batch_id():
    return f"SET splitplan_batch_id = '{uuid.uuid4()}';"


@pytest.mark.parametrize(
    "statement",
    [
        "INSERT INTO wh.items (id) VALUES (200), (201)",
        "INSERT INTO wh.items FROM wh.items",
        "UPDATE wh.items SET price = price + 1 WHERE id < 10",
        "MERGE INTO wh.items USING range(95, 105) ON id = range WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN "
        "INSERT (id) VALUES (range)",
        "CREATE OR REPLACE TABLE wh.items AS FROM wh.items UNION ALL FROM wh.items",
        "BEGIN; INSERT INTO wh.items (id) VALUES (200); UPDATE wh.items SET id = id + 1; COMMIT",
    ],
)
def test_repeated_write_is_applied_once(mirror, other_client, set_batch_id, statement):
    expected_result = mirror.oracle.execute(statement).fetchall()
    for connection in (mirror.client, other_client, mirror.client):
        assert connection.execute(set_batch_id + statement).fetchall() == expected_result
    mirror.compare_tables("items")


def test_repeated_creation_succeeds(mirror, set_batch_id):
    for _ in range(2):
        assert mirror.client.execute(set_batch_id + "CREATE TABLE wh.copy AS FROM wh.items").fetchall() == [(100,)]


def test_repeated_deletion_spares_later_rows(mirror, set_batch_id):
    deletion = set_batch_id + "DELETE FROM wh.items WHERE id = 200"
    mirror.client.execute(deletion)
    mirror.run_statements("INSERT INTO wh.items (id) VALUES (200)")
    assert mirror.client.execute(deletion).fetchall() == [(0,)]
    mirror.compare_tables("items")


def test_feed_repeats_a_frame_in_any_order_and_not_another(mirror, other_client, set_batch_id):
    frame = pd.DataFrame({"id": range(1000, 301_000)})
    insertion = set_batch_id + "INSERT INTO wh.items BY NAME FROM frame"
    mirror.client.register("frame", frame).execute(insertion)
    other_client.register("frame", frame[::-1].copy()).execute(insertion)
    with pytest.raises(duckdb.Error, match="BATCH_ID_REUSED"):
        other_client.register("frame", frame + 1).execute(insertion)
    assert mirror.client.execute("SELECT count(*) FROM wh.items").fetchall() == [(300_100,)]


def test_other_parameters_are_other_content(mirror, set_batch_id):
    mirror.client.execute(set_batch_id).execute("DELETE FROM wh.items WHERE id = ?", [1])
    with pytest.raises(duckdb.Error, match="BATCH_ID_REUSED"):
        mirror.client.execute(set_batch_id).execute("DELETE FROM wh.items WHERE id = ?", [2])


def test_batch_id_lasts_until_a_commit(mirror, set_batch_id):
    mirror.client.execute(set_batch_id)
    with pytest.raises(duckdb.Error, match="QUERY_FAILED"):
        mirror.client.execute("UPDATE wh.items SET id = label::BIGINT")
    mirror.run_statements("SELECT count(*) FROM wh.items", *["INSERT INTO wh.items (id) VALUES (200)"] * 2)
    mirror.compare_tables("items")
    batch_ids = mirror.client.execute(
        "SELECT batch_id FROM splitplan_snapshots('wh') ORDER BY snapshot_id DESC LIMIT 2"
    ).fetchall()
    assert [batch_id in set_batch_id for (batch_id,) in batch_ids] == [False, True]


@pytest.mark.parametrize(
    ("query", "first_text", "second_text"),
    [
        ("SELECT id FROM wh.items ORDER BY id LIMIT 5 OFFSET {}", "0", "5"),
        ("SELECT id FROM wh.items ORDER BY id {} LIMIT 5", "ASC", "DESC"),
        ("SELECT id FROM wh.items {} JOIN range(3) ON id = range", "SEMI", "ANTI"),
        ("SELECT id FROM wh.items JOIN range(3) ON id {} range", "<", ">"),
        ("SELECT {} AS value FROM wh.items", "id", "price"),
        ("VALUES ({}::DECIMAL(38, 0))", "0", "-1"),
        ("VALUES ({}::INTEGER[])", "NULL", "[]"),
    ],
)
def test_similar_statement_is_other_content(mirror, set_batch_id, query, first_text, second_text):
    statement = f"{set_batch_id} CREATE OR REPLACE TABLE wh.copy AS FROM ({query})"
    for _ in range(2):
        mirror.client.execute(statement.format(first_text))
    with pytest.raises(duckdb.Error, match="BATCH_ID_REUSED"):
        mirror.client.execute(statement.format(second_text))


@pytest.mark.parametrize(
    "statements",
    [
        "CREATE OR REPLACE TABLE wh.staged AS SELECT {0} AS id; INSERT INTO wh.items BY NAME FROM wh.staged",
        "CREATE TABLE IF NOT EXISTS wh.log (id INTEGER); INSERT INTO wh.items (id) VALUES ({0}); "
        "INSERT INTO wh.log VALUES ({0})",
    ],
)
def test_earlier_transaction_of_several_tables_can_be_repeated(mirror, statements):
    prefix = uuid.uuid4()
    for key in (200, 201, 200):
        mirror.client.execute(f"SET splitplan_batch_id = '{prefix}-{key}'; BEGIN; {statements.format(key)}; COMMIT")
    assert mirror.client.execute("SELECT id FROM wh.items WHERE id >= 200 ORDER BY id").fetchall() == [(200,), (201,)]


def test_repetition_reports_a_later_table_that_has_lost_the_batch(mirror, set_batch_id):
    creation = "CREATE OR REPLACE TABLE wh.log (id INTEGER);"
    batch = set_batch_id + "BEGIN; INSERT INTO wh.items (id) VALUES (200); INSERT INTO wh.log VALUES (1); COMMIT;"
    mirror.client.execute(creation + batch + creation)
    with pytest.raises(duckdb.Error, match=r'BATCH_ID_REUSED.*that is table "log"'):
        mirror.client.execute(batch)
