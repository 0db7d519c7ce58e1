# Flaky tests

## The failure

One CI run failed because the shuffle test saw `retry_count` 1 after it paused a worker, and expected more. The rows were
right. Alternating its kill and pause cases 12 times, while reading the worker's call counters, gave 15 to 38 retries in
23 runs and 0 in one. In that run the worker had served no `RunTasks` call: the previous case had just restarted it, and
the coordinator avoids a lost worker until a probe succeeds, which the reconnect backoff delays by up to 0.5 s. The scan
stage takes about as long. A worker that returns between the two stages gets only a partition task, which explains one
retry. The system was right, and the test did not force its premise.

| Option | Verdict |
|---|---|
| Wait until the worker gets tasks, then poll for the second stage | The fault must still arrive within the 1 s of that stage, and a 150 ms stall removes the worker again. |
| Hold the query by pausing the object store | Hedges of the blocked scan count as retries. |
| A fault point in `FetchBatches` | Deterministic, but weaker: no consumer has read the lost output, so mixing two attempts goes unnoticed. |
| A fault point at the end of a partition task that read the worker's own output | Chosen. Reaching it proves the premise, and the other consumers can already have committed. |

With the restart of a nondeterministic stage's consumers disabled, the new test failed in 4 of 4 runs, with counts such
as 3,000,145 for 3,000,000 rows.

## The same class elsewhere

| Assumption | Replacement |
|---|---|
| A polling thread drops a connection before a 12 MB upload ends | The proxy drops it at a byte count. |
| The only listed query is the test's own | The test first waits until every coordinator is idle. |
| A coordinator lists the queries of a peer that just restarted | The test waits for the row. |
| A query reaches a killed worker before it restarts | The restart waits for a retry. |
| A released port stays free | The port stays bound, without listening. |
| A scan runs once | One cached copy is allowed per hedge. |

## Flaky tests that were right

`CREATE TABLE AS` of a 960 MB download sometimes exceeded the test's 4 GiB cap on the client. Its resident memory was
3.1 GiB, against 1.2 GiB for the same table in plain DuckDB. We first suspected heap fragmentation, but glibc's arena and
mmap settings changed it by about 10%. A profile of page faults showed `ChunkVectorInfo`: DuckDB's ordered insert keeps 32 KiB
of version data for each vector that it receives in two parts, and one partial chunk at the end of a batch misaligns all
later ones. `ChunkCoalescer` now fills the chunks. For 40 million rows, resident memory fell from 1,178 to 678 MiB (one run).

The backpressure test failed once on a loaded machine. A client that had read one row then received 8 to 76 MiB of a
90 MiB result (8 runs): gRPC sizes its window by the bytes that arrive during a ping, and scheduling delays lengthen
pings. With a fixed window of 8 MiB it receives 9 to 13 MiB (4 runs, 45 MiB result). The window limits one download to
8 MiB per round trip, which is 1.7 Gbit/s at 40 ms.

## The test's own gRPC client hung at exit

`test_message_limit` timed out once on the 256 MiB message. We suspected the server's flow control. In a loop, 2 of 306 calls
hung, and both had already printed status 0: Node.js 26 was blocked in `process.exit()`. The script now ends with SIGKILL.

## Unit tests under injected stalls

`CatalogRestoreTest.EmptyCatalogNeitherServesNorCollects` failed once in CI under the thread sanitizer. Its fixture started
a second node before the first commit. When that commit took over 200 ms, the node's periodic task initialized the catalog
that the test expected to be empty.

To find the rest of this class, we preloaded a library that counts calls of `pthread_mutex_lock`, `clock_gettime`,
`sendmsg`, `recvmsg` and `pthread_create`. A first run of each test gave the counts. Each later run stalled at one to three
random call indexes, for 0.2 to 3 s: the calling thread slept, or the process or its etcd received SIGSTOP. Choosing by index
instead of by time also reaches tests that take 10 ms. We made 23,945 runs of single tests at a load average of 40 to 120,
252 of them under the thread sanitizer. Stalls caused 39 failures in 16 tests; the CI failure recurred within 580 runs. The
planner, ingest, file cache and scan result tests were not stalled.

| Cause | Failed runs | Change |
|---|---|---|
| A periodic task initializes the empty catalog (3 restore tests). | 16 | Test nodes run no background tasks, except in three tests of concurrent nodes. |
| A stall of 1 s causes a straggler hedge, which changes task counts and placement (3 tests). | 7 | These tests exhaust the hedge budget first. A new test checks the delay in virtual time. |
| A node makes one attempt to revoke its pin at shutdown, and it times out after 1.5 s (2 tests). | 6 | Test nodes set `retries_at_shutdown`. |
| The S3 client abandons a connection before its request, which consumes a scripted response (4 tests). | 4 | The server ignores connections without a request. |
| The probe of a crashed mock worker fails before its task call, which causes hedges. | 2 | Only the task calls fail. |
| A polling loop starts a second probe, which is direct. | 2 | The test starts one probe and waits. |
| Another process binds the port of a stopped mock worker. | 1 | The port stays reserved. |
| etcd applies a conditional write after its timeout, so the retry reports failure. | 1 | The test reads the horizon. `SwapHead` had the same ambiguity, which skipped the commit's prefetch; it now checks the history. |

After the changes, stalls caused no failure in 4,518 runs of the scheduler tests, in 1,767 of the storage, catalog and S3
tests, or in 751 of the two shutdown tests (6 of 476 before). Another 22 failures came from the experiment: in 19, a stopped
process was killed by SIGHUP when the launching shell exited, and in 3 the disk was full of etcd's preallocated logs.

