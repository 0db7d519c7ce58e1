# view_builds_stall_compaction

**Found by.** An independent tester (a model) of the known leads on hangs.

**Symptom.** With short queries saturating a worker, neither a table with views nor one without was compacted in 90 s.

**Cause.** A merge built the view parts of its uncovered inputs before its commit. Those builds ran as large queries,
which had no minimum share, and one thread visits all tables in turn.

**Fix.** A background merge builds no parts. Its plan omits segments that a view has not covered, for 15 s after the
compactor first saw them, and then includes them. `compact` and `builds_views_in_commits` give the builds 60 s. Builds
also gain the share of `long_query_starves_at_peak.md`.

**Rejected or failed.** Merging at once would often discard parts on an idle cluster, because a merge becomes due with
the newest load, whose parts take a second or two. A bounded wait before the commit would still hold up other tables.

**Cost.** A view that lags by more than the grace period loses the parts of a merge's other inputs, which are rebuilt.
Its table's merges start about 20 s later.

**Test.** `tests/views/test_compaction_runs_beside_view_builds.py`
