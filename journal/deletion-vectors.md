# Deletion vectors

A merge of 10,000 scattered keys matched nearly every segment, and rewrote each: the whole table for 0.05% of its rows.

## Where the bitmap is stored

| Option | Result |
|---|---|
| An object per commit or per segment | Not built. Each worker would need one more read before it can scan a cached segment, and another cache. Collection, scrub and backup would need a new kind of object. |
| **Inline in the segment's tree entry** | Built. A task carries the bitmaps of its own row groups, and everything that copies or verifies a tree handles them already. |

An inline vector must be small, because every commit to its leaf stores it again. With 16,384 ranges it takes about 50 kB, and a leaf at most
1.6 MB. The price is that a full-size segment is rewritten once 0.2% of its rows are deleted one by one. Run lengths in a packed protobuf
field take about 3 bytes per scattered row and 6 for a whole time range, so a Roaring bitmap would only have added a codec.

The scan cuts deleted rows out of its row ranges, after the run index and before any filter. Kernels over contiguous rows need no change.

## Cost

`python -m bench.dense.merge --slice 16000`: 21.9 million rows in 924 segments, two workers of one thread, 10,000 keys, on a machine with a
load average above 100. Each variant ran once, with three merges in a row; each merge adds about 200 segments.

| | Worker CPU, s | Object store CPU, s | Stored, MB | Wall, s |
|---|---|---|---|---|
| Rewriting the corrected segments, in addition to matching | 42 and 66 | 17 and 21 | 694 and 725 | 49 and 64 |
| Vectors, one query per segment | 10.8 to 14.5 | 3.6 to 4.1 | 1.5 to 2.0 | 15 to 17 |
| **Vectors, one query per 4 Mi rows** | 6.0 to 8.1 | 3.1 to 3.5 | 1.6 to 2.1 | 10 to 11 |
| The same number of rows by `--replace-where`, without new rows | 2.5 | 1.6 | 1.3 | 3.1 |

The first row is `splitplan files`, which runs the code of a correction without vectors. Twenty grouped scans took 1.00 s of worker CPU
before that deletion and 0.98 s after it. They first seemed to double, but that was measured after the merges, with their 640 uncompacted segments.

Probing 22 million keys should take about 0.3 s. The slice's segments hold 24,000 rows, so fixed costs dominate: each call of 32 segments
starts DuckDB and reads the keys from all 200 new segments again. A merge still reads the key column of every segment in its key range, which
at 60 TB is hours of CPU time for keys from the whole history; only a stored index on the key would avoid that. Its commit also stores every
leaf that it touches, about 60 kB each at full size.

## Other engines

`splitplan files` promised files that hold exactly the table's rows. Printing the old files would give existing programs deleted rows, and
refusing would break them. Each vector therefore reserves an object key, at which the first listing stores the live rows. That key is also
the segment's content id, so cache keys need no hash of the bitmap.

## Traps

- A predicate must not run on deleted rows. After the rows with bad text are deleted, a cast of that column has to succeed.
- DuckDB's `file_row_number` option fails on a table with a column of that name. The virtual column works once the file's columns have aliases.
- A segment's minimum can be a deleted row. It still prunes, but answers no `min`, and counts as no row for a top-n threshold.
