"""The script of the dense benchmark: its load, its figures, its checks, and a rehearsal on several hosts."""

import functools
import itertools
import json
import math
import os
import random
import shutil
import socket
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from bench.load_generator import Arrival, Response
from bench.scale.client import Client
from bench.scale.commands import run_splitplan
from bench.scale.hosts import Host, HostsFile
from bench.scale.load import Load as TableLoad
from bench.scale.load import run_load
from bench.scale.local import lock_directory
from bench.scale.phases import meets_p99_limits, search_capacity
from bench.scale.records import create_compressed_file, read_file, read_records
from bench.scale.rendezvous import Rendezvous
from bench.scale.session import decode_result, encode_result
from bench.scale.summary import WindowSummary
from bench.scale.timeline import summarize_timeline
from bench.scale.usage import CPU_STATES, HostUsage
from bench.scale.window import Load, WindowRunner, WindowTimes
from bench.workload import TableLayout

SLICE = 1_000_000
DATASET = {"slice": SLICE, "plan_day_count": 1}


def run_benchmark(*arguments):
    command = [sys.executable, "-m", "bench.scale", *map(str, arguments)]
    environment = os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)}
    return subprocess.run(command, env=environment, capture_output=True, text=True, check=False, timeout=1100)


@pytest.fixture(scope="module")
def rehearsal(tmp_path_factory):
    """Returns the directory of a run with two clients, and its output."""
    directory = tmp_path_factory.mktemp("rehearsal")
    arguments = f"""
        --slice {SLICE} --directory {directory} --clients 2 --session-count 4 --client-process-count 1 --concurrency 4
        --ramp-up 0 --duration 3 --commit-interval 1 --adhoc-rates 10 --timeout 600 --queries a..|q0[^8]|q10
        --plan-day-count 1 --phases peak adhoc lookups"""
    result = run_benchmark("local", *arguments.split())
    assert result.returncode == 0, result.stderr
    return directory, result.stdout


def test_rehearsal_checks_every_answer_and_reports_every_window(rehearsal):
    directory, output = rehearsal
    requests = read_records(directory / "records", "*.requests.jsonl.gz")
    [check] = read_records(directory / "records", "checks.jsonl")
    assert [request["error"] for request in requests if "error" in request] == []
    assert check["check_freshness"] == len(requests)
    assert check["check_totals"] == sum(item["query"][0] == "q" and item["query"] != "q06" for item in requests) > 0
    assert check["check_adhoc_results"] == sum(request["query"][0] == "a" for request in requests) > 23
    for text in (
        "00-peak",
        "01-adhoc-10",
        "02-lookup-cold",
        "Short p50, p99",
        "Processes: worker",
        "Which workers were last",
    ):
        assert text in output


def add_total(record):
    record["totals"].append([99, 1])


def drop_result_row(record):
    result = decode_result(record["result"])
    result.rows.pop()
    record["result"] = encode_result(result)


def start_after_all_commits(record):
    record |= {"start_time": math.inf, "snapshot_id": 0}


@pytest.mark.parametrize(
    ("window_id", "damage_record", "check_name"),
    [
        ("00-peak", add_total, "check_totals"),
        ("00-peak", start_after_all_commits, "check_freshness"),
        ("02-lookup-cold", drop_result_row, "check_adhoc_results"),
    ],
)
def test_check_fails_on_a_wrong_answer(rehearsal, tmp_path, window_id, damage_record, check_name):
    directory = shutil.copytree(rehearsal[0] / "records", tmp_path / "records")
    path = max(directory.rglob(f"{window_id}.requests.jsonl.gz"), key=lambda path: path.stat().st_size)
    records = read_file(path)
    damage_record(next(record for record in records if "totals" in record or "seed" in record))
    with create_compressed_file(path) as write_record:
        for record in records:
            write_record(record)
    arguments = (directory, "--hosts", rehearsal[0] / "hosts.json", "--data-directory", tmp_path)
    result = run_benchmark("check", *arguments)
    assert result.returncode == 1
    assert f"in {check_name}" in result.stderr
    assert "have not been checked" in run_benchmark("report", *arguments).stdout


def write_hosts_file(directory, hosts):
    path = directory / "hosts.json"
    path.write_text(
        json.dumps({"dataset": DATASET, "hosts": [{"name": name, "roles": roles} for name, roles in hosts]})
    )
    return path


def test_client_fails_if_a_request_has_no_record(cluster, tmp_path, monkeypatch):
    monkeypatch.setattr(os, "environ", cluster.get_environment())
    hosts_file = HostsFile(write_hosts_file(tmp_path, [("127.0.0.1", ["loader", "client", "writer"])]))
    client = Client(Host(hosts_file, "127.0.0.1", tmp_path, tmp_path), 1, 1, uses_views=True)
    with client.generator, pytest.raises(RuntimeError, match="a request has no record"):
        client.run_request(Arrival(0, request=None), time.monotonic())


