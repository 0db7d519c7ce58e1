"""One client host's sessions and local files."""

import functools
import hashlib
import itertools
import multiprocessing
import os
import random
from collections import deque
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import replace
from pathlib import Path

from bench.load_generator import Arrival, LoadGenerator, Response
from bench.scale.commands import run_splitplan
from bench.scale.hosts import Host
from bench.scale.records import Record
from bench.scale.session import RecordingSession, SessionArrival, get_analyst
from bench.scale.window import POLL_SECONDS, Load, WindowRunner, WindowTimes
from bench.traffic_mix import list_session_weights
from bench.workload import Request

PREFETCHED_BATCH_COUNT = 3
TOKEN_CONCURRENCY = 4


def get_token(directory: Path, session_index: int) -> str:
    """Creates the session's token on first use."""
    cluster_digest = hashlib.sha256(os.environ["SPLITPLAN_TOKEN"].encode()).hexdigest()[:16]
    path = directory / f"tokens-{cluster_digest}" / f"analyst-{session_index}.token"
    if not path.exists():
        path.parent.mkdir(exist_ok=True)
        path.write_text(run_splitplan("token", "create", path.stem, "--tables", "*")["token"])
    return path.read_text()


class Client:
    """Has every nth of `session_count` sessions, where n is the number of client hosts."""

    def __init__(self, host: Host, session_count: int, process_count: int, uses_views: bool) -> None:
        clients = host.hosts_file.list_hosts("client")
        if session_count < len(clients):
            raise ValueError(f"session_count={session_count} is less than the {len(clients)} client hosts")
        self.index = clients.index(host.name)
        host_sessions = [range(index, session_count, len(clients)) for index in range(len(clients))]
        self.sessions = host_sessions[self.index]
        weights = [0, *itertools.accumulate(sum(list_session_weights(sessions)) for sessions in host_sessions)]
        self._share_bounds = [weight / weights[-1] for weight in weights[self.index : self.index + 2]]
        self._session_count = session_count
        self._cancel_event = multiprocessing.get_context("spawn").Event()

        dataset = host.create_dataset()
        dataset.generate_route_plans(self.sessions)
        self._daily_plan_path = dataset.generate_daily_plan()
        with ThreadPoolExecutor(TOKEN_CONCURRENCY) as executor:
            tokens = list(executor.map(functools.partial(get_token, host.data_directory), self.sessions))
        endpoint = os.environ["SPLITPLAN_ENDPOINT"]
        factories = [
            functools.partial(RecordingSession, endpoint, token, uses_views, self._cancel_event) for token in tokens
        ]
        self.generator = LoadGenerator(factories, min(process_count, len(factories)))

    @contextmanager
    def prefetch_arrivals(self, draw_batch: Callable[[], list[SessionArrival]]) -> Iterator[Iterator[SessionArrival]]:
        """Yields the arrivals of successive batches, whose local files another thread generates in advance."""
        ready_arrivals: deque[SessionArrival] = deque()
        with ThreadPoolExecutor(1) as executor:
            batches = deque(executor.submit(draw_batch) for _ in range(PREFETCHED_BATCH_COUNT))

            def take_arrivals() -> Iterator[SessionArrival]:
                while True:
                    if not ready_arrivals:
                        batches.append(executor.submit(draw_batch))
                        ready_arrivals.extend(batches.popleft().result())
                    yield ready_arrivals.popleft()

            batches[-1].result()
            yield take_arrivals()
        for arrival in itertools.chain(ready_arrivals, *(batch.result() for batch in batches)):
            self._delete_new_files(arrival.request)

    def run_load(
        self,
        total_load: Load,
        times: WindowTimes,
        arrivals: Iterator[Arrival],
        extra_arrivals: Sequence[Arrival],
        gap_generator: random.Random,
        wait_for_hosts: Callable[[], object],
        write_record: Callable[[Record], None],
    ) -> float:
        """Runs this host's share of `total_load`, and returns WindowRunner.max_send_delay_seconds."""

        def handle_response(response: Response) -> None:
            if record := self._finish_request(response):
                write_record(record)

        low_share, high_share = self._share_bounds
        concurrency = round(total_load.concurrency * high_share) - round(total_load.concurrency * low_share)
        load = Load(concurrency, total_load.arrival_rate * (high_share - low_share))
        runner = WindowRunner(self.generator, times, handle_response)
        extra_arrivals = list(map(self._address_arrival, extra_arrivals))
        runner.run_load(load, map(self._address_arrival, arrivals), gap_generator, wait_for_hosts, extra_arrivals)
        self._cancel_event.set()
        runner.drain_requests()
        self._cancel_event.clear()
        return runner.max_send_delay_seconds

    def run_request(self, arrival: Arrival, start_time: float) -> Record:
        self.generator.send_request(self._address_arrival(arrival), start_time)
        while not (response := self.generator.poll_response(POLL_SECONDS)):
            pass
        record = self._finish_request(response)
        assert record
        return record

    def _address_arrival(self, arrival: Arrival) -> Arrival:
        """The generator numbers this host's sessions from 0."""
        return replace(arrival, session_index=self.sessions.index(arrival.session_index))

    def _finish_request(self, response: Response) -> Record | None:
        # RecordingSession records query errors, so this is a failure of the benchmark, such as a proxy's exit.
        if response.error is not None:
            raise RuntimeError(f"a request has no record, because its session raised {response.error!r}")
        self._delete_new_files(response.arrival.request)
        return response.record

    def _delete_new_files(self, request: Request) -> None:
        if get_analyst(request) >= self._session_count:
            for path in set(request.get_local_paths().values()) - {self._daily_plan_path}:
                path.unlink(missing_ok=True)
