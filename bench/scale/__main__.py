"""The dense benchmark, as steps that each host runs for its own roles. `local` runs all of them on this machine.

A step does nothing on a host that lacks its roles. See docs/benchmarks-dense.md.
"""

import argparse
import os
import sys
import time
from pathlib import Path

from bench.dense.dataset import MIN_PLAN_DAY_COUNT
from bench.scale import deployment
from bench.scale.check import AnswerChecker, generate_reference
from bench.scale.client import Client
from bench.scale.hosts import BENCHMARK_ROLES, CLUSTER_ROLES, Host, HostsFile
from bench.scale.load import list_loads, load_share
from bench.scale.local import run_locally
from bench.scale.phases import PHASES, run_phases
from bench.scale.records import STEPS_FILE_NAME, append_record
from bench.scale.report import Report
from bench.testbed import raise_on_sigterm
from harness.cluster import BINARY_PATH, BUILD_DIRECTORY

# Each step that a host runs, with its help and the roles that it applies to.
HOST_STEPS = {
    "start": ("starts the host's cluster processes and its monitor", CLUSTER_ROLES + BENCHMARK_ROLES),
    "load": ("generates and loads the host's share of the tables", ("loader",)),
    "prepare": ("generates the sessions' files and tokens, which `run` would otherwise do first", ("client",)),
    "run": ("runs phases, on all clients and the writer at once", ("client", "writer")),
    "clear-caches": ("restarts the host's worker with an empty disk", ("worker",)),
    "stop": ("stops the host's processes and copies their logs to the output", CLUSTER_ROLES + BENCHMARK_ROLES),
}
DEFAULT_PHASES = [name for name in PHASES if name not in ("fill-caches", "suggest-views", "result-cache")]


def create_traffic_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(add_help=False)
    add = parser.add_argument
    add("--session-count", type=int, default=400, help="sessions of all clients")
    add("--client-process-count", type=int, default=min(8, os.cpu_count() or 1), help="for one host's sessions")
    add("--concurrency", type=int, default=150, help="queries in flight at peak")
    add("--arrival-rate", type=float, default=40, help="per second, in the phase steady")
    add("--ramp-up", type=float, help="seconds of load before each window, in place of the phase's")
    add("--duration", type=float, help="seconds of each window, in place of the phase's")
    add("--timeout", type=float, help="seconds until a request fails, in place of 600, or 45 in the phase adhoc")
    add("--queries", default="", metavar="REGEX", help="a mix has only the queries whose names match")
    add("--no-views", action="store_true", help="the sessions ignore materialized views")
    add("--label", default="", help="added to the windows' ids")
    add("--commit-interval", type=float, default=10, help="seconds between the writer's commits")
    add("--half", choices=["tuning", "validation"], default="tuning", help="of the ad hoc templates")
    add("--first-adhoc-rate", type=float, default=10, help="per second, at which the search for the capacity starts")
    add("--adhoc-rates", type=float, nargs="+", default=[], help="per second; one window each, and no search")
    add("--checked-share", type=float, default=1, help="share of the ad hoc results that are recorded for the check")
    add("--sample-interval", type=int, help="freight batches after which every query records another whole result")
    add("--request-count", type=int, default=1000, help="in the phase costs")
    add("--scenario-count", type=int, default=240, help="cost of the five-minute queries")
    return parser


def add_phases_argument(parser: argparse.ArgumentParser) -> None:
    descriptions = " ".join(f"[{name}] {method.__doc__}" for name, method in PHASES.items())
    parser.add_argument(
        "--phases", nargs="*", choices=PHASES, default=DEFAULT_PHASES, metavar="PHASE", help=descriptions
    )


def add_local_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("--slice", type=int, required=True, metavar="N", help="the slice 1/N of the dense data set")
    add("--seed", type=int, default=1, help="of the data and the traffic")
    add("--directory", type=Path, default=BUILD_DIRECTORY / "data" / "dense", help="keeps the cluster for later runs")
    add("--reload", action="store_true", help="first delete the kept cluster and its records")
    add("--workers", type=int, default=2, help="each has one thread")
    add("--coordinators", type=int, default=1)
    add("--clients", type=int, default=1, help="hosts that load the tables and run the sessions")
    add("--cache-factor", type=float, default=1, help="memory cache per row, relative to 60 TB's")
    add("--disk-cache-gb", type=float, default=0, help="per worker; 0 selects the product's default")
    add("--settings", type=Path, help="JSON with further fields of NodeConfig")
    add("--plan-day-count", type=int, default=MIN_PLAN_DAY_COUNT, help="days in q08's file; 540 give 2 GB")
    add("--full-rate", action="store_true", help="each commit has the rows of all routes")
    add("--arrival-order", action="store_true", help="load segments that each span all routes")
    add("--skip-check", action="store_true", help="do not check the answers")
    add_phases_argument(parser)


