# wide_partitions_load_slowly

**Found by.** The test of [wide_partitioned_load](wide_partitioned_load.md), in the whole suite.

**Symptom.** A load of 8,200 one-row partitions with 160 text columns exceeded that test's 900 s in two of three runs, and took 880 s in the third. In one, the machine's load
average was 130. In the other it ran only the suite, but about 30% of its CPU time was steal time, and the load had stored about 5,800 segments.

**Cause.** Each segment costs the client about 0.1 s of CPU time on that machine. Five stack samples were spread over the Parquet writer, the planning and execution of the
query that describes a segment's columns, and the upload.

**Open.** No fix was tried. The test keeps its timeout, workload and assertions. The timeout alone is an expected failure, so on a slow machine the test does not check the commit.

**Test.** `tests/loading/test_wide_partitioned_load.py`
