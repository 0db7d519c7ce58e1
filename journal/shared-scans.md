# Concurrent long scans: independent or shared

**Problem.** Long scans that exceed the memory cache each read the same columns from disk.

A scan decodes only the rows that match its own keys, about 4%, so scans have almost no decoding in common. They can
share loads. Independent scans already do if they request a column at the same moment. In the shared design, a task
moves the row groups that another scan is loading to the front of its remaining ones.

```sh
git checkout 824e0f1 && git apply bench/experiments/shared_scans.patch && make build
python -m bench.experiments.shared_scans --worker-threads 2 --repeat-count 3
```

12 sessions run q07 with different plans over 100 million rows, on 2 workers of 2 threads. The designs alternated, on a
machine with a load average above 100. Results were equal. Cells are per query, for three runs.

| Memory cache | Design | Worker CPU, ms | Read, MB |
|---|---|---|---|
| Holds the scan | Independent | 79, 101, 78 | 0 |
| | Shared | 144, 104, 82 | 0 |
| A quarter of the scan | Independent | 632, 448, 591 | 369, 283, 330 |
| | Shared | 575, 461, 538 | 347, 369, 382 |

**Choice: independent.** Sharing read no less. A scan alone would read about 600 MB, so independent scans already share
almost half of their loads, probably because they visit row groups in the same order and the leader waits for the disk.
Reordering would also make a task's row order depend on timing, which prevents resuming an unordered result.
