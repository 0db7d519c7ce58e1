"""Replays a list of requests from many client sessions, in a closed or an open loop."""

import multiprocessing
import queue
import time
from collections.abc import Callable, Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from multiprocessing.queues import Queue
from multiprocessing.synchronize import Event
from typing import Any, Protocol, Self

from bench.workload import Request
from harness.results import QueryResult

RESPONSE_TIMEOUT_SECONDS = 900


@dataclass(frozen=True)
class Arrival:
    session_index: int
    request: Request
    keeps_result: bool = False


@dataclass
class Response:
    arrival: Arrival
    start_time: float  # The scheduled arrival, on the monotonic clock that all processes share.
    end_time: float = 0
    error: str | None = None
    result: QueryResult | None = None
    snapshot_id: int = 0
    bytes_uploaded: int = 0
    bytes_downloaded: int = 0
    retry_count: int = 0
    task_cpu_ms: float = 0
    record: dict[str, Any] | None = None  # From the sessions of bench.scale, which fill in nothing else but end_time.


class Session(Protocol):
    def run_request(self, response: Response) -> None:
        """Runs `response.arrival` and fills in `response`. A session can run several requests at once."""


def serve_sessions(
    session_factories: dict[int, Callable[[], Session]],
    inbox: "Queue[Response]",
    outbox: "Queue[Response]",
    ready_event: Event,
) -> None:
    """The main function of a client process."""
    sessions = {index: create_session() for index, create_session in session_factories.items()}
    ready_event.set()

    def run_request(response: Response) -> None:
        try:
            sessions[response.arrival.session_index].run_request(response)
        except Exception as error:
            response.error, response.end_time = str(error), time.monotonic()
        outbox.put(response)

    with ThreadPoolExecutor(max_workers=1024) as executor:
        while response := inbox.get():
            executor.submit(run_request, response)


class LoadGenerator:
    """Distributes the sessions over `process_count` client processes."""

    def __init__(self, session_factories: Sequence[Callable[[], Session]], process_count: int) -> None:
        context = multiprocessing.get_context("spawn")
        self._outbox: Queue[Response] = context.Queue()
        self._inboxes: list[Queue[Response]] = [context.Queue() for _ in range(process_count)]
        factories = list(enumerate(session_factories))
        self._ready_events = [context.Event() for _ in range(process_count)]
        self._processes = [
            context.Process(
                target=serve_sessions, args=(dict(factories[index::process_count]), inbox, self._outbox, event)
            )
            for index, (inbox, event) in enumerate(zip(self._inboxes, self._ready_events, strict=True))
        ]

    def __enter__(self) -> Self:
        for process in self._processes:
            process.start()
        return self

    def __exit__(self, *exception: object) -> None:
        for process in self._processes:
            process.kill()
            process.join()
        for inbox in self._inboxes:
            inbox.cancel_join_thread()  # Otherwise requests that no process has read would block the exit.

    def wait_for_sessions(self) -> None:
        """Returns when all sessions have connected. Call it before the first request."""
        while not all(event.is_set() for event in self._ready_events):
            self.poll_response(timeout_seconds=0.1)

    def list_pids(self) -> list[int]:
        return [process.pid for process in self._processes if process.pid]

    def run_closed_loop(self, arrivals: Iterable[Arrival], concurrency: int) -> list[Response]:
        """Keeps `concurrency` requests in flight. Returns the responses in completion order."""
        responses = []
        request_count = 0
        for request_count, arrival in enumerate(arrivals, 1):
            if request_count > concurrency:
                responses += self._receive_responses(1)
            self.send_request(arrival, time.monotonic())
        return responses + self._receive_responses(request_count - len(responses))

    def run_open_loop(self, arrivals: Sequence[Arrival], gaps_seconds: Sequence[float]) -> list[Response]:
        """Sends each request after its gap, whether or not earlier ones have completed."""
        start_time = time.monotonic()
        for arrival, gap_seconds in zip(arrivals, gaps_seconds, strict=True):
            start_time += gap_seconds
            time.sleep(max(0, start_time - time.monotonic()))
            self.send_request(arrival, start_time)
        return self._receive_responses(len(arrivals))

    def send_request(self, arrival: Arrival, start_time: float) -> None:
        self._inboxes[arrival.session_index % len(self._inboxes)].put(Response(arrival, start_time))

    def poll_response(self, timeout_seconds: float) -> Response | None:
        """Returns None after `timeout_seconds`. Raises if a client process has exited."""
        try:
            return self._outbox.get(timeout=max(0, timeout_seconds))
        except queue.Empty:
            if exit_codes := [process.exitcode for process in self._processes if process.exitcode is not None]:
                raise RuntimeError(f"client processes have exited with exit_codes={exit_codes}") from None
            return None

    def _receive_responses(self, count: int) -> list[Response]:
        return [self._outbox.get(timeout=RESPONSE_TIMEOUT_SECONDS) for _ in range(count)]
