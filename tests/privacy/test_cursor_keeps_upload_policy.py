"""`SET splitplan_upload_policy = 'keys_only'` must also hold when pandas or Polars runs a query on that connection."""

import secrets

import pandas as pd
import polars as pl
import pytest

from harness.fault_proxies import RecordingProxy
from harness.queries import connect_endpoint

pytestmark = pytest.mark.filterwarnings("ignore:pandas only supports SQLAlchemy")

QUERY = "SELECT max(s.code || p.note) AS label FROM wh.shipments s JOIN '{path}' p USING (route_id)"
READERS = {
    "pandas_read_sql": pd.read_sql,
    "polars_read_database": pl.read_database,
    "cursor": lambda query, connection: connection.cursor().execute(query).fetchall(),
}


@pytest.fixture(scope="module")
def proxy(three_worker_cluster):
    three_worker_cluster.create_table("shipments", "SELECT i AS route_id, 'code' || i AS code FROM range(100) r(i)")
    return RecordingProxy(three_worker_cluster.state["endpoint"])


def assert_note_stays_local(cluster, proxy, directory, set_keyword, read_query):
    note = secrets.token_hex(12)
    path = directory / "plan.csv"
    path.write_text(f"route_id,note\n1,secret-{note}\n")
    connection = connect_endpoint(cluster, proxy.endpoint)
    connection.execute(f"{set_keyword} splitplan_upload_policy = 'keys_only'")
    proxy.reset_counters()
    with pytest.raises(Exception, match="UPLOAD_POLICY_VIOLATION"):
        read_query(QUERY.format(path=path), connection)
    assert note.encode() not in proxy.uploaded_bytes


@pytest.mark.parametrize("reader_name", READERS)
def test_policy_applies_to_reader(three_worker_cluster, proxy, tmp_path, reader_name):
    assert_note_stays_local(three_worker_cluster, proxy, tmp_path, "SET", READERS[reader_name])


@pytest.mark.parametrize("reader_name", READERS)
def test_global_policy_control(three_worker_cluster, proxy, tmp_path, reader_name):
    assert_note_stays_local(three_worker_cluster, proxy, tmp_path, "SET GLOBAL", READERS[reader_name])


def test_execute_control(three_worker_cluster, proxy, tmp_path):
    assert_note_stays_local(
        three_worker_cluster, proxy, tmp_path, "SET", lambda query, connection: connection.execute(query)
    )


@pytest.mark.parametrize(
    ("name", "value"),
    [("upload_policy", "keys_only"), ("max_download_bytes", "4000000"), ("max_input_bytes", "5000000")],
)
def test_cursor_follows_set_and_reset(three_worker_cluster, name, value):
    connection = three_worker_cluster.connect()

    def read_values():
        sql = f"SELECT current_setting('splitplan_{name}')::VARCHAR"
        return [reader.execute(sql).fetchone()[0] for reader in (connection, connection.cursor())]

    default = read_values()[0]
    for _ in range(2):
        connection.execute(f"SET splitplan_{name} = '{value}'")
        assert read_values() == [value, value]
        connection.execute(f"RESET splitplan_{name}")
        assert read_values() == [default, default]
    connection.execute(f"SET SESSION splitplan_{name} = '{value}'")
    assert read_values() == [value, default]
