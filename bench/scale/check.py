"""Checks recorded answers on the snapshots that they report: all by their totals, and the kept ones whole."""

import bisect
import itertools
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from operator import itemgetter
from pathlib import Path

from bench.adhoc.reference import AdhocReference
from bench.adhoc.workload import AdhocRequest, read_queries
from bench.five_minute_queries import list_five_minute_queries
from bench.freight.workload import Request, list_queries
from bench.scale.dataset import ScaleDataset
from bench.scale.hosts import DatasetOptions
from bench.scale.phases import SAMPLED_ANALYST
from bench.scale.records import (
    CHECKS_FILE_NAME,
    COMMITS_FILE_NAME,
    REQUESTS_FILE_SUFFIX,
    WINDOWS_FILE_NAME,
    Record,
    append_record,
    read_records,
)
from bench.scale.reference import PlanReference
from bench.scale.session import decode_result
from bench.scale.totals import ExpectedTotals
from harness.results import assert_results_equal, compute_download_bound

MAX_CLOCK_SKEW_SECONDS = 0.1
ADHOC_CONCURRENCY = 4


def generate_reference(dataset: ScaleDataset) -> None:
    """Stores the reference data of the loaded tables in the directory of `dataset`. Needs no records."""
    ExpectedTotals(dataset)
    PlanReference(dataset, SAMPLED_ANALYST, dataset.row_count)


class AnswerChecker:
    """Each check raises AssertionError for the first wrong answer, or returns the number of answers by query.

    The ad hoc check generates at most `max_generated_row_count` rows, and omits the answers that would need more.
    """

    def __init__(
        self,
        options: DatasetOptions,
        record_directory: Path,
        data_directory: Path,
        first_window: int,
        max_generated_row_count: int,
    ) -> None:
        self._options = options
        self._dataset = options.create_dataset(data_directory)
        self._record_directory = record_directory
        self._data_directory = data_directory
        self._max_generated_row_count = max_generated_row_count
        self._commits = read_records(record_directory, COMMITS_FILE_NAME)
        self._windows = read_records(record_directory, WINDOWS_FILE_NAME)[first_window:]
        answers = [
            record | {"window": window}
            for window in self._windows
            for record in read_records(record_directory, f"{window['id']}{REQUESTS_FILE_SUFFIX}")
            if "error" not in record
        ]
        self._answers = sorted(answers, key=lambda answer: answer["snapshot_id"])

    def run_checks(self) -> None:
        """Records the counts for the report."""
        (self._record_directory / CHECKS_FILE_NAME).unlink(missing_ok=True)
        record: Record = {"window_ids": [window["id"] for window in self._windows]}
        for check in (self.check_freshness, self.check_totals, self.check_results, self.check_adhoc_results):
            counts = dict(sorted(check().items()))
            print(f"{check.__name__}: {sum(counts.values())} answers of {len(counts)} queries are correct", flush=True)
            record[check.__name__] = sum(counts.values())
        record["adhoc_answer_count"] = sum("seed" in answer for answer in self._answers)
        append_record(self._record_directory / CHECKS_FILE_NAME, record)

    def check_freshness(self) -> Counter[str]:
        for answer in self._answers:
            latest_time = answer["start_time"] - MAX_CLOCK_SKEW_SECONDS
            commit_count = bisect.bisect(self._commits, latest_time, key=lambda commit: commit["end_time"])
            assert self._count_batches(answer) >= commit_count, f"{answer} omits one of {commit_count} commits"
        return Counter(answer["query"] for answer in self._answers)

    def check_totals(self) -> Counter[str]:
        answers = [answer for answer in self._answers if "totals" in answer]
        if not answers:
            return Counter()
        queries = {query.name: query for query in list_queries()}
        expected_totals = ExpectedTotals(self._dataset)
        for answer in answers:
            expected_totals.extend_shipments(self._get_row_count(answer))
            request = Request(queries[answer["query"]], Path(), Path(), answer["date_shift_days"])
            expected = expected_totals.compute_totals(request, answer["analyst"])
            assert {index: total for index, total in answer["totals"] if total} == expected, f"{answer}, {expected=}"
        return Counter(answer["query"] for answer in answers)

    def check_results(self) -> Counter[str]:
        answers = [answer for answer in self._answers if "result" in answer and "date_shift_days" in answer]
        if not answers:
            return Counter()
        dataset = self._dataset
        reference = PlanReference(dataset, SAMPLED_ANALYST, dataset.get_row_count(len(self._commits)))
        plan_paths = (dataset.generate_route_plan(SAMPLED_ANALYST), dataset.generate_daily_plan())
        for answer in answers:
            result = decode_result(answer.pop("result"))
            assert answer["bytes_downloaded"] <= compute_download_bound(result), answer
            result.rows = [row for row in result.rows if row[0] != "unplanned"]
            five_minute_queries = list_five_minute_queries(answer["window"].get("scenario_count", 0))
            queries = list_queries() + [item.reference_query for item in five_minute_queries]
            query = next(query for query in queries if query.name == answer["query"])
            request = Request(query, *plan_paths, answer["date_shift_days"])
            assert_results_equal(result, reference.compute_result(request, self._get_row_count(answer)))
        return Counter(answer["query"] for answer in answers)

    def check_adhoc_results(self) -> Counter[str]:
        """Takes the templates in turn, each with its cheapest answer first, so that the budget reaches most of them."""
        answers_by_query = defaultdict(list)
        for answer in self._answers:
            if "result" in answer and "seed" in answer:
                answers_by_query[answer["query"]].append(answer)
        if not answers_by_query:
            return Counter()
        dataset = self._options.create_adhoc_dataset(self._data_directory, "tuning")
        queries = {query.name: query for half in ("tuning", "validation") for query in read_queries(half)}
        reference = AdhocReference(dataset, dataset.get_row_count(len(self._commits)))

        def check_answer(answer: Record, request: AdhocRequest) -> str:
            expected = reference.compute_result(request, self._get_row_count(answer))
            try:
                assert_results_equal(decode_result(answer.pop("result")), expected)
            except AssertionError as error:
                raise AssertionError(f"{error}\n{answer}\n{request.render_sql()}") from None
            return request.query.name

        def create_check(answer: Record) -> tuple[int, Record, AdhocRequest]:
            request = dataset.create_request(queries[answer["query"]], answer["analyst"], answer["seed"])
            return reference.count_generated_rows(request, self._get_row_count(answer)), answer, request

        remaining_row_count, futures = self._max_generated_row_count, []
        with ThreadPoolExecutor(ADHOC_CONCURRENCY) as executor:
            checks = [
                sorted(executor.map(create_check, answers), key=itemgetter(0)) for answers in answers_by_query.values()
            ]
            for round_checks in itertools.zip_longest(*checks):
                for row_count, answer, request in sorted(filter(None, round_checks), key=itemgetter(0)):
                    if row_count <= remaining_row_count:
                        remaining_row_count -= row_count
                        futures.append(executor.submit(check_answer, answer, request))
            return Counter(future.result() for future in futures)

    def _count_batches(self, answer: Record) -> int:
        return bisect.bisect(self._commits, answer["snapshot_id"], key=lambda commit: commit["snapshot_id"])

    def _get_row_count(self, answer: Record) -> int:
        return self._dataset.get_row_count(self._count_batches(answer))
