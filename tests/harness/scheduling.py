"""A pytest plugin that starts the longest modules first, distributes them to processes, and prints their durations."""

import json
import time
from collections import Counter
from pathlib import Path

import pytest
from xdist.scheduler import LoadGroupScheduling

DURATIONS_PATH = Path(__file__).parents[1] / "durations.json"
UNRECORDED_MODULE_SECONDS = 90
# A longer module is divided among processes, unless its tests share a fixture.
MAX_UNDIVIDED_SECONDS = 120
SUMMARY_MODULE_COUNT = 20


def read_durations():
    return json.loads(DURATIONS_PATH.read_text())


def get_module_path(node_id):
    return node_id.partition("::")[0]


def format_time(seconds):
    return f"{int(seconds) // 60:2}:{int(seconds) % 60:02}"


def has_module_fixture(item):
    """Ignores the autouse fixtures of tests/conftest.py, which every test has."""
    return any(
        definitions[-1].scope == "module" and name not in ("delete_data_of_passed_module", "isolate_user_environment")
        for name, definitions in item._fixtureinfo.name2fixturedefs.items()
    )


class CrashTolerantScheduling(LoadGroupScheduling):
    """After a process dies, pytest-xdist 3 queues its finished groups and its fatal test again. A process that then
    receives a finished group waits forever for a test."""

    def remove_node(self, node):
        groups = self.assigned_work[node]
        pending_tests = [
            (name, node_id) for name, tests in groups.items() for node_id, is_done in tests.items() if not is_done
        ]
        self.assigned_work[node] = {}
        super().remove_node(node)
        for name, node_id in pending_tests[1:]:
            self.workqueue.setdefault(name, {})[node_id] = False
        return pending_tests[0][1] if pending_tests else None


class DurationReporter:
    """Runs in the process that prints the results."""

    def __init__(self, config):
        self.config = config
        self.start_time = time.monotonic()
        self.recorded_seconds = read_durations()
        self.remaining_test_counts = Counter()
        self.module_seconds = Counter()
        self.start_offsets, self.end_offsets = {}, {}
        self.running_tests = {}

    def write_line(self, line):
        self.config.pluginmanager.get_plugin("terminalreporter").write_line(line)

    def describe_module(self, path):
        interval = f"{format_time(self.start_offsets[path])} to {format_time(self.end_offsets[path])}"
        recorded_seconds = self.recorded_seconds.get(path, "-")
        return f"{interval} {self.module_seconds[path]:5.0f} s, recorded {recorded_seconds:>3}: {path}"

    def pytest_xdist_node_collection_finished(self, ids):
        self.remaining_test_counts = self.remaining_test_counts or Counter(map(get_module_path, ids))

    def pytest_collection_finish(self, session):
        self.remaining_test_counts = Counter(get_module_path(item.nodeid) for item in session.items)

    def pytest_runtest_logstart(self, nodeid):
        self.running_tests[nodeid] = time.monotonic() - self.start_time
        self.start_offsets.setdefault(get_module_path(nodeid), self.running_tests[nodeid])

    def pytest_runtest_logreport(self, report):
        self.module_seconds[get_module_path(report.nodeid)] += report.duration
        if report.failed:
            self.running_tests.pop(report.nodeid, None)  # A test whose process has died never finishes.
            if self.config.option.print_modules:
                self.write_line(f"FAILED {report.nodeid}")

    @pytest.hookimpl(wrapper=True)
    def pytest_report_teststatus(self):
        """Omits the letter of each test between the lines of the modules."""
        category, letter, word = yield
        return category, "" if self.config.option.print_modules else letter, word

    def pytest_runtest_logfinish(self, nodeid):
        path = get_module_path(nodeid)
        self.running_tests.pop(nodeid, None)
        self.remaining_test_counts[path] -= 1
        if self.remaining_test_counts[path] == 0:
            self.end_offsets[path] = time.monotonic() - self.start_time
            if self.config.option.print_modules:
                self.write_line(self.describe_module(path))

    def pytest_terminal_summary(self, terminalreporter):
        if self.config.option.print_modules:
            terminalreporter.section(f"longest modules, of {self.module_seconds.total():.0f} s in all")
            for path in sorted(self.end_offsets, key=self.module_seconds.get, reverse=True)[:SUMMARY_MODULE_COUNT]:
                self.write_line(self.describe_module(path))
        for node_id, offset in self.running_tests.items():
            self.write_line(f"UNFINISHED since {format_time(offset)}: {node_id}")

    def pytest_sessionfinish(self):
        if self.config.option.record_durations:
            durations = self.recorded_seconds | {path: round(self.module_seconds[path]) for path in self.end_offsets}
            durations = {path: seconds for path, seconds in durations.items() if (self.config.rootpath / path).exists()}
            DURATIONS_PATH.write_text(json.dumps(durations, indent=0, sort_keys=True) + "\n")


def pytest_addoption(parser):
    parser.addoption("--print-modules", action="store_true", help="print each module's start, end and duration")
    parser.addoption("--record-durations", action="store_true", help="update tests/durations.json")


def pytest_configure(config):
    if not hasattr(config, "workerinput"):
        config.pluginmanager.register(DurationReporter(config))


def pytest_xdist_make_scheduler(config, log):
    return CrashTolerantScheduling(config, log) if config.getvalue("dist") == "loadgroup" else None


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(items):
    """Tests in one xdist_group run in one process, so that they share their module's cluster."""
    durations = read_durations()

    def get_module_seconds(item):
        return durations.get(get_module_path(item.nodeid), UNRECORDED_MODULE_SECONDS)

    items.sort(key=get_module_seconds, reverse=True)
    for item in items:
        is_divided = get_module_seconds(item) > MAX_UNDIVIDED_SECONDS or item.get_closest_marker("parallel")
        if not is_divided or has_module_fixture(item):
            store_name = item.callspec.params["store_name"] if "store_name" in item.fixturenames else ""
            item.add_marker(pytest.mark.xdist_group(f"{item.path.parent.name}.{item.path.stem}{store_name}"))
