# paged_scan_test_counts_heads

**Found by.** CI, once, under ThreadSanitizer on a loaded machine.

**Symptom.** `PagedScanTest.ReadsAheadOnlyThePagesOfLaterRowGroupsThatItNeeds` read 2,572,608 bytes against a bound of 2,552,464.

**Cause.** A race in the test. Its memory cache of 256 KiB still held entries of earlier queries, and the order of concurrent loads decided which column heads
were admitted. Each other head, of 20,432 bytes, was read in every run: usually three, and that time five. The pages were the same.

**Fix.** The test measures from an empty cache, in which all heads fit. Its bound falls from 80 to 65 pages, by the three heads that it used to count.
It also measures with a cache that holds no head, which keeps the case of cache pressure without the race.

**Failed attempt.** With only three runs after the restart, the last still varied by one head.

**Test.** That test gave equal figures in 12 runs under ThreadSanitizer, six at a time.
