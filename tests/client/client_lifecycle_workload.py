"""Opens, uses, interrupts and closes connections on several threads. Run by test_client_lifecycle.py."""

import contextlib
import random
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import duckdb

import splitplan

EXTENSION_PATH, ENDPOINT, DIRECTORY = sys.argv[1:4]
SEED, ROUND_COUNT = map(int, sys.argv[4:])
THREAD_COUNT = 4
CSV_PATH = Path(DIRECTORY) / "routes.csv"
JOIN_SQL = f"FROM wh.scans JOIN '{CSV_PATH}' USING (route)"
LARGE_QUERIES = [
    "FROM wh.scans",
    "FROM wh.scans AT (VERSION => 1)",
    f"SELECT id, parcel, region {JOIN_SQL}",
    f"SELECT id, region {JOIN_SQL} UNION ALL SELECT id, parcel FROM wh.scans",
]


def open_connection(generator):
    config = {"threads": generator.choice([1, 4]), "memory_limit": "1GB"}
    return splitplan.connect(ENDPOINT, config=config, extension_path=EXTENSION_PATH)


def check_results(connection, generator):
    assert connection.execute(f"SELECT count(*), count(DISTINCT region) {JOIN_SQL}").fetchall() == [(300_000, 3)]
    assert connection.sql(f"PIVOT (SELECT region {JOIN_SQL}) ON region").fetchall() == [(100_000,) * 3]
    sql = "SELECT min((id + 1) / ?) < 0, min((id + 1) / ?) > 0 FROM wh.scans"
    assert connection.execute(sql, [-1.0, 0.0]).fetchall() == [(True, True)]


def leave_result_unread(connection, generator):
    assert len(connection.execute(generator.choice(LARGE_QUERIES)).fetchmany(10)) == 10


def leave_transaction_open(connection, generator):
    leave_result_unread(connection.execute("BEGIN"), generator)


def interrupt_between_fetches(connection, generator):
    leave_result_unread(connection, generator)
    connection.interrupt()
    threading.Event().wait(generator.uniform(0, 0.1))


def interrupt_running_statement(connection, generator):
    timer = threading.Timer(generator.uniform(0, 0.2), connection.interrupt)
    timer.start()
    with contextlib.suppress(duckdb.InterruptException, duckdb.InvalidInputException):
        connection.execute(generator.choice(LARGE_QUERIES)).fetchnumpy()
    timer.join()


def close_during_fetch(connection, generator):
    relation = connection.sql(generator.choice(LARGE_QUERIES))
    relation.fetchmany(10)
    timer = threading.Timer(generator.uniform(0, 0.1), connection.close)
    timer.start()
    with contextlib.suppress(duckdb.ConnectionException, duckdb.InvalidInputException):
        while relation.fetchmany(5000):
            pass
    timer.join()


def fail_statement(connection, generator):
    with contextlib.suppress(duckdb.Error):
        connection.execute(f"SELECT parcel::INTEGER {JOIN_SQL}").fetchall()


ACTIONS = [
    check_results,
    leave_result_unread,
    leave_transaction_open,
    interrupt_between_fetches,
    interrupt_running_statement,
    close_during_fetch,
    fail_statement,
]


def run_rounds(shared_connection, seed):
    generator = random.Random(seed)
    for action in ACTIONS * ROUND_COUNT:
        with shared_connection.cursor() if generator.random() < 0.5 else open_connection(generator) as connection:
            connection.execute("SET enable_progress_bar = false")
            if generator.random() < 0.5:
                interrupt_between_fetches(connection, generator)
            action(connection, generator)


CSV_PATH.write_text("route,region\n" + "".join(f"{route},r{route % 3}\n" for route in range(3000)))
with open_connection(random.Random(SEED)) as shared_connection, ThreadPoolExecutor(THREAD_COUNT) as executor:
    for future in [executor.submit(run_rounds, shared_connection, SEED + index) for index in range(THREAD_COUNT)]:
        future.result()
