"""The fast paths that the differential fuzzers must reach, by the names that the servers pass to CountFastPathUse."""

import re
from collections import Counter

from harness.metrics import fetch_metrics

# Those of fuzzer.runner, sorted.
QUERY_FAST_PATH_NAMES = [
    "bound_prefix_joins",
    "chain_stages",
    "counted_aggregates",
    "dense_aggregation",
    "dimension_arrays",
    "factor_disjunctions",
    "filter_shared_ctes",
    "join_nearest_rows",
    "lookup_joins",
    "memory_sort",
    "overlap_head_read",
    "parse_text_keys",
    "quantile_digests",
    "radix_joins",
    "random_key_samples",
    "replica_groups",
    "row_group_constants",
    "run_kernels",
    "scan_cache",
    "scan_samples",
    "scatter_kernels",
    "shared_bitmaps",
    "shared_groups",
    "summary_arrays",
    "top_n_threshold",
    "tuple_batches",
]
# Those of fuzzer.views, sorted.
VIEW_FAST_PATH_NAMES = [
    "key_indexes",
    "view_coalesce",
    "view_counts_without_nulls",
    "view_date_bounds",
    "view_local_periods",
    "view_part_corrections",
    "view_time_buckets",
]
OUTCOME_PREFIX = "fast path "


def count_fast_path_uses(cluster):
    """Returns the uses by all coordinators and workers, as outcomes of a fuzzer."""
    outcomes = Counter()
    for process in cluster.processes:
        if process["role"] in ("coordinator", "worker"):
            log_path = cluster.data_directory / "logs" / f"{process['name']}.log"
            assert not cluster.has_process_exited(process["name"]), log_path.read_text()[-4000:]
            for sample, value in fetch_metrics(process["metrics_address"]).items():
                if match := re.fullmatch(r'splitplan_fast_path_uses_total\{name="(.*)"\}', sample):
                    outcomes[OUTCOME_PREFIX + match[1]] += int(value)
    return outcomes


def list_unreached_fast_paths(names, outcomes):
    return [name for name in names if not outcomes[OUTCOME_PREFIX + name]]
