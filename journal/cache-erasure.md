# Erased rows in the workers' disk caches

After a correction, `compact` and `gc`, the erased values stayed in cached columns until they were evicted, which on a large disk is never.

| Option | Against it |
|---|---|
| Expire files by age | It deletes cold columns that are still live, and any useful age is days. |
| The collector tells the workers | A worker that is down misses the message. |
| The collector stores the list of live segments | A new kind of object, which backups and scrubs must know. |
| **Each worker lists the bucket** | Listings cost requests, so the interval is 500 times a listing's duration once that has several pages. |

A cache key was the sum of a segment's hash and a column's, so it did not identify the segment. Its first 40 bits now do. With 250,000 live
segments, a deleted one has the tag of a live one with a probability of 2e-7, and then stays until that one is deleted. The other 88 bits
still resist a chosen collision of column types. The load of the listings on a store with 250,000 segments is not measured.

A listing cannot be cancelled, so during an outage of the store an idle worker took 30 s to exit after SIGTERM.
