"""Checks recorded answers on the snapshots that they report: all by their totals, and the kept ones whole."""

import bisect
import pickle
from collections import Counter
from pathlib import Path

from bench.five_minute_queries import list_five_minute_queries
from bench.freight.workload import Request, list_queries
from bench.scale.client import SAMPLED_ANALYST
from bench.scale.dataset import ScaleDataset
from bench.scale.options import create_argument_parser, create_dataset
from bench.scale.records import Record, read_records
from bench.scale.reference import PlanReference
from bench.scale.totals import ExpectedTotals
from bench.scale.write import COMMITS_FILE_NAME
from harness.results import assert_results_equal, compute_download_bound

MAX_CLOCK_SKEW_SECONDS = 0.1


class AnswerChecker:
    """Each check raises AssertionError for the first wrong answer, or returns the number of answers by query."""

    def __init__(self, dataset: ScaleDataset, record_directory: Path, scenario_count: int) -> None:
        self._dataset = dataset
        self._directory = record_directory
        queries = list_queries() + [item.reference_query for item in list_five_minute_queries(scenario_count)]
        self._queries = {query.name: query for query in queries}
        self._commits = read_records(record_directory, COMMITS_FILE_NAME)
        answers = [record for record in read_records(record_directory, "*.requests.jsonl") if "error" not in record]
        self._answers = sorted(answers, key=lambda answer: answer["snapshot_id"])

    def run_checks(self) -> None:
        for check in (self.check_freshness, self.check_totals, self.check_results):
            counts = dict(sorted(check().items()))
            print(f"{check.__name__}: {sum(counts.values())} answers are correct: {counts}", flush=True)

    def check_freshness(self) -> Counter[str]:
        for answer in self._answers:
            latest_time = answer["start_time"] - MAX_CLOCK_SKEW_SECONDS
            commit_count = bisect.bisect(self._commits, latest_time, key=lambda commit: commit["end_time"])
            assert self._count_batches(answer) >= commit_count, f"{answer} omits one of {commit_count} commits"
        return Counter(answer["query"] for answer in self._answers)

    def check_totals(self) -> Counter[str]:
        answers = [answer for answer in self._answers if "totals" in answer]
        expected_totals = ExpectedTotals(self._dataset)
        for answer in answers:
            expected_totals.extend_shipments(self._dataset.get_row_count(self._count_batches(answer)))
            request = Request(self._queries[answer["query"]], Path(), Path(), answer["date_shift_days"])
            expected = expected_totals.compute_totals(request, answer["analyst"])
            assert {index: total for index, total in answer["totals"] if total} == expected, f"{answer}, {expected=}"
        return Counter(answer["query"] for answer in answers)

    def check_results(self) -> Counter[str]:
        answers = [answer for answer in self._answers if "result_file" in answer]
        if not answers:
            return Counter()
        dataset = self._dataset
        reference = PlanReference(dataset, SAMPLED_ANALYST, dataset.get_row_count(len(self._commits)))
        plan_paths = (dataset.generate_route_plan(SAMPLED_ANALYST), dataset.generate_daily_plan())
        for answer in answers:
            result = pickle.loads(next(self._directory.rglob(answer["result_file"])).read_bytes())
            assert answer["bytes_downloaded"] <= compute_download_bound(result), answer
            result.rows = [row for row in result.rows if row[0] != "unplanned"]
            request = Request(self._queries[answer["query"]], *plan_paths, answer["date_shift_days"])
            row_count = dataset.get_row_count(self._count_batches(answer))
            assert_results_equal(result, reference.compute_result(request, row_count))
        return Counter(answer["query"] for answer in answers)

    def _count_batches(self, answer: Record) -> int:
        return bisect.bisect(self._commits, answer["snapshot_id"], key=lambda commit: commit["snapshot_id"])


def main() -> None:
    parser = create_argument_parser(__doc__)
    parser.add_argument("record_directory", type=Path, help="holds the output directories of all hosts")
    options = parser.parse_args()
    AnswerChecker(create_dataset(options), options.record_directory, options.scenario_count).run_checks()


if __name__ == "__main__":
    main()
