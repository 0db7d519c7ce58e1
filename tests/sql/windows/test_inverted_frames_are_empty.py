"""A frame whose start lies after its end, in some rows only, is empty in those rows."""

import statistics

import pytest

ROWS = [(index, index * 37 % 101, index % 4, index % 7) for index in range(200)]


@pytest.fixture
def connection(start_cluster):
    cluster = start_cluster("--workers", 1, "--worker-threads", 1, "--worker-memory", "1GiB")
    query = (
        "SELECT i AS id, (i * 37 % 101)::INTEGER AS x, i % 4 AS lower_offset, i % 7 AS upper_offset "
        "FROM range(200) t(i)"
    )
    cluster.create_table("samples", query)
    return cluster.connect()


def run_window(connection, function, upper_offset):
    frame = f"ORDER BY id ROWS BETWEEN lower_offset FOLLOWING AND {upper_offset} FOLLOWING"
    return [
        row[0] for row in connection.sql(f"SELECT {function} OVER ({frame}) FROM wh.samples ORDER BY id").fetchall()
    ]


def compute_mad(rows):
    if not rows:
        return None
    median = statistics.median(row[1] for row in rows)
    return statistics.median(abs(row[1] - median) for row in rows)


def test_mad_of_inverted_frame_is_null(connection):
    expected = [compute_mad(ROWS[index + lower : index + upper + 1]) for index, _, lower, upper in ROWS]
    assert run_window(connection, "mad(x)", "upper_offset") == expected


@pytest.mark.parametrize("function", ["lead(x ORDER BY x, id)", "lag(x ORDER BY x, id)"])
def test_offset_function_of_inverted_frame_is_null(connection, function):
    values = run_window(connection, function, "upper_offset")
    assert {value for value, (_, _, lower, upper) in zip(values, ROWS, strict=False) if lower > upper} == {None}


def test_ordered_frames_control(connection):
    expected = [compute_mad(ROWS[index + lower : index + upper + 4]) for index, _, lower, upper in ROWS]
    assert run_window(connection, "mad(x)", "upper_offset + 3") == expected
    for function in ("lead(x ORDER BY x, id)", "lag(x ORDER BY x, id)"):
        assert len(run_window(connection, function, "upper_offset + 3")) == len(ROWS)
