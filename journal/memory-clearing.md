# Clearing reused memory

**Problem.** A failed `TRY_CAST` between `UNION` types returned uninitialized memory, which held another user's upload.
Any other operator that reads a buffer before writing it would leak in the same way.

| Memory that is reused | Cleared by |
|---|---|
| `malloc`, `realloc`, aligned allocations and `operator new`, in every library | Replacing those symbols in the server program |
| DuckDB's bundled jemalloc: buffer manager blocks, string heaps, arenas | Replacing `Allocator::DefaultAllocate`. `DBConfig::allocator` would miss the global allocator |
| The Parquet page pool and the huge-page pool | The pools, when they reuse a buffer |
| A task thread's stack | Overwriting 128 KiB and releasing the deeper pages before each task |
| An evicted buffer manager block | Nothing: an instance runs one task at a time, and its blocks end with the task |
| Spill files | Nothing: each is a new file of one task or one buffer |
| Thread-local state | Nothing: one bitmap is all zeros between calls, and operators cannot reach the zstd contexts |

## Options

Worker CPU ms from `python -m bench.worker_builds --row-count 10000000 --worker-threads 2`: median and range of three
alternating rounds, each the best of five runs. The machine was shared, so most differences are within the noise.

| Query | No clearing | Clear on allocation | Clear on free |
|---|---|---|---|
| q01 | 7.2 (6.5 to 7.4) | 6.4 (4.9 to 7.1) | 8.1 (5.2 to 9.3) |
| q02 | 9.9 (9.6 to 11.4) | 9.5 (8.8 to 10.8) | 13.4 (9.1 to 14.6) |
| q03 | 5.1 (3.7 to 5.4) | 3.4 (3.4 to 3.6) | 4.6 (3.2 to 7.1) |
| q04 | 5.8 (3.8 to 6.1) | 4.6 (3.4 to 8.3) | 5.1 (4.4 to 7.9) |
| q05 | 8.3 (5.4 to 9.3) | 6.2 (4.4 to 12.0) | 6.9 (6.0 to 9.0) |
| q06 | 8.4 (7.6 to 9.5) | 7.5 (6.7 to 20.2) | 9.4 (8.6 to 16.2) |
| q07 | 18.2 (16.6 to 22.1) | 16.7 (15.0 to 31.7) | 17.1 (16.9 to 23.5) |
| q08 | 191.8 (180.8 to 223.4) | 179.8 (179.0 to 198.8) | 230.6 (205.9 to 240.6) |
| q09 | 19.6 (18.1 to 27.6) | 20.1 (17.0 to 49.2) | 21.7 (18.7 to 23.6) |
| q10 | 55.8 (55.8 to 73.8) | 58.3 (51.1 to 60.4) | 61.0 (59.5 to 61.5) |
| join | 500.3 (486.1 to 515.4) | 545.0 (420.2 to 547.2) | 531.5 (432.7 to 539.0) |
| aggregate | 471.1 (413.4 to 491.8) | 525.8 (445.1 to 630.4) | 533.3 (444.3 to 610.2) |
| sort | 571.6 (542.7 to 598.6) | 601.7 (530.5 to 696.2) | 601.1 (590.5 to 684.7) |
| strings | 94.5 (88.4 to 101.1) | 88.2 (82.6 to 95.1) | 114.1 (82.5 to 118.9) |

**Clearing on allocation** is the choice. The freight queries show no measurable cost, and the medians of the join, aggregate
and sort rise by 5 to 12%. Every uninitialized read returns zero, so an uninitialized string is empty.

**Clearing on free** was no cheaper. It also leaves the allocator's list pointers in a block, which a defective operator
could follow as a string. In that variant the two pools and the stack were cleared as in the first.

**Per-user arenas** were not built. gRPC allocates a message before its user is known, and retained free memory would
grow with the number of users.

None of these stops a read beyond a buffer into another user's *live* data. Only a process per user would.

## Poisoned allocations

`SPLITPLAN_ALLOCATION_FILL_BYTE=165` makes the servers fill allocations with that byte instead of zero.
With it, the 302 tests of `tests/sql` passed, and `python -m fuzzer.runner --first-seed 71000 --seed-count 6 --query-count 400`
found no mismatch in 4,527 compared results. Fresh huge pages and stacks stay zero in this mode, and the client is not covered.
