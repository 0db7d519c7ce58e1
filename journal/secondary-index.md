# Lookups by a second key

## Problem

A table that is sorted by route has no order in its tracking codes, and its shipment ids ascend only within one route's run. A lookup of a few
of them loaded the whole column: 27 bytes per row for tracking codes.

## Options

1. **Test every row.** For strings this reads a 3-byte fingerprint per row, and then only the entries that match. For integers it reads the zones whose range
   holds a key.
2. **A hash index per column chunk**, built in the disk cache after the first lookup. A bucket has about 512 entries of 4 bytes: a row and more bits of the
   fingerprint. It is encoded as a BLOB column, so caching, checksums and reading by page come for free. It only narrows the candidates; the filter still runs.
3. **A second sort order in the object store.** Not built. Only this would make the cost independent of the number of row groups, but every commit, correction
   and compaction would have to maintain it.

`bench/scan/run_paged.sh --from-disk --variants no_index`: 14.3 million rows in 14 row groups, an empty page cache, medians of 5 alternating runs on a busy
machine. Each cell is MB read / CPU ms, including one output column. The whole columns have about 57 and 380 MB.

| Keys | Ids, every row | Ids, index | Codes, every row | Codes, index |
|---|---|---|---|---|
| 1 | 14 / 19 | 0.09 / 3.2 | 43 / 68 | 0.11 / 5.4 |
| 10 | 25 / 31 | 1.0 / 6.2 | 43 / 94 | 1.1 / 9.1 |
| 100 | 37 / 45 | 11 / 19 | 45 / 110 | 11 / 31 |
| 1,000 | 57 / 94 | not used | 56 / 150 | not used |

## Decision

Both. The index costs about 7 KB and 15 us per key and row group, so it is used for up to one key per 8,192 candidate rows. For integers, only
the keys within the row group's range count. A column in memory is never indexed.

The first version of option 1 read 81 MB for 10 codes and 307 MB for 1,000. The key set's bitmap passes up to 1 fingerprint in 32, which is harmless in memory, but a page holds
227 strings. Comparing all 24 bits first and reading the matches in one batch gave the figures above (683 to 94 ms for 10 codes).

## Limits

- A lookup costs a read per key and row group. Ids follow time, so statistics leave few row groups. Tracking codes leave all: at 60 TB one code would take
  1.7 million reads (projected), unless the query also has a date range.
- Neither option helps q09. Its shipments are already read only within the plan's runs. The claims that match are 3.6% of all and evenly scattered, so each
  page of claims holds about 30 of them. Only claims sorted by route would let it skip pages.
