"""Generates one client host's share of the load of one window."""

import math
import random
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass

from bench.load_generator import Arrival, LoadGenerator, Response

POLL_SECONDS = 0.05


@dataclass(frozen=True)
class Load:
    """A closed loop with `concurrency` requests in flight, or Poisson arrivals at `arrival_rate` per second."""

    concurrency: int = 0
    arrival_rate: float = 0


@dataclass(frozen=True)
class WindowTimes:
    """On the monotonic clock. The load starts at `start`, and the requests that arrive from `begin` to `end` count."""

    start: float
    begin: float
    end: float


class WindowRunner:
    """Sends `arrivals` until the requests that arrived before the window's end have ended on every host."""

    def __init__(
        self, generator: LoadGenerator, times: WindowTimes, handle_response: Callable[[Response], None]
    ) -> None:
        self._generator = generator
        self._times = times
        self._handle_response = handle_response
        self._in_flight_count = 0
        self._awaited_count = 0
        self.max_send_delay_seconds = 0.0  # From a scheduled arrival to the sending of its request.

    def run_load(
        self,
        load: Load,
        arrivals: Iterator[Arrival],
        gap_generator: random.Random,
        wait_for_hosts: Callable[[], object],
        extra_arrivals: Sequence[Arrival] = (),
    ) -> None:
        """Calls `wait_for_hosts` once this host's requests have ended, and stops sending when it returns.

        Sends `extra_arrivals` at the window's beginning, in addition to `load`.
        """
        time.sleep(max(0, self._times.start - time.monotonic()))
        next_time = self._times.start + gap_generator.expovariate(load.arrival_rate) if load.arrival_rate else math.inf
        executor = ThreadPoolExecutor(1)
        barrier: Future[object] | None = None
        while not (barrier and barrier.done()):
            now = time.monotonic()
            if extra_arrivals and now >= self._times.begin:
                for arrival in extra_arrivals:
                    self._send_request(arrival, self._times.begin)
                extra_arrivals = ()
            if next_time <= now:
                self._send_request(next(arrivals), next_time)
                next_time += gap_generator.expovariate(load.arrival_rate)
            elif self._in_flight_count < load.concurrency:
                self._send_request(next(arrivals), now)
            if not barrier and min(now, next_time) >= self._times.end and not self._awaited_count:
                barrier = executor.submit(wait_for_hosts)
            has_free_slot = self._in_flight_count < load.concurrency
            self._receive_response(0 if has_free_slot else min(POLL_SECONDS, next_time - time.monotonic()))
        barrier.result()

    def drain_requests(self) -> None:
        while self._in_flight_count:
            self._receive_response(POLL_SECONDS)

    def _send_request(self, arrival: Arrival, start_time: float) -> None:
        if start_time < self._times.end:
            self._awaited_count += 1
            self.max_send_delay_seconds = max(self.max_send_delay_seconds, time.monotonic() - start_time)
        self._in_flight_count += 1
        self._generator.send_request(arrival, start_time)

    def _receive_response(self, timeout_seconds: float) -> None:
        if response := self._generator.poll_response(timeout_seconds):
            self._in_flight_count -= 1
            self._awaited_count -= response.start_time < self._times.end
            self._handle_response(response)
