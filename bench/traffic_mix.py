"""Draws the requests of a workload's traffic."""

import itertools
import random
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path

from bench.freight.workload import Request
from bench.load_generator import Arrival
from bench.workload import Query, Workload

NEW_FILE_SHARE = 0.2
MAX_STREAM_PLAN_COUNT = 100_000


def list_session_weights(session_indexes: range) -> list[float]:
    return [1 / (index + 1) for index in session_indexes]


class TrafficMix:
    """Session i is chosen in proportion to 1 / (i + 1). It uses the files of analyst i, or of a new analyst.

    Mixes with different values of `stream_index` draw different requests and new analysts.
    """

    def __init__(
        self, workload: Workload, session_count: int, session_subset: range | None = None, stream_index: int = 0
    ) -> None:
        self._workload = workload
        self._sessions = session_subset or range(session_count)
        self._random = random.Random(workload.seed + stream_index * MAX_STREAM_PLAN_COUNT)
        self._new_analysts = itertools.count(session_count + stream_index * MAX_STREAM_PLAN_COUNT)

    def draw_arrivals(
        self, request_count: int, checked_share: float = 0, new_file_share: float = NEW_FILE_SHARE
    ) -> list[Arrival]:
        """Each query has its share of the requests, up to rounding. Generates the local files that they read."""
        weighted_queries = [query for query in self._workload.select_queries() for _ in range(query.weight)]
        repetition_count, remainder = divmod(request_count, len(weighted_queries))
        queries = weighted_queries * repetition_count + self._random.sample(weighted_queries, remainder)
        self._random.shuffle(queries)
        weights = list_session_weights(self._sessions)
        session_indexes = self._random.choices(self._sessions, weights, k=request_count)
        analysts = [
            next(self._new_analysts) if self._random.random() < new_file_share else index for index in session_indexes
        ]
        generators = [random.Random(self._random.random()) for _ in queries]

        def draw_arrival(query: Query, session_index: int, analyst: int, generator: random.Random) -> Arrival:
            request = self._workload.draw_request(query, analyst, generator)
            return Arrival(session_index, request, keeps_result=generator.random() < checked_share)

        with ThreadPoolExecutor() as executor:
            return list(executor.map(draw_arrival, queries, session_indexes, analysts, generators))


def repeat_arrivals(arrivals: list[Arrival], own_plan_paths: set[Path], output_directory: Path) -> Iterator[Arrival]:
    """Repeats freight `arrivals` without end. A new plan stays new, because each repetition omits a different row."""
    output_directory.mkdir()
    for repetition_index in itertools.count():
        for arrival in arrivals:
            assert isinstance(arrival.request, Request)
            path = arrival.request.route_plan_path
            if path not in own_plan_paths:
                lines = path.read_bytes().split(b"\n", repetition_index + 2)
                del lines[-2]
                # Only a plan whose answer is checked must outlive its repetition.
                path = output_directory / f"{path.stem}_{repetition_index if arrival.keeps_result else 0}.csv"
                path.unlink(missing_ok=True)
                path.write_bytes(b"\n".join(lines))
            yield replace(arrival, request=replace(arrival.request, route_plan_path=path))