def test_failed_load_is_repeated_on_the_next_coordinator(cluster, tmp_path, monkeypatch):
    monkeypatch.setattr(os, "environ", cluster.get_environment())
    (tmp_path / "rows.csv").write_text("id\n1\n2\n")
    with socket.socket() as closed_port:
        closed_port.bind(("127.0.0.1", 0))
        endpoints = [f"127.0.0.1:{closed_port.getsockname()[1]}", cluster.endpoint]
        result = run_splitplan("load", "retried", tmp_path / "rows.csv", "--create", endpoints=endpoints)
    assert (result["row_count"], result["attempt_count"]) == (2, 2)


def test_load_whose_file_is_generated_differently_is_applied_once(cluster, tmp_path, monkeypatch):
    monkeypatch.setattr(os, "environ", cluster.get_environment())
    texts = iter(["id\n1\n2\n", "id\n2\n1\n"])

    def generate_files():
        (tmp_path / "rows.csv").write_text(next(texts))
        return [tmp_path / "rows.csv"]

    load = TableLoad("regenerated", generate_files, TableLayout())
    assert [run_load(load)["row_count"] for _ in range(2)] == [2, 0]
    assert run_splitplan("table", "describe", "regenerated")["row_count"] == 2


def test_clients_avoid_the_coordinators_of_loaders(tmp_path):
    hosts = [("front", ["coordinator"]), ("loader", ["loader", "coordinator"]), ("laptop", ["client", "writer"])]
    hosts_file = HostsFile(write_hosts_file(tmp_path, hosts))
    assert hosts_file.list_client_endpoints() == ["front:7410"]
    assert hosts_file.list_loader_endpoints("loader") == ["loader:7410", "front:7410"]
    assert hosts_file.create_cluster_file()["hosts"][1:] == [{"name": "loader", "roles": ["coordinator"]}]


@pytest.mark.parametrize(
    ("hosts", "message"),
    [
        ([("a", ["client", "loader"])], "exactly one writer"),
        ([("a", ["wroker"])], "wroker"),
        ([("a", []), ("a", [])], "twice"),
    ],
)
def test_invalid_hosts_file_is_refused(tmp_path, hosts, message):
    with pytest.raises(ValueError, match=message):
        HostsFile(write_hosts_file(tmp_path, hosts))


class StalledGenerator:
    """Answers at once, but withholds the first request until `later_count` requests have followed `end_time`."""

    def __init__(self, end_time, later_count):
        self.sent = []
        self._end_time, self._later_count = end_time, later_count
        self._ready = []

    def send_request(self, arrival, start_time):
        self.sent.append(Response(arrival, start_time))
        self._ready += self.sent[1:][-1:]
        if start_time >= self._end_time:
            self._later_count -= 1
            self._ready += self.sent[:1] * (self._later_count == 0)

    def poll_response(self, timeout_seconds):
        time.sleep(0.001)
        return self._ready.pop(0) if self._ready else None


@pytest.mark.parametrize("load", [Load(concurrency=3), Load(arrival_rate=300)])
def test_load_continues_until_the_requests_of_the_window_have_ended(load):
    now = time.monotonic()
    times = WindowTimes(now, now + 0.1, now + 1)
    generator, responses, ended_at_barrier = StalledGenerator(times.end, later_count=20), [], []
    runner = WindowRunner(generator, times, responses.append)
    arrivals = (Arrival(index, None) for index in itertools.count())
    runner.run_load(load, arrivals, random.Random(1), lambda: ended_at_barrier.extend(responses))
    assert all(response in ended_at_barrier for response in generator.sent if response.start_time < times.end)
    assert sum(response.start_time >= times.end for response in generator.sent) >= 20
    if load.arrival_rate:
        gap_generator = random.Random(1)
        gaps = (gap_generator.expovariate(load.arrival_rate) for _ in generator.sent)
        expected_times = list(itertools.accumulate(gaps, initial=now))[1:]
        assert [response.start_time for response in generator.sent] == expected_times


def test_rendezvous_exchanges_values_and_reports_a_lost_host():
    address = f"127.{random.randrange(1, 255)}.{random.randrange(256)}.1"

    def run_host(index):
        with Rendezvous(address, 7450, host_count=3, is_leader=index == 0) as rendezvous:
            values = rendezvous.gather_values(index)
            if index < 2:
                with pytest.raises(ConnectionError):
                    rendezvous.gather_values()
        return values

    with ThreadPoolExecutor(3) as executor:
        assert [(values[0], sorted(values)) for values in executor.map(run_host, range(3))] == [(0, [0, 1, 2])] * 3


