# Commits from many coordinators

With 20 coordinators and a saturated object store, commits fell to one per second and some timed out (`many-machines.md`).
Every coordinator stored a manifest for each head, and 19 of the 20 were wasted. A coordinator also held its mutex until its
record was stored and verified, about four object store round trips per commit.

| Option | Result |
|---|---|
| One layer for several batches | Not built. A commit record holds one batch id, and garbage collection assumes one writer lease per layer. |
| A chain of layers behind one swap | Not built. A restore needs records without gaps, so they must be stored in order, which still costs one round trip per commit. |
| Overlap a commit's manifest with its parent's record | Kept. It reaches the same one round trip without a new invariant. |
| A queue in the catalog, joined after a lost swap | Kept. Without contention it costs one catalog read. |

`python -m bench.metadata.overload commits --nodes N` runs 4 writers per coordinator, and delays each request to a one-core
Garage by 200 ms. The machine's load average was above 100, and the versions alternated.

| Coordinators | Version | Commits per second | p99, s | Failed commits |
|---|---|---|---|---|
| 1 (overlap only) | Before | 1.10 | 3.9 | 0 |
| | After | 2.45 | 2.6 | 0 |
| 20 | Before | 0.75, 0.45 | 82, 92 | 38, 51 |
| | After | 1.63, 2.24 | 59, 39 | 0, 1 |

The first queue let a coordinator keep the lock for 16 commits while its writers kept returning. A round of 20 coordinators then
took over 200 s, and 32 commits failed. The lock now covers only the commits that are already waiting.

The benchmark calls the committer directly. `splitplan load` repeats a commit that timed out under the same lease, so it no
longer stores its segments again.

Every other coordinator still stores a new head's record if it lists the log before the committer's write ends. That is up to 19
redundant writes per commit, which a query needs in order to use the head at once.
