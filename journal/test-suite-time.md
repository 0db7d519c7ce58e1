# The duration of CI

**Problem.** `.ci/run` took 38 minutes on 32 cores and once [never ended](flaky-tests.md#a-run-that-never-ended). The target is 25 minutes,
and 3 for the unit and SQL tests. **Neither has been measured since these changes**, because no idle machine was available.

## Where the time goes

One run of the suite at 6fb4b1f8, with 10 pytest processes on 32 shared cores at a load average of 125 (up to 407), took about 29,000
process-seconds. Its processes had at most 5,500 threads and 10 GB of resident memory. `tests/durations.json` comes from that run, so its values are high.

| Part | Seconds under that load |
|---|---|
| The differential fuzzer, 8 tests | 1,187 |
| The rest of `tests/sql` | 1,650 |
| The unit tests, 29 shards | 797 |
| The longest test, `test_load_of_many_wide_partitions` | 828 |

## Changes

| Change | Effect |
|---|---|
| 20 pytest processes on 32 cores instead of 11, and still 1 on 2 cores | Not measured. The run above had one failure that load may explain. |
| Modules start in the order of their recorded durations. Those of over 120 s are divided, unless their tests share a fixture. | The earlier list of 18 names lacked 6 of the 20 longest modules. |
| 110 modules borrow a running cluster | Set-up and teardown fell from 750 to 201 s. The tests' own time also fell, from 1,271 to 715 s, because the load was lower, so the gain is nearer 220 s: under 1% of the suite. |
| One release is built instead of two, beside the tests | Before, the tests waited for both builds. |
| The lint and the client's sanitizer build run beside the tests | Before, both followed them. |

We expected more from shared clusters. A cluster starts in 2 s and stops in 2 s, which is most of a light module, but most of the suite's
time is in fault tests that wait for the product's timeouts. We did not shorten those.

**Rejected.** Sharing by directory would make a new test that depends on snapshot ids pass alone and fail in the suite, so a module opts in.
Running the sanitizers' tests beside the others would save their few minutes, but adds load at normal priority to both.

## A dead pytest process blocked the run

After a process dies, pytest-xdist 3 queues all of its groups again, including the finished ones and the fatal test. A process that receives
a finished group gets no test, and waits forever. With 36 trivial tests, of which one exits, the run was still blocked after 25 s. With
`CrashTolerantScheduling` it ended in 2 s with one failure. The 20-minute limit of a test ends its process, so it could itself have blocked a run.
This does not explain the earlier run that never ended, whose log had no failure.

## Data of releases before the last

Tests that started `ad3ebeb` or `c996b9a` to write data now start on a stored copy of that release's stopped cluster: five archives, 375 KB in all.
A bucket alone, restored with `catalog restore`, would omit the old catalog's disk, which three of the tests are about. The generating binaries were
compiled from those commits at `-O0`, in batches of files. Two tests need running processes of `ad3ebeb`, and are skipped unless it is built.
The test of a pin's lease before a downgrade reads the lease under the new release, and no longer starts `c996b9a` on that directory.

## Unexplained

`test_large_load_commits_beside_writer_on_same_coordinator_control` failed once, at a load average above 100: its coordinator refused connections
until the client's retries ended. The test discarded that process's log, and now prints it. Four further runs of the module's tests passed.

## First whole runs

With the last release already built, a warm ccache for the main build, and other work on the 32 cores, `.ci/run` took 26.5 minutes. Its tests took 20.
A fresh machine, which also builds the release, and `make check` have not been timed.

Two failures of that run have no confirmed cause, and neither test was changed:

- In `test_random_queries_equal_plain_duckdb[1]`, a server's metrics port refused the connection after the last query. Its log was not kept, and the seed passed
  when it ran again. The fuzzer now prints the log of a server that has exited.
- In `test_replaced_disk_of_stalling_host_has_every_block`, `cluster status` reported after `deploy up` that the host lacked objects, at a load of 150.
  The same assertion [failed under load before](bugs/status_fails_during_reconnection.md), so the cause assumed there may be wrong.
  By the code, a host that stalls after its table pass misses the coordinator's background writes, and `up` did not compare the tables again. It now does. The failure was not reproduced.