Longer stalls can still fail tests, because they exceed the product's timeouts: the commit queue's lease (4 s, renewed each
second), the keepalive, membership confirmation and S3 progress timeouts (5 s), and the catalog failover timeout (10 s).

### Mutations

We removed or changed 35 mechanisms, one at a time, and the tests detect 33. Background tasks had hidden one: without the
check of `kMaxHeadReadGap`, its test passed while they ran, and fails without them. Two others needed new assertions: that an
empty catalog stays uninitialized, and that a restore that crashes has already fenced the old catalog.

Two mutations remain undetected. Without the epoch check in `VerifyHead`, the next check throws the same error code. The
tests of `StageSchedulerTest` do not check that a substitute worker comes from the task's group, which only saves connections.

## Randomness and fast machines in unit tests

A cluster test failed in CI because placement hashes random object keys. To find that class in the unit tests, we followed
each source of randomness into their assertions. We found no assertion that a random value decides.

| Source | Why the result does not depend on it |
|---|---|
| Object keys and worker names in placement | The scheduler tests use fixed ones. |
| The random key inside a mutated manifest | Wrong segments would need a matching digest. The test passed 6,072 times by itself. |
| The tests' generators and statistical thresholds | Their seeds are constants, or `--gtest_random_seed`, which stays 0 unless it is passed. |
| A client's first endpoint, and backoff jitter | The assertions hold for every choice. |
| The order of Abseil and protobuf maps | No assertion reads it. |
| Ports | A test keeps its port bound, and clusters use ports below the ephemeral range. Each channel has its own subchannel pool, so a reused port inherits no backoff. |

We then repeated single tests with `--gtest_repeat`, on 1, 2, 4 or 24 cores of one machine at a load average of 75 to 125.
A preloaded library changed the interleavings or the clock. With a changed clock, etcd also ran without `fsync`. The first
four rows cover 361 tests in 10,680 processes, of which 4,830 ran one test once to expose races at exit. Tests of kernels,
scan results and the run queue, and 33 planner tests, ran only as part of whole executables.

| Condition | Test runs | Failed |
|---|---|---|
| Release build | 132,101 | 0 |
| Random sleeps of 1 µs to 16 ms before `pthread_mutex_lock` and after `pthread_mutex_unlock` | 30,186 | 0 |
| Clocks and timeouts 10 times slower, as on a faster machine | 19,357 | 2 |
| Clocks with a resolution of 4 ms, which gives equal timestamps | 21,546 | 200 |
| 150 whole executables with `--gtest_shuffle` and a random `MALLOC_PERTURB_` | 4,947 | 0 |
| Thread sanitizer, 221 tests | 61,391 | 0 |
| Address sanitizer, 236 tests | 78,836 | 0 |

The 200 failures were all runs of `QueriesThatEndedBeforeTheThroughputWindowDoNotRaiseTheLimit`. Its window of zero includes
queries that end in the same clock tick, which needs a coarse clock. It now sleeps until the clock has advanced, and passed
500 of 500 runs. The other 2 came from the experiment: the kernel's file timestamps ran ahead of the slowed clock, so the
file cache treated a file as just modified.

Each test had a similar time budget, so the counts are uneven. In the release build, the median was 162 runs; 92 tests had at
least 1,000, and 171 had 8 to 99. A failure rate of 0.5% takes 600 runs to detect with 95% confidence, so for the slower tests
the evidence is mainly the audit.

`CatalogRestoreTest` no longer delays its second node until after the commits. With a 3 s stall before them, its 11 tests
pass, whereas 6 fail if that node runs background tasks.

## A run that never ended

One CI run reported 4,879 of 4,883 tests, none failed, and reached the limit of 90 minutes. Its log had only dots. The suite takes 34 minutes even at a
load average of 130, so one pytest process was probably blocked with four tests pending. **The cause is unknown.** A slow machine is not excluded:
a later run was much slower, with about 30% steal time. By the scheduling rule of pytest-xdist,
the blocked test was the fourth from the end of its module, or near the end of one that a short module followed. A model audited the suite for unbounded waits.

| Suspect | Evidence | Change |
|---|---|---|
| `micromamba create` in the `wheel_prefix` fixture | It is the setup of a test at that position, and micromamba 2.9.0 has an open report of a hang in its `.pyc` compilation. 25 runs under load did not hang. | The Makefile disables that compilation. |
| `test_catalog_resumes_after_crash_as_learner` waits for a phase that the member skips if its peers have no quorum for 12 s | Forced in 2 of 2 runs with a pause of 13 s | It repeats the kill, and its read has a timeout. |
| A helper thread fails before it interrupts an endless query, or an exception skips the SIGCONT of a stopped command | Forced only with injected exceptions | None, as the test would fail anyway. |
| A deadlock in the client | None in 6,400 connection cycles, 3,400 forks and several hundred runs of the pipe tests | None |

A test that runs for 20 minutes now prints every thread's stack and fails. It skips its teardown, so its cluster keeps running.

In the run at a load of 130, `test_load_of_many_wide_partitions` [exceeded its 900 s](bugs/wide_partitions_load_slowly.md), and the load of
`test_large_load_commits_beside_writer_on_another_coordinator` ended with a retryable error. That test did not print the error, and passed on a quarter of one core.
Both limits are unchanged.
