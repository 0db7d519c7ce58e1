"""Remote operators use the collations, time zones and table names that the client sees."""

import json
import subprocess

import pytest

from harness.cluster import BINARY_PATH, get_last_query
from harness.results import assert_results_equal, compute_download_bound, fetch_result

pytestmark = pytest.mark.shares_cluster


EVENTS = """SELECT ['Zoë', 'zoe', 'Åke', 'öl'][range % 4 + 1] AS name, range AS id,
    ['America/Tijuana', 'Europe/Chisinau', 'Asia/Tokyo'][range % 3 + 1] AS zone,
    to_timestamp(range * 60000 - 600000000) AS instant FROM range(50000)"""
QUERIES = [
    "SELECT count(*) AS n FROM events WHERE name COLLATE sv = 'öl'",
    "SELECT count(*) AS n FROM events JOIN (VALUES ('zoe'), ('Åke')) v(key) ON name COLLATE fr = key",
    "SELECT max(name COLLATE sv) AS n FROM events WHERE name COLLATE de < 'p'",
    "SELECT sum(hour(timezone(zone, instant))) AS n FROM events",
    "SET TimeZone = 'America/Tijuana'; SELECT sum(hash(instant::VARCHAR, instant::DATE)) AS n FROM events",
    "SET Calendar = 'hebrew'; SELECT sum(day(instant)) AS n FROM events",
]


@pytest.fixture(scope="module", autouse=True)
def load_events(cluster):
    cluster.load_query("events", EVENTS, "--create")


@pytest.mark.parametrize("sql", QUERIES)
def test_each_client_gets_the_result_of_its_icu(cluster, client, plain_duckdb, sql):
    local_sql = f"CREATE TABLE events AS {EVENTS}; {sql}"
    expected = fetch_result(plain_duckdb, local_sql)
    assert_results_equal(fetch_result(client.execute("USE wh"), sql), expected)
    statistics = get_last_query(client)
    assert statistics["round_trip_count"] == 1
    assert statistics["bytes_downloaded"] <= compute_download_bound(expected)

    shell_output = subprocess.check_output([BINARY_PATH.parent.parent / "libexec/duckdb", "-json", "-c", local_sql])
    assert json.loads(cluster.run_command("sql", "--format", "json", "-c", sql).stdout) == json.loads(shell_output)


@pytest.mark.parametrize("name", ["a.b", "plan.csv", "book.xlsx", "x*.parquet", "two words", "Größe", "it's.v1"])
@pytest.mark.parametrize("qualifier", ["wh.", ""])
def test_open_connection_finds_new_table(cluster, client, name, qualifier):
    table_name = f"{len(qualifier)}{name}"
    client.execute("USE wh")
    cluster.load_query(table_name, "SELECT 3 AS n", "--create")
    assert client.execute(f'SELECT n FROM {qualifier}"{table_name}"').fetchall() == [(3,)]
