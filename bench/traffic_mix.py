"""Draws the requests of the freight traffic."""

import itertools
import random
from collections.abc import Iterator
from dataclasses import replace
from pathlib import Path

from bench.freight.dataset import FreightDataset
from bench.freight.workload import MAX_DATE_SHIFT_DAYS, Request, list_queries
from bench.load_generator import Arrival

NEW_PLAN_SHARE = 0.2
MAX_STREAM_PLAN_COUNT = 100_000


def list_session_weights(session_indexes: range) -> list[float]:
    return [1 / (index + 1) for index in session_indexes]


class TrafficMix:
    """Session i is chosen in proportion to 1 / (i + 1). It uses route plan i, or a plan that no request has used.

    Mixes with different values of `stream_index` draw different requests and new plans.
    """

    def __init__(
        self, dataset: FreightDataset, session_count: int, session_subset: range | None = None, stream_index: int = 0
    ) -> None:
        self._dataset = dataset
        self._sessions = session_subset or range(session_count)
        self._random = random.Random(dataset.seed + stream_index * MAX_STREAM_PLAN_COUNT)
        self._new_analysts = itertools.count(session_count + stream_index * MAX_STREAM_PLAN_COUNT)

    def draw_arrivals(self, request_count: int, checked_share: float = 0) -> list[Arrival]:
        """Each query has exactly its share of the requests. Generates the plan files that they read."""
        queries = [query for query in list_queries() for _ in range(query.weight * request_count // 100)]
        self._random.shuffle(queries)
        weights = list_session_weights(self._sessions)
        session_indexes = self._random.choices(self._sessions, weights, k=len(queries))
        analysts = [
            next(self._new_analysts) if self._random.random() < NEW_PLAN_SHARE else index for index in session_indexes
        ]
        plan_paths = self._dataset.generate_route_plans(analysts)
        daily_plan_path = self._dataset.generate_daily_plan()
        return [
            Arrival(
                session_index,
                Request(query, plan_path, daily_plan_path, self._random.randint(0, MAX_DATE_SHIFT_DAYS)),
                keeps_result=self._random.random() < checked_share,
            )
            for query, session_index, plan_path in zip(queries, session_indexes, plan_paths, strict=True)
        ]


def repeat_arrivals(arrivals: list[Arrival], own_plan_paths: set[Path], output_directory: Path) -> Iterator[Arrival]:
    """Repeats `arrivals` without end. A new plan stays new, because each repetition omits a different row of it."""
    output_directory.mkdir()
    for repetition_index in itertools.count():
        for arrival in arrivals:
            path = arrival.request.route_plan_path
            if path not in own_plan_paths:
                lines = path.read_bytes().split(b"\n", repetition_index + 2)
                del lines[-2]
                # Only a plan whose answer is checked must outlive its repetition.
                path = output_directory / f"{path.stem}_{repetition_index if arrival.keeps_result else 0}.csv"
                path.unlink(missing_ok=True)
                path.write_bytes(b"\n".join(lines))
            yield replace(arrival, request=replace(arrival.request, route_plan_path=path))
