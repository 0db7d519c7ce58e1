"""Window functions over each kind of frame equal a definition in Python, also if the frame is empty or inverted."""

import itertools
import statistics

import pytest

pytestmark = pytest.mark.shares_cluster


# Each row is (id, key, value, near, far). The last two serve as offsets.
ROWS = [
    (index, index * 7 % 23 // 2, None if index % 9 == 0 else index * 37 % 101, index % 3, index % 5)
    for index in range(60)
]
OFFSETS = {
    "0": lambda row: 0,
    "1": lambda row: 1,
    "4": lambda row: 4,
    "near": lambda row: row[3],
    "far": lambda row: row[4],
}
DIRECTIONS = [("PRECEDING", "PRECEDING"), ("PRECEDING", "FOLLOWING"), ("FOLLOWING", "FOLLOWING")]
KEYS = sorted({row[1] for row in ROWS})
POSITIONS = {"ROWS": lambda row: row[0], "RANGE": lambda row: row[1], "GROUPS": lambda row: KEYS.index(row[1])}
EXCLUSIONS = {
    "NO OTHERS": lambda is_peer, is_current: False,
    "CURRENT ROW": lambda is_peer, is_current: is_current,
    "GROUP": lambda is_peer, is_current: is_peer,
    "TIES": lambda is_peer, is_current: is_peer and not is_current,
}
CALLS = ["count(*)", "sum(value)", "median(value)", "mad(value)", "count(DISTINCT value)"]


@pytest.fixture(scope="module")
def frame_table(cluster, tmp_path_factory):
    path = tmp_path_factory.mktemp("frames") / "frames.parquet"
    values = ", ".join(str(row).replace("None", "NULL") for row in ROWS)
    with cluster.connect_client() as connection:
        connection.execute(f"COPY (FROM (VALUES {values}) t(id, key, value, near, far)) TO '{path}'")
    cluster.run_command("load", "frames", path, "--create")


def compute_calls(frame):
    values = [row[2] for row in frame if row[2] is not None]
    if not values:
        return len(frame), None, None, None, 0
    median = statistics.median(values)
    return len(frame), sum(values), median, statistics.median(abs(value - median) for value in values), len(set(values))


@pytest.mark.parametrize("exclusion", EXCLUSIONS)
@pytest.mark.parametrize("unit", POSITIONS)
def test_frames_match_their_definition(frame_table, client, unit, exclusion):
    get_position = POSITIONS[unit]
    failed_frames = []
    for directions, offsets in itertools.product(DIRECTIONS, itertools.product(OFFSETS, repeat=2)):
        bounds = " AND ".join(f"{offset} {direction}" for offset, direction in zip(offsets, directions, strict=True))
        window = f"ORDER BY {'id' if unit == 'ROWS' else 'key'} {unit} BETWEEN {bounds} EXCLUDE {exclusion}"
        calls = ", ".join(f"{call} OVER w" for call in CALLS)
        results = client.execute(f"SELECT {calls} FROM wh.frames WINDOW w AS ({window}) ORDER BY id").fetchall()
        for current, result in zip(ROWS, results, strict=True):
            first, last = (
                get_position(current) + OFFSETS[offset](current) * (-1 if direction == "PRECEDING" else 1)
                for offset, direction in zip(offsets, directions, strict=True)
            )
            frame = [
                row
                for row in ROWS
                if first <= get_position(row) <= last
                and not EXCLUSIONS[exclusion](get_position(row) == get_position(current), row is current)
            ]
            if result != compute_calls(frame):
                failed_frames.append((bounds, current[0], result, compute_calls(frame)))
                break
    assert failed_frames == []


@pytest.mark.parametrize("type_name", ["TINYINT", "UINTEGER", "BIGINT", "DECIMAL(6, 1)"])
@pytest.mark.parametrize("step", [-4, 4])
def test_fill_extrapolates_in_both_directions(frame_table, client, type_name, step):
    known_value = f"if(id IN (3, 5), 50 + id * {step}, NULL)::{type_name}"
    query = f"SELECT fill({known_value}) OVER (ORDER BY id) FROM wh.frames WHERE id < 9 ORDER BY id"
    assert client.execute(query).fetchall() == [(50 + index * step,) for index in range(9)]


@pytest.mark.parametrize("direction", ["ASC", "DESC"])
def test_value_functions_of_inverted_range_frame_are_null(frame_table, client, direction):
    query = f"""SELECT lead(id ORDER BY value, id) OVER w, nth_value(id, 1 ORDER BY value) OVER w, last_value(id) OVER w
        FROM wh.frames WINDOW w AS (ORDER BY key {direction} RANGE BETWEEN far FOLLOWING AND near FOLLOWING)
        QUALIFY far > near"""
    assert set(client.execute(query).fetchall()) == {(None, None, None)}


def test_fill_interpolates_large_integers_exactly(frame_table, client):
    query = (
        f"SELECT fill(if(id % 4 = 0, {2**60} + id, NULL)) OVER (ORDER BY id) FROM wh.frames WHERE id < 5 ORDER BY id"
    )
    assert client.execute(query).fetchall() == [(2**60 + index,) for index in range(5)]
