"""Records a history against SPLITPLAN_ENDPOINT while something else injects faults, then checks it.

It creates four tables and many tokens, and runs `gc --retention 0`, which expires the history of EVERY table. Use a
test cluster and an admin token.
"""

import argparse
import multiprocessing
import os
import signal
import sys
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from fault.checker import OPERATION_TIMEOUT_SECONDS, print_report
from fault.clients import (
    POLLER_COUNT,
    Maintainer,
    Poller,
    Reader,
    RecordingOptions,
    SqlWriter,
    TemporaryUser,
    ViewMaintainer,
    Writer,
)
from fault.history import record_operation

MAINTAINER_COUNT = 2
PROCESS_CONTEXT = multiprocessing.get_context("spawn")


def run_client(client_type, index, options, is_stopped) -> None:
    with client_type(options, index) as client:
        while not is_stopped.value and multiprocessing.parent_process().is_alive():
            client.run_step()
            time.sleep(client.generator.uniform(0, client.max_think_seconds))
        client.read_final_state()


@contextmanager
def run_clients(options: RecordingOptions, client_type: type, client_count: int) -> Iterator[None]:
    """Each client is a process, so that its crash or hang is recorded and does not end the recording."""
    is_stopped = PROCESS_CONTEXT.RawValue("b", False)
    processes = [
        PROCESS_CONTEXT.Process(target=run_client, args=(client_type, index + 1, options, is_stopped), daemon=True)
        for index in range(client_count)
    ]
    for process in processes:
        process.start()
    try:
        yield
        is_stopped.value = True
        deadline = time.monotonic() + OPERATION_TIMEOUT_SECONDS
        for process in processes:
            process.join(max(0, deadline - time.monotonic()))
            if process.exitcode != 0:
                with record_operation(options.history_path, "crash", client_type.__name__) as operation:
                    operation.error = f"the client did not finish: exit_code={process.exitcode}"
    finally:
        for process in processes:
            process.kill()


@contextmanager
def record_history(options: RecordingOptions) -> Iterator[None]:
    """Runs the clients during the body. The readers stop last, with a read of every batch."""
    options.history_path.parent.mkdir(parents=True, exist_ok=True)
    options.history_path.touch(exist_ok=False)
    with Writer(options, 0) as writer:
        writer.create_tables()
    with (
        run_clients(options, Reader, options.reader_count),
        run_clients(options, Maintainer, MAINTAINER_COUNT),
        run_clients(options, ViewMaintainer, 1),
        run_clients(options, TemporaryUser, 1),
        run_clients(options, Poller, POLLER_COUNT),
        run_clients(options, SqlWriter, options.sql_writer_count),
        run_clients(options, Writer, options.writer_count),
    ):
        yield


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("history_path", type=Path, help="a new file")
    parser.add_argument("--duration", type=float, default=60, help="in seconds; SIGTERM ends the recording earlier")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--writer-count", type=int, default=2)
    parser.add_argument("--sql-writer-count", type=int, default=0)
    parser.add_argument("--reader-count", type=int, default=4)
    parser.add_argument(
        "--count-socket-bytes",
        dest="should_count_socket_bytes",
        action="store_true",
        help="count in a proxy instead of using splitplan_last_query(); with TLS, public_names must have 127.0.0.1",
    )
    parser.add_argument(
        "--allow-expired-pins",
        dest="can_expire_pins",
        action="store_true",
        help="accept SNAPSHOT_EXPIRED; pass it if a fault can prevent lease renewals for most of lease_ttl_seconds",
    )
    arguments = vars(parser.parse_args())
    duration_seconds = arguments.pop("duration")
    fault = {"name": "external", "role": "", "can_expire_pins": arguments.pop("can_expire_pins")}
    options = RecordingOptions(table_prefix=f"fault_{os.urandom(4).hex()}", **arguments)
    stop_event = threading.Event()
    signal.signal(signal.SIGTERM, lambda *_: stop_event.set())
    with record_history(options), record_operation(options.history_path, "fault", "external", **fault):
        print("recording", file=sys.stderr)
        stop_event.wait(duration_seconds)
    return print_report(options.history_path)


if __name__ == "__main__":
    sys.exit(main())