def create_summary(end_times_by_query):
    records = [
        {"query": name, "class": "short", "start_time": end_time - 1, "end_time": end_time}
        for name, end_times in end_times_by_query.items()
        for end_time in end_times
    ]
    return WindowSummary({"begin_time": 0, "end_time": 30, "weights": {"q01": 9, "q09": 1}}, records)


def test_window_is_invalid_if_throughput_drifts_or_a_query_is_deferred():
    steady_times = [index / 3 for index in range(90)]
    assert create_summary({"q01": steady_times, "q09": range(1, 30, 3)}).list_violations() == []
    assert create_summary({"q01": steady_times, "q09": range(31, 60, 3)}).list_violations() == ["q09"]
    assert create_summary(
        {"q01": [time**2 / 30 for time in steady_times], "q09": range(1, 30, 3)}
    ).list_violations() == ["thirds"]


def test_timeline_counts_answers_by_their_end_and_latencies_by_their_arrival():
    request = {"class": "short", "start_time": 10}
    records = [request | {"end_time": 40}, request | {"end_time": 50, "error": "OVERLOADED"}]
    summary = WindowSummary({"start_time": 0, "begin_time": 30, "end_time": 60}, records)
    first, second = summarize_timeline(summary, [{"time": 45, "coverage": {"totals": 0.5}}]).values()
    assert (first["Queries per second"], first["Short p50, p99, s"], first["Failed"]) == (0, (30, math.inf), 1)
    assert (second["Queries per second"], second["Coverage of each view, %"]) == (1 / 30, (50,))


def test_failed_request_counts_as_a_miss():
    answer = {"class": "dashboard", "start_time": 0, "end_time": 0.1}
    assert meets_p99_limits([answer] * 99 + [answer | {"error": "OVERLOADED"}])
    assert not meets_p99_limits([answer] * 98 + [answer | {"error": "OVERLOADED"}] * 2)


@pytest.mark.parametrize("capacity", [0, 1.5, 10, 33, 150])
def test_capacity_search_ends_close_below_the_capacity(capacity):
    assert capacity / 1.25 <= search_capacity(functools.partial(float.__ge__, float(capacity)), 10.0) <= capacity


def test_usage_is_divided_by_role_and_omits_a_restart(tmp_path):
    hosts = [("busy", ["worker"]), ("idle", ["worker"]), ("laptop", ["client", "loader", "writer"])]
    zero_counters = ["disk_write_mb", "disk_busy_seconds", "sent_mb", "received_mb", "free_disk_gb", "load_average"]
    zero_counters += [f"{state}_seconds" for state in CPU_STATES]
    zero_counters += ["system_ms", "disk_read_kb", "disk_write_kb", "resident_mib", "thread_count"]
    for name, roles in hosts:
        with create_compressed_file(tmp_path / f"{name}.samples.jsonl.gz") as write_record:
            for second in range(0, 40, 5):
                sample = dict.fromkeys(zero_counters, 0) | {
                    "host": name,
                    "machine_id": name,
                    "core_count": 1,
                    "time": second,
                }
                sample |= {"user_seconds" if name == "busy" else "idle_seconds": second, "disk_read_mb": 3 * second}
                process = sample | {"user_ms": 800 * (second % 20) * (name == "busy")}
                write_record(sample | {"processes": {"worker": process} if "worker" in roles else {}})
    usage = HostUsage(HostsFile(write_hosts_file(tmp_path, hosts)), tmp_path)
    rows = usage.summarize_interval(7, 28)
    assert list(rows) == ["Hosts: worker", "Hosts: client, loader, writer", "Processes: worker"]
    assert rows["Hosts: worker"]["User, kernel, I/O wait, stolen, idle, %"] == (50, 0, 0, 0, 50)
    assert rows["Hosts: worker"]["Disk read, written, MB/s"] == (3, 0)
    assert rows["Processes: worker"]["Cores: least, most"] == (0, 0.8)
    assert usage.count_worker_cores() == 2


def test_second_run_in_a_directory_is_refused(tmp_path):
    lock_directory(tmp_path)
    result = run_benchmark("local", "--slice", SLICE, "--directory", tmp_path)
    assert result.returncode == 1
    assert "another run uses" in result.stderr


def test_unfinished_record_file_is_readable(tmp_path):
    with create_compressed_file(tmp_path / "open.jsonl.gz") as write_record:
        write_record({"index": 1})
        assert read_records(tmp_path, "open.*") == [{"index": 1}]
