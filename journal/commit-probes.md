# Commits without listings

**Problem.** Commits slowed from 19 to 272 ms as a Garage store aged. Garage keeps a tombstone for each deleted key, and we infer that a
listing walks over them. A commit listed its segments to check that they exist, and `commits/` to find later records and fences.

Moving the listings off the commit's path would have weakened the check against a stale catalog. But the keys of both kinds are known:
an epoch's records are consecutive, and each later epoch has a fence. A commit now sends `HeadObject` for its segments, its record, the next
record and the next fence, and lists only if one is unexpectedly absent.

We timed 25 one-row `load` commands, then stored and deleted 20,000 keys under `data/`, and timed 25 more, three times. Both versions ran
at once on each of three machines with 4 cores, with their data on tmpfs. The figures are medians in ms, and include the start of the process.

| Version | Before the deletions | After | Increase |
|---|---|---|---|
| `ad3ebeb` | 228, 212, 274 | 277, 252, 355 | 49, 40, 81 |
| With `HeadObject` | 244, 215, 295 | 257, 228, 319 | 13, 13, 24 |

The remaining increase is unexplained, and about as large as the variation between repeats. The new version starts 3 to 21 ms slower; it also reads each
object back and publishes the head. In two runs on disks, it started 32 and 61 ms slower. We did not reproduce the factor of 14.
