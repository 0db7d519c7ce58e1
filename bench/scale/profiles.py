"""Copies the profiles of a window's queries from the cluster's query history."""

import json
import os
import sys
import time

import duckdb

from bench.scale.records import Record
from harness.cluster import connect_warehouse

# A coordinator writes its history every 5 s.
HISTORY_DELAY_SECONDS = 6


def fetch_profiles(begin_time: float, end_time: float) -> list[Record]:
    """Returns the critical path, and its stages' tails, of the queries that started between these Unix times.

    The history keeps only its newest records, so those of a busy window are a sample.
    """
    time.sleep(HISTORY_DELAY_SECONDS)
    try:
        with connect_warehouse(os.environ["SPLITPLAN_ENDPOINT"], os.environ["SPLITPLAN_TOKEN"]) as connection:
            rows = connection.execute(
                """SELECT query_id, duration_microseconds, critical_path, profile FROM splitplan_query_history()
                   WHERE epoch(started_at) BETWEEN ? AND ? AND error_code IS NULL""",
                [begin_time, end_time],
            ).fetchall()
    except duckdb.Error as error:  # An overloaded cluster must not end the run that measures its overload.
        print(f"the window has fewer profiles, because reading the history failed: {error}", file=sys.stderr)
        return []
    return [
        {
            "query_id": query_id,
            "duration_microseconds": duration_microseconds,
            "critical_path": critical_path,
            "tails": [
                stage["tail"]
                for stage in json.loads(profile).get("stages", [])
                if {"is_critical", "tail"} <= stage.keys()
            ],
        }
        for query_id, duration_microseconds, critical_path, profile in rows
    ]