def create_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(prog="python -m bench.scale", description=__doc__)
    subparsers = parser.add_subparsers(dest="step", required=True)

    def add_step(name: str, description: str, has_traffic: bool = False) -> argparse.ArgumentParser:
        step = subparsers.add_parser(
            name,
            help=description,
            description=description,
            parents=[create_traffic_parser()] * has_traffic,
            formatter_class=argparse.ArgumentDefaultsHelpFormatter,
            allow_abbrev=False,
        )
        step.add_argument("--installation", type=Path, default=BUILD_DIRECTORY, help="a build or package directory")
        if name != "local":
            step.add_argument("--hosts", type=Path, required=True, help="the hosts file")
        return step

    add_local_arguments(add_step("local", "runs all steps on this machine", has_traffic=True))
    add_step("configure", "writes the directory `deployment` beside the hosts file; copy both to every host")
    steps = {name: add_step(name, text, name in ("prepare", "run")) for name, (text, _) in HOST_STEPS.items()}
    for step in steps.values():
        step.add_argument("--host", required=True, help="this host's name in the hosts file")
        step.add_argument("--data-directory", type=Path, required=True, help="holds this host's data and files")
        step.add_argument("--output-directory", type=Path, required=True, help="receives this host's records")
    steps["start"].add_argument(
        "--sample-interval", type=float, default=5, help="seconds between the monitor's samples"
    )
    steps["start"].add_argument("--evict-page-cache", action="store_true", help="for a worker with surplus memory")
    steps["load"].add_argument("--load-row-count", type=int, default=64_000_000, help="most rows of one load")
    steps["load"].add_argument("--load-concurrency", type=int, default=2, help="loads at a time on this host")
    steps["load"].add_argument("--arrival-order", action="store_true", help="load segments that each span all routes")
    steps["load"].add_argument("--memory-limit", help="passed to `splitplan load`")
    add_phases_argument(steps["run"])
    for name, text in (("check", "checks the recorded answers"), ("report", "prints the figures as Markdown")):
        steps[name] = add_step(name, text)
        steps[name].add_argument("record_directory", type=Path, help="holds the output directories of all hosts")
        steps[name].add_argument(
            "--data-directory", type=Path, default=BUILD_DIRECTORY / "data", help="for generated files"
        )
        steps[name].add_argument("--first-window", type=int, default=0, help="omit the windows with lower numbers")
    add_step("generate-reference", "generates the data that `check` would otherwise generate first").add_argument(
        "--data-directory", type=Path, default=BUILD_DIRECTORY / "data", help="must equal that of `check`"
    )
    steps["check"].add_argument("--max-generated-rows", type=float, default=2e10, help="budget of the ad hoc check")
    return parser


def run_host_step(hosts_file: HostsFile, options: argparse.Namespace) -> None:
    if options.host not in hosts_file.roles:
        raise ValueError(f"--host={options.host} is not in {options.hosts}")
    host = Host(hosts_file, options.host, options.data_directory.resolve(), options.output_directory.resolve())
    if not host.has_role(*HOST_STEPS[options.step][1]):
        return
    temporary_directory = host.data_directory / "tmp"
    for directory in (temporary_directory, host.output_directory):
        directory.mkdir(parents=True, exist_ok=True)
    os.environ.update(hosts_file.read_environment(), XDG_CACHE_HOME=str(host.data_directory / "cache"))
    start_time = time.time()
    match options.step:
        case "start":
            deployment.start_host(host, options.sample_interval, options.evict_page_cache)
        case "load":
            arguments = [f"--temp-dir={temporary_directory}"]
            arguments += [f"--memory-limit={options.memory_limit}"] * bool(options.memory_limit)
            loads = list_loads(host.create_dataset(), options.load_row_count, options.arrival_order)
            load_share(host, loads, options.load_concurrency, *arguments)
        case "prepare":
            Client(host, options.session_count, options.client_process_count, not options.no_views)
        case "run":
            run_phases(host, options)
        case "clear-caches":
            deployment.clear_caches(host)
        case "stop":
            deployment.stop_host(host)
    if options.step in ("start", "clear-caches"):
        record = {"step": options.step, "host": host.name, "start_time": start_time, "end_time": time.time()}
        append_record(host.output_directory / STEPS_FILE_NAME, record)
    if options.step in ("load", "run"):
        print(f"{host.name} finished the step {options.step} in {time.time() - start_time:.0f} s", flush=True)


def list_traffic_arguments(options: argparse.Namespace) -> list[str]:
    """Returns the arguments with which create_traffic_parser's options get the values that `options` has."""
    arguments = []
    for name, default in vars(create_traffic_parser().parse_args([])).items():
        if (value := vars(options)[name]) != default:
            values = [] if value is True else value if isinstance(value, list) else [value]
            arguments += [f"--{name.replace('_', '-')}", *map(str, values)]
    return arguments


def main() -> None:
    parser = create_parser()
    options = parser.parse_args()
    if options.installation.resolve() != BUILD_DIRECTORY.resolve():
        # The harness reads this variable when it is imported. Child processes inherit it.
        os.environ["SPLITPLAN_BUILD_DIRECTORY"] = str(options.installation.resolve())
        os.execv(sys.executable, sys.orig_argv)
    if options.step not in ("check", "report", "generate-reference") and not BINARY_PATH.exists():
        parser.error(f"--installation={options.installation} has no bin/splitplan")
    raise_on_sigterm()
    os.environ["AWS_EC2_METADATA_DISABLED"] = "true"
    if options.step == "local":
        return run_locally(options, list_traffic_arguments(options))
    hosts_file = HostsFile(options.hosts)
    match options.step:
        case "configure":
            deployment.configure_cluster(hosts_file)
        case "check":
            directories = (options.record_directory, options.data_directory)
            AnswerChecker(
                hosts_file.dataset, *directories, options.first_window, int(options.max_generated_rows)
            ).run_checks()
        case "generate-reference":
            generate_reference(hosts_file.dataset.create_dataset(options.data_directory))
        case "report":
            Report(hosts_file, options.record_directory, options.data_directory, options.first_window).print_report()
        case _:
            run_host_step(hosts_file, options)


if __name__ == "__main__":
    main()
